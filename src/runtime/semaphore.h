#pragma once

#include <algorithm>
#include <memory>

#include "runtime/signal.h"

namespace evac {

/// A FIFO counting semaphore for the coroutines of one thread. It must outlive its permits.
class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const {
      semaphore->used_count_ -= count;
      semaphore->wake_first();
    }
    size_t count;
  };
  /// Returns its units when it is destroyed or reset.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(size_t capacity) : capacity_(capacity) {}

  /// A `count` above the capacity takes the whole capacity.
  Task<Permit> acquire(size_t count = 1) {
    count = std::min(count, capacity_);
    if (!queue_.empty() || !can_grant(count)) {
      Request request;
      queue_.push_back(request);
      const ScopeExit dequeue([&] {
        request.unlink();
        wake_first();
      });
      while (&queue_.front() != &request || !can_grant(count)) co_await request.signal.wait();
    }
    used_count_ += count;
    co_return Permit(this, {count});
  }

  /// Existing permits stay valid, even beyond a lower capacity.
  void set_capacity(size_t capacity) {
    if (std::exchange(capacity_, capacity) < capacity) wake_first();
  }
  size_t get_used_count() const { return used_count_; }

 private:
  struct Request : ListHook {
    Signal signal;
  };

  bool can_grant(size_t count) const {
    return used_count_ + std::min(count, capacity_) <= capacity_;
  }

  void wake_first() {
    if (!queue_.empty()) queue_.front().signal.notify_all();
  }

  size_t capacity_;
  size_t used_count_ = 0;
  IntrusiveList<Request> queue_;
};

}  // namespace evac
