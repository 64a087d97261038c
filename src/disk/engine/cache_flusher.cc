#include "disk/engine/cache_flusher.h"

namespace evac::store {
namespace {

/// Covers the flush and its wait for the clients of a hard disk.
constexpr Duration kFlushLeadTime = 80ms;
/// A flush and its commit take a hard disk 33 ms, so small batches cost its clients a tenth at
/// most.
constexpr Duration kMinimumFlushInterval = 300ms;

}  // namespace

Task<void> CacheFlusher::wait_for_flush(bool is_urgent) {
  const uint64_t flush_number = started_count_ + 1;
  is_requested_ = true;
  if (is_urgent) expedite_flush();
  if (tasks_.is_empty()) tasks_.spawn(run_flushes());
  while (completed_count_ < flush_number) co_await completed_.wait();
}

void CacheFlusher::expedite_flush() {
  is_urgent_ = is_requested_;
  expedited_.notify_all();
}

Task<void> CacheFlusher::run_flushes() {
  while (is_requested_) {
    const auto is_urgent = [this] { return is_urgent_; };
    if (scheduler_.is_serving_clients() && scheduler_.is_rotational()) {
      co_await sleep_until(last_flush_time_ + kMinimumFlushInterval);
    }
    if (const TimePoint deadline = journal_.get_commit_deadline(); deadline != TimePoint::max()) {
      co_await expedited_.wait_until(deadline - kFlushLeadTime, is_urgent);
    }
    IoStream stream(scheduler_, IoPriority::repair, IoKind::flush);
    co_await stream.acquire();
    is_requested_ = is_urgent_ = false;
    ++started_count_;
    co_await stream.flush();
    last_flush_time_ = get_now();
    ++completed_count_;
    completed_.notify_all();
  }
}

}  // namespace evac::store
