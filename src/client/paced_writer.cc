#include "client/paced_writer.h"

#include "runtime/task_scope.h"

namespace evac {

Task<Result<void>> PacedWriter::write(uint64_t offset, Buffer data) {
  co_return co_await run_concurrently(
      divide_rounding_up(data.size(), kMinimumWindow), SIZE_MAX,
      [&](size_t index) -> Task<Result<void>> {
        const size_t position = index * kMinimumWindow;
        const size_t size = std::min(kMinimumWindow, data.size() - position);
        // A short write takes a seek too.
        const size_t cost = std::max(size, kMinimumWindow / 4);
        const Semaphore::Permit permit = co_await permits_.acquire(cost);
        const TimePoint start_time = get_now();
        EVAC_CO_TRY(co_await volume_.write(offset + position, data.slice(position, size)));
        record_write(cost, start_time);
        co_return {};
      });
}

void PacedWriter::record_write(size_t size, TimePoint start_time) {
  if (get_now() - start_time <= kTargetLatency) {
    window_bytes_ += decrease_time_ ? size * kMinimumWindow / window_bytes_ : size;
  } else if (!decrease_time_ || start_time >= *decrease_time_) {
    decrease_time_ = get_now();
    window_bytes_ /= 2;
  }
  window_bytes_ = std::clamp(window_bytes_, kMinimumWindow, kMaximumWindow);
  permits_.set_capacity(window_bytes_);
}

}  // namespace evac
