#include "device/flush_group.h"

namespace evac {

Task<Result<void>> FlushGroup::write_durably(Task<Result<void>> write) {
  const uint64_t initial_failure_count = failure_count_;
  EVAC_CO_TRY(co_await write);
  const uint64_t flush_number = requested_count_ = started_count_ + 1;
  if (tasks_.is_empty()) tasks_.spawn(run_flushes());
  while (completed_count_ < flush_number) co_await completed_.wait();
  co_return failure_count_ == initial_failure_count ? Result<void>() : last_failure_;
}

Task<void> FlushGroup::run_flushes() {
  while (started_count_ < requested_count_) {
    co_await yield_round();  // Collects the other writes that complete in this round.
    ++started_count_;
    if (Result<void> result = co_await flush_(); !result) {
      last_failure_ = std::move(result);
      ++failure_count_;
    }
    ++completed_count_;
    completed_.notify_all();
  }
}

}  // namespace evac
