#include "client/attempt_limiter.h"

#include <algorithm>

#include "client/replica_selector.h"

namespace evac {
namespace {

constexpr Duration kFastLatency = 100ms;
constexpr Duration kSlowLatency = 200ms;
/// A volume holds at most this multiple of the free capacity (dynamic thresholds, as in the shared
/// buffer of a switch).
constexpr size_t kShareFactor = 4;

}  // namespace

void AttemptLimiter::Releaser::operator()(Share* share) const {
  share->used_count_ -= block_count;
  share->limiter_.used_count_ -= block_count;
  share->limiter_.grant_waiting_requests();
}

bool AttemptLimiter::has_capacity() const {
  return kShareFactor * used_count_ < (kShareFactor + 1) * get_limit();
}

bool AttemptLimiter::Share::can_grant(size_t block_count) const {
  if (used_count_ == 0) return limiter_.has_capacity();
  return used_count_ + block_count + kShareFactor * (limiter_.used_count_ + block_count) <=
         (kShareFactor + 1) * limiter_.get_limit();
}

AttemptLimiter::Permit AttemptLimiter::Share::grant_permit(size_t block_count) {
  used_count_ += block_count;
  limiter_.used_count_ += block_count;
  return {this, {block_count}};
}

Task<AttemptLimiter::Permit> AttemptLimiter::Share::acquire_permit(size_t block_count,
                                                                   uint64_t sequence_number) {
  if (!must_wait(block_count)) co_return grant_permit(block_count);
  Request request{block_count};
  const auto position = requests_.emplace(sequence_number, &request);
  if (!is_linked()) limiter_.waiting_shares_.push_back(*this);
  const ScopeExit cancel([&] {
    if (request.block_count == 0) return;
    requests_.erase(position);
    if (requests_.empty()) unlink();
  });
  co_await request.granted.wait();
  co_return std::move(request.permit);
}

void AttemptLimiter::grant_waiting_requests() {
  // A grant leaves less room, so a share that was passed over stays blocked.
  for (auto next = waiting_shares_.begin(); next != waiting_shares_.end() && has_capacity();) {
    Share& share = *next++;
    Share::Request& request = *share.requests_.begin()->second;
    if (!share.can_grant(request.block_count)) continue;
    request.permit = share.grant_permit(std::exchange(request.block_count, 0));
    request.granted.notify_all();
    share.requests_.erase(share.requests_.begin());
    share.unlink();
    if (share.requests_.empty()) continue;
    waiting_shares_.push_back(share);
    if (next == waiting_shares_.end()) --next;
  }
}

void AttemptLimiter::decrease_limit(TimePoint start_time) {
  // An attempt that started before the last decrease says nothing about the present limit.
  if (start_time <= decrease_time_) return;
  limit_ = std::max<double>(limit_ / 2, kMinimumLimit);
  decrease_time_ = get_now();
}

void AttemptLimiter::record_latency(size_t block_count, Duration latency) {
  const auto weight = static_cast<double>(block_count);
  const TimePoint now = get_now();
  const bool is_used = 2 * used_count_ >= get_limit();
  const bool is_saturated = 2 * used_count_ >= std::min(get_limit(), kBaseLimit);
  const Duration sample = is_saturated ? std::min(latency, kFastLatency) : 0s;
  saturated_latency_ += (sample - saturated_latency_) / int64_t{kBaseLimit};
  saturation_.record_delay(saturated_latency_);
  // A disk takes longer for a range, which is no sign of a queue in the network.
  if (!peers_.is_locally_delayed()) latency /= get_range_time_factor(block_count);
  if (latency < kFastLatency) {
    // Late answers beside fast attempts stem from packet loss, not from a standing queue.
    if (is_used) limit_ += weight;
  } else if (peers_.is_locally_delayed()) {
    if (latency > kSlowLatency) decrease_limit(now - latency);
  } else if (limit_ < kBaseLimit) {
    if (is_used) limit_ += weight / limit_;
  } else if (latency > kSlowLatency) {
    limit_ = std::max<double>(limit_ - weight / 2, kBaseLimit);
  }
  limit_ = std::clamp<double>(limit_, kMinimumLimit, kMaximumLimit);
}

}  // namespace evac
