#include "disk/engine/wait_budget.h"

#include <algorithm>
#include <cmath>

#include "runtime/runtime.h"

namespace evac::store {
namespace {

/// About 200 requests at half load, which gives the utilization within 5%.
constexpr Duration kUtilizationWindow = 5s;
/// If the waits of a tied read's replicas differ by its stagger, two of them start it.
constexpr int64_t kSmoothingSampleCount = 64;
/// Above this, the disk is saturated rather than randomly loaded, and the formula does not hold.
constexpr double kMaximumUtilization = 0.7;
/// The p99 of reads without copies, in service times, as far as a wait adds to it. It grows
/// only linearly with the utilization, because a tied read takes the first of three replicas.
constexpr double kIdleReadTailFactor = 1;
constexpr double kReadTailFactorPerUtilization = 5.5;
constexpr double kMaximumReadTailFactor = 2.5;
/// That of direct writes, which wait for the last replica, in mean queueing delays.
constexpr double kWriteTailFactor = 8;

}  // namespace

void WaitBudget::record_device_time(Duration device_time) {
  utilization_ = get_utilization() + to_seconds(device_time) / to_seconds(kUtilizationWindow);
  last_request_time_ = get_now();
}

double WaitBudget::get_utilization() const {
  return utilization_ *
         std::exp(-to_seconds(get_now() - last_request_time_) / to_seconds(kUtilizationWindow));
}

void WaitBudget::record_service_time(Duration recent_time) {
  service_time_ += (recent_time - service_time_) / kSmoothingSampleCount;
  // A change of the disk's speed takes effect at once.
  service_time_ = std::clamp(service_time_, recent_time * 3 / 4, recent_time * 4 / 3);
}

Duration WaitBudget::get_wait(bool is_read, double latency_ratio) const {
  if (is_read) {
    const double tail_factor = std::min(
        kIdleReadTailFactor + kReadTailFactorPerUtilization * utilization_, kMaximumReadTailFactor);
    return from_seconds((latency_ratio - 1) * tail_factor * to_seconds(service_time_));
  }
  const double utilization = std::min(utilization_, kMaximumUtilization);
  // The mean wait in an M/D/1 queue.
  const double delay_seconds = to_seconds(service_time_) * utilization / (2 * (1 - utilization));
  return from_seconds((latency_ratio - 1) * kWriteTailFactor * delay_seconds);
}

}  // namespace evac::store
