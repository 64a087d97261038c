#include "disk/device/flush_group.h"

namespace evac {

Task<Result<void>> FlushGroup::write_durably(Task<Result<void>> write) {
  const uint64_t initial_failure_count = failure_count_;
  EVAC_CO_TRY(co_await write);
  co_return co_await wait_for_flush(request_flush(), initial_failure_count);
}

Task<Result<void>> FlushGroup::flush_volatile_writes() {
  const Result<void> result = co_await wait_for_flush(request_flush(), reported_failure_count_);
  reported_failure_count_ = failure_count_;
  co_return result;
}

uint64_t FlushGroup::request_flush() {
  requested_count_ = started_count_ + 1;
  if (tasks_.is_empty()) tasks_.spawn(run_flushes());
  return requested_count_;
}

Task<Result<void>> FlushGroup::run_durable_write(Task<Result<void>> write) {
  const uint64_t initial_failure_count = failure_count_;
  {
    const auto position = pending_durable_writes_.insert(++durable_write_count_).first;
    const ScopeExit complete([&] {
      pending_durable_writes_.erase(position);
      completed_.notify_all();
    });
    record_result(co_await write);
  }
  co_return co_await wait_for_flush(started_count_, initial_failure_count);
}

Task<void> FlushGroup::run_flushes() {
  while (started_count_ < requested_count_) {
    co_await yield_round();  // Collects the other writes that complete in this round.
    ++started_count_;
    record_result(co_await flush_());
    // A durable write that has consumed the error of this flush can complete after it.
    const uint64_t last_overlapping_write = durable_write_count_;
    while (!pending_durable_writes_.empty() &&
           *pending_durable_writes_.begin() <= last_overlapping_write) {
      co_await completed_.wait();
    }
    ++completed_count_;
    completed_.notify_all();
  }
}

void FlushGroup::record_result(const Result<void>& result) {
  if (result) return;
  last_failure_ = result;
  ++failure_count_;
}

Task<Result<void>> FlushGroup::wait_for_flush(uint64_t flush_number,
                                              uint64_t initial_failure_count) {
  while (completed_count_ < flush_number) co_await completed_.wait();
  co_return failure_count_ == initial_failure_count ? Result<void>() : last_failure_;
}

}  // namespace evac
