#include "disk/engine/wait_budget.h"

#include <algorithm>
#include <cmath>

#include "runtime/runtime.h"

namespace evac::store {
namespace {

/// About 200 requests at half load, which gives the utilization within 5%.
constexpr Duration kUtilizationWindow = 5s;
/// Above this, the disk is saturated rather than randomly loaded, and the formula does not hold.
constexpr double kMaximumUtilization = 0.7;
/// The p99 of reads and of writes without copies, in mean queueing delays, as far as a wait adds to
/// it. Reads are tied and take the first of three replicas, whereas writes wait for the last.
constexpr double kReadTailFactor = 5;
constexpr double kWriteTailFactor = 8;

}  // namespace

void WaitBudget::record_device_time(Duration device_time) {
  const TimePoint now = get_now();
  const double window_seconds = to_seconds(kUtilizationWindow);
  utilization_ *=
      std::exp(-to_seconds(now - std::exchange(last_request_time_, now)) / window_seconds);
  utilization_ += to_seconds(device_time) / window_seconds;
}

Duration WaitBudget::get_wait(bool is_read, Duration service_time, double latency_ratio) const {
  const double utilization = std::min(utilization_, kMaximumUtilization);
  // The mean wait in an M/D/1 queue.
  const double delay_seconds = to_seconds(service_time) * utilization / (2 * (1 - utilization));
  return from_seconds((latency_ratio - 1) * (is_read ? kReadTailFactor : kWriteTailFactor) *
                      delay_seconds);
}

}  // namespace evac::store
