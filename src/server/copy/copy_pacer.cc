#include "server/copy/copy_pacer.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/ids.h"
#include "base/random.h"

namespace evac {
namespace {

struct BatchPolicy {
  size_t minimum_blocks = 0;
  size_t maximum_blocks = 0;
  /// A batch holds at most what its disk may receive in this time.
  Duration interval;
  /// From this rate on, batches have the maximum size.
  double full_size_rate = std::numeric_limits<double>::infinity();
};

/// A rotational disk pays a seek at the source, and a seek and a commit at the target, per batch.
/// Where that limits the rate, smaller batches would disturb its clients as much at half the rate.
constexpr BatchPolicy kRotationalPolicy{8, 64, 300ms, 7e6};
constexpr BatchPolicy kSolidStatePolicy{1, 16, 25ms};
/// A late timer does not lower the rate, up to this delay.
constexpr Duration kMaximumCredit = 2ms;

const BatchPolicy& get_policy(bool is_rotational) {
  return is_rotational ? kRotationalPolicy : kSolidStatePolicy;
}

}  // namespace

size_t get_maximum_batch_size(bool is_rotational) {
  return get_policy(is_rotational).maximum_blocks;
}

CopyPacer::Ticket::~Ticket() {
  unlink();
  pacer_.notify_first_ticket();
}

Task<bool> CopyPacer::Ticket::wait_for_turn(TimePoint deadline) {
  if (!is_linked()) pacer_.tickets_.push_back(*this);
  while (!std::isinf(pacer_.bytes_per_second_)) {
    TimePoint wake_time = deadline;
    if (this == &pacer_.tickets_.front() && pacer_.bytes_per_second_ > 0) {
      pacer_.repay_debt();
      if (pacer_.debt_ <= 0) break;
      const double seconds = std::min(pacer_.debt_ / pacer_.bytes_per_second_, 1.0);
      wake_time = std::min(deadline, get_now() + from_seconds(seconds) + 1us);
    }
    if (get_now() >= deadline) co_return false;
    co_await advanced_.wait_until(wake_time);
  }
  co_return true;
}

void CopyPacer::record_batch(size_t byte_count) {
  repay_debt();
  // The random factor, with a mean of 1, keeps the shards from copying at the same moments.
  debt_ += static_cast<double>(byte_count) * (0.5 + get_random().draw_fraction());
}

void CopyPacer::set_rate(double disk_bytes_per_second, size_t disk_count) {
  repay_debt();
  bytes_per_second_ = disk_bytes_per_second * static_cast<double>(std::max<size_t>(disk_count, 1));
  if (disk_bytes_per_second > 0) disk_bytes_per_second_ = disk_bytes_per_second;
  notify_first_ticket();
}

size_t CopyPacer::get_batch_size(bool is_rotational) const {
  const BatchPolicy& policy = get_policy(is_rotational);
  if (disk_bytes_per_second_ >= policy.full_size_rate) return policy.maximum_blocks;
  const double block_count = disk_bytes_per_second_ * to_seconds(policy.interval) / kBlockSize;
  // A power of two divides an extent without a small remainder.
  return std::bit_floor(
      static_cast<size_t>(std::clamp(block_count, static_cast<double>(policy.minimum_blocks),
                                     static_cast<double>(policy.maximum_blocks))));
}

void CopyPacer::repay_debt() {
  const Duration elapsed = get_now() - std::exchange(debt_time_, get_now());
  debt_ = std::isinf(bytes_per_second_) ? 0
                                        : std::max(debt_ - bytes_per_second_ * to_seconds(elapsed),
                                                   -bytes_per_second_ * to_seconds(kMaximumCredit));
}

void CopyPacer::notify_first_ticket() {
  if (!tickets_.empty()) tickets_.front().advanced_.notify_all();
}

}  // namespace evac
