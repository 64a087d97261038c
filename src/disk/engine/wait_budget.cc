#include "disk/engine/wait_budget.h"

#include <algorithm>

namespace evac::store {
namespace {

/// About 6 s of a hard disk's reads or writes: enough for the quantile, and a burst is soon
/// forgotten.
constexpr size_t kWindowSize = 128;
/// Amortizes the selection.
constexpr size_t kUpdateInterval = 16;

}  // namespace

void WaitBudget::record_latency(Duration latency) {
  if (latencies_.size() < kWindowSize) latencies_.emplace_back();
  latencies_[sample_count_ % kWindowSize] = latency;
  if (++sample_count_ % kUpdateInterval != 0) return;
  std::vector<Duration> sorted = latencies_;
  const auto tail = sorted.begin() + std::ssize(sorted) * 9 / 10;
  std::ranges::nth_element(sorted, tail);
  p90_latency_ = *tail;
}

Duration WaitBudget::get_wait(double latency_ratio) const {
  // The latencies include the wait, so this is `latency_ratio - 1` of their value without it.
  return from_seconds(tail_factor_ * to_seconds(p90_latency_) * (1 - 1 / latency_ratio));
}

}  // namespace evac::store
