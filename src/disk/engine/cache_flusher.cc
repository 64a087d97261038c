#include "disk/engine/cache_flusher.h"

namespace evac::store {
namespace {

/// Covers the flush and its wait for the clients of a hard disk.
constexpr Duration kFlushLeadTime = 80ms;
/// A flush and its commit take a hard disk 33 ms, so small batches cost its clients a tenth at
/// most.
constexpr Duration kMinimumFlushInterval = 300ms;
/// Exceeds the interval of destaging.
constexpr Duration kPlannedFlushInterval = 2500ms;

}  // namespace

Task<void> CacheFlusher::wait_for_flush(FlushUrgency urgency) {
  const uint64_t flush_number = started_count_ + 1;
  is_requested_ = true;
  urgency_ = std::max(urgency_, urgency);
  expedited_.notify_all();
  if (tasks_.is_empty()) tasks_.spawn(run_flushes());
  while (completed_count_ < flush_number) co_await completed_.wait();
}

void CacheFlusher::expedite_flush() {
  if (is_requested_) urgency_ = FlushUrgency::urgent;
  expedited_.notify_all();
}

Task<void> CacheFlusher::run_flushes() {
  while (is_requested_) {
    const auto is_urgent = [this] { return urgency_ == FlushUrgency::urgent; };
    if (scheduler_.is_serving_clients() && scheduler_.is_rotational()) {
      co_await sleep_until(last_flush_time_ + kMinimumFlushInterval);
      co_await expedited_.wait_until(last_flush_time_ + kPlannedFlushInterval,
                                     [this] { return urgency_ != FlushUrgency::planned; });
    }
    if (const TimePoint deadline = journal_.get_commit_deadline(); deadline != TimePoint::max()) {
      co_await expedited_.wait_until(deadline - kFlushLeadTime, is_urgent);
    }
    IoStream stream(scheduler_, IoPriority::repair, IoKind::flush);
    co_await stream.acquire();
    is_requested_ = false;
    urgency_ = FlushUrgency::planned;
    ++started_count_;
    co_await stream.flush();
    last_flush_time_ = get_now();
    ++completed_count_;
    completed_.notify_all();
  }
}

}  // namespace evac::store
