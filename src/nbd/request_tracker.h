#pragma once

#include "runtime/signal.h"

namespace evac::nbd {

/// Knows which requests of a session are in progress.
class RequestTracker {
 public:
  Task<void> run_request(Task<void> request) {
    Entry entry;
    entry.sequence_number = ++request_count_;
    entries_.push_back(entry);
    const ScopeExit end_request([&] { entry.ended.notify_all(); });
    co_await request;
  }

  /// Waits for the requests that are in progress at the call, and for no later one.
  Task<void> wait_for_present_requests() {
    const uint64_t last_number = request_count_;
    while (!entries_.empty() && entries_.front().sequence_number <= last_number) {
      co_await entries_.front().ended.wait();
    }
  }

 private:
  struct Entry : ListHook {
    uint64_t sequence_number = 0;
    Signal ended;
  };

  IntrusiveList<Entry> entries_;
  uint64_t request_count_ = 0;
};

}  // namespace evac::nbd
