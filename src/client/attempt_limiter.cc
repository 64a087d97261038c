#include "client/attempt_limiter.h"

namespace evac {
namespace {

constexpr Duration kFastLatency = 100ms;
constexpr Duration kSlowLatency = 200ms;

}  // namespace

Task<Semaphore::Permit> AttemptLimiter::wait_for_permit(TimePoint operation_start) {
  const auto waiter =
      waiters_.emplace(std::piecewise_construct, std::tuple(operation_start), std::tuple());
  const ScopeExit leave([&] {
    waiters_.erase(waiter);
    if (!waiters_.empty()) waiters_.begin()->second.notify_all();
  });
  while (waiter != waiters_.begin()) co_await waiter->second.wait();
  co_return co_await permits_.acquire();
}

void AttemptLimiter::record_latency(Duration latency) {
  const TimePoint now = get_now();
  const bool is_used = 2 * permits_.get_used_count() >= get_limit();
  const bool is_saturated = 2 * permits_.get_used_count() >= std::min(get_limit(), kBaseLimit);
  const Duration sample = is_saturated ? std::min(latency, kFastLatency) : 0s;
  saturated_latency_ += (sample - saturated_latency_) / int64_t{kBaseLimit};
  saturation_.record_delay(saturated_latency_);
  if (latency < kFastLatency) {
    // Late answers beside fast attempts stem from packet loss, not from a standing queue.
    if (is_used) limit_ += 1;
  } else if (peers_.is_locally_delayed()) {
    // An attempt that started before the last decrease says nothing about the present limit.
    if (latency > kSlowLatency && now - latency > decrease_time_) {
      limit_ /= 2;
      decrease_time_ = now;
    }
  } else if (limit_ < kBaseLimit) {
    if (is_used) limit_ += 1 / limit_;
  } else if (latency > kSlowLatency) {
    limit_ = std::max<double>(limit_ - 0.5, kBaseLimit);
  }
  limit_ = std::clamp<double>(limit_, kMinimumLimit, kMaximumLimit);
  permits_.set_capacity(get_limit());
}

}  // namespace evac
