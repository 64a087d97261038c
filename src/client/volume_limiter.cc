#include "client/volume_limiter.h"

namespace evac {
namespace {

/// Bounds the delays that a wrong response could cause.
constexpr double kMinimumShare = 1e-4;
/// A longer delay could overflow a Duration.
constexpr Duration kMaximumSleep = 1h;
/// Covers the wait of a large request under a low limit.
constexpr Duration kForegroundDuration = 1min;

}  // namespace

Duration VolumeLimiter::TokenBucket::get_delay() const {
  if (token_count >= 0) return {};
  return from_seconds(std::min(-token_count / get_rate(), to_seconds(kMaximumSleep)));
}

void VolumeLimiter::TokenBucket::add_tokens(Duration elapsed) {
  exhausted_time += std::min(elapsed, get_delay());
  token_count =
      std::min(token_count + get_rate() * to_seconds(elapsed), get_rate() * to_seconds(kBurstTime));
}

void VolumeLimiter::TokenBucket::take_tokens(uint64_t count) {
  if (limit == 0) return;
  token_count -= static_cast<double>(count);
  used_count += static_cast<double>(count);
}

double VolumeLimiter::TokenBucket::take_demand(Duration interval) {
  const double used = std::exchange(used_count, 0);
  if (2 * std::exchange(exhausted_time, {}) > interval) return 1;
  return limit > 0 ? used / (limit * to_seconds(interval)) : 0;
}

void VolumeLimiter::refill_buckets() {
  const TimePoint now = get_now();
  const Duration elapsed = now - std::exchange(refill_time_, now);
  requests_.add_tokens(elapsed);
  bytes_.add_tokens(elapsed);
}

void VolumeLimiter::set_limits(const VolumeLimits& limits) {
  for (const auto& [bucket, limit] :
       {std::pair(&requests_, limits.iops), std::pair(&bytes_, limits.bytes_per_second)}) {
    if (bucket->limit == static_cast<double>(limit)) continue;
    refill_buckets();
    *bucket = {.limit = static_cast<double>(limit), .share = bucket->share};
    rate_changed_.notify_all();
  }
}

Task<void> VolumeLimiter::admit_request(uint64_t byte_count, bool is_background) {
  const auto record_priority = [&] {
    if (!is_background) foreground_end_time_ = get_now() + kForegroundDuration;
  };
  record_priority();
  const Semaphore::Permit permit = co_await queue_.acquire();
  while (true) {
    refill_buckets();
    const Duration delay = std::max(requests_.get_delay(), bytes_.get_delay());
    if (delay <= 0s) break;
    co_await rate_changed_.wait_for(delay);
  }
  record_priority();
  requests_.take_tokens(1);
  bytes_.take_tokens(byte_count);
  if (has_limit() && reporter_.is_empty()) reporter_.spawn(report_demands());
}

/// Ends once it has reported an interval without demand.
Task<void> VolumeLimiter::report_demands() {
  LimitFractions demand;
  for (bool is_idle = false;;) {
    const TimePoint start_time = get_now();
    LimitFractions lowest_share{1, 1};
    TaskScope queries;
    for (size_t index = 0; index < controller_count_; ++index) {
      queries.spawn(update_share(index, demand, lowest_share));
    }
    co_await sleep_for(kDemandReportInterval);
    refill_buckets();
    const Duration interval = get_now() - start_time;
    demand = {requests_.take_demand(interval), bytes_.take_demand(interval)};
    const bool was_idle = std::exchange(is_idle, demand.requests + demand.bytes == 0);
    if (was_idle && is_idle) co_return;
  }
}

Task<void> VolumeLimiter::update_share(size_t controller_index, LimitFractions demand,
                                       LimitFractions& lowest_share) {
  const Result<LimitFractions> share = co_await query_share_(controller_index, demand);
  if (!share) co_return;
  refill_buckets();
  requests_.share = lowest_share.requests =
      std::min(lowest_share.requests, std::max(kMinimumShare, share->requests));
  bytes_.share = lowest_share.bytes =
      std::min(lowest_share.bytes, std::max(kMinimumShare, share->bytes));
  rate_changed_.notify_all();
}

}  // namespace evac
