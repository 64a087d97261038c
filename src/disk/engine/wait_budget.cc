#include "disk/engine/wait_budget.h"

#include <algorithm>
#include <cmath>

#include "runtime/runtime.h"

namespace evac::store {
namespace {

/// About 6 s of a hard disk's reads or writes: enough for the quantile, and a burst is soon
/// forgotten.
constexpr size_t kWindowSize = 128;
/// Amortizes the selection.
constexpr size_t kUpdateInterval = 16;
constexpr Duration kUtilizationWindow = 5s;
/// A client's write waits for the last of three replicas, so its p99 is at least this multiple of
/// the p90 of one disk.
constexpr double kWriteTailFactor = 1.5;
/// The p99 of reads is close to that p90, of which a tenth is left to the timers.
constexpr double kReadTailFactor = 0.9;
/// The busier the disks, the more often another replica takes a
/// waiting read first, up to this utilization.
constexpr double kMaximumUtilization = 0.6;

}  // namespace

void WaitBudget::LatencyWindow::add_sample(Duration latency) {
  if (latencies.size() < kWindowSize) latencies.emplace_back();
  latencies[sample_count % kWindowSize] = latency;
  if (++sample_count % kUpdateInterval != 0) return;
  std::vector<Duration> sorted = latencies;
  const auto tail = sorted.begin() + std::ssize(sorted) * 9 / 10;
  std::ranges::nth_element(sorted, tail);
  p90_latency = *tail;
}

void WaitBudget::record_device_time(Duration device_time) {
  const TimePoint now = get_now();
  const double window_seconds = to_seconds(kUtilizationWindow);
  utilization_ *=
      std::exp(-to_seconds(now - std::exchange(last_request_time_, now)) / window_seconds);
  utilization_ += to_seconds(device_time) / window_seconds;
}

Duration WaitBudget::get_wait(bool is_read, double latency_ratio) const {
  const double utilization = std::min(utilization_, kMaximumUtilization);
  const double tail_seconds =
      is_read ? kReadTailFactor * to_seconds(reads_.p90_latency) / (1 - utilization * utilization)
              : to_seconds(writes_.p90_latency) * kWriteTailFactor;
  // The latencies include the wait, so this is `latency_ratio - 1` of their value without it.
  return from_seconds(tail_seconds * (1 - 1 / latency_ratio));
}

}  // namespace evac::store
