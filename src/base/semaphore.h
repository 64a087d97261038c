#pragma once

#include <algorithm>
#include <memory>

#include "base/signal.h"

namespace evac {

/// A FIFO counting semaphore for the coroutines of one thread. It must outlive its permits.
class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const {
      semaphore->available_ += count;
      semaphore->wake_first();
    }
    size_t count;
  };
  /// Returns its units when it is destroyed or reset.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(size_t capacity) : capacity_(capacity), available_(capacity) {}

  /// A `count` above the capacity takes the whole capacity.
  Task<Permit> acquire(size_t count = 1) {
    count = std::min(count, capacity_);
    if (!queue_.empty() || available_ < count) {
      Request request;
      queue_.push_back(request);
      const ScopeExit dequeue([&] {
        request.unlink();
        wake_first();
      });
      while (&queue_.front() != &request || available_ < count) co_await request.signal.wait();
    }
    available_ -= count;
    co_return Permit(this, {count});
  }

 private:
  struct Request : ListHook {
    Signal signal;
  };

  void wake_first() {
    if (!queue_.empty()) queue_.front().signal.notify_all();
  }

  size_t capacity_;
  size_t available_;
  IntrusiveList<Request> queue_;
};

}  // namespace evac
