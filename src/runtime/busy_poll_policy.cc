#include "runtime/busy_poll_policy.h"

#include <algorithm>
#include <utility>

namespace evac {
namespace {

/// Polling saves less than a tenth of a slower request.
constexpr Duration kMaximumLatency = 2ms;
/// Independent arrivals practically never look serial this many times in a row.
constexpr uint32_t kMinimumSerialRequestCount = 24;
/// Long enough for the kernel to move polling threads to separate cores.
constexpr Duration kCpuSampleInterval = 100ms;
constexpr double kMinimumCpuShare = 0.7;
constexpr Duration kContentionBackoff = 1s;

}  // namespace

void BusyPollPolicy::record_request(TimePoint end_time, Duration latency) {
  const Duration gap = end_time - latency - std::exchange(last_request_end_time_, end_time);
  if (latency > kMaximumLatency || gap < 0s || gap > latency) {
    serial_request_count_ = 0;
  } else if (++serial_request_count_ >= kMinimumSerialRequestCount) {
    serial_end_time_ = end_time + kPollDuration;
  }
}

bool BusyPollPolicy::should_poll(TimePoint now) const {
  return now >= backoff_end_time_ && now < std::max(serial_end_time_, hint_end_time_);
}

void BusyPollPolicy::record_cpu_time(TimePoint now, Duration cpu_time) {
  const TimePoint previous_end_time =
      std::exchange(sampled_poll_end_time_, std::max(serial_end_time_, hint_end_time_));
  // A thread that has slept since the last call has used less CPU time by its own choice.
  if (now < previous_end_time) {
    if (now < sample_time_ + kCpuSampleInterval) return;
    if (cpu_time - sample_cpu_time_ < kMinimumCpuShare * (now - sample_time_)) {
      backoff_end_time_ = now + kContentionBackoff;
    }
  }
  sample_time_ = now;
  sample_cpu_time_ = cpu_time;
}

}  // namespace evac
