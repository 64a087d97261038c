#pragma once

#include <deque>
#include <optional>

#include "base/histogram.h"

namespace evac {

/// Returns the number of samples of `histogram` in buckets whose upper bound exceeds `threshold`.
uint64_t count_slower_samples(const LatencyHistogram& histogram, Duration threshold);

/// The latency distribution of one kind of client operation while nothing is being copied.
///
/// One second has too few samples for a stable p99, so measurements are pooled for as long as they
/// agree. They are compared at p90, where ten times as many samples decide.
class LatencyBaseline {
 public:
  enum class Comparison : uint8_t { faster, similar, slower };

  /// Adds `measurement` to the pool, or replaces the pool if they differ. Returns the comparison.
  Comparison add_measurement(const LatencyHistogram& measurement);
  /// Returns `similar` unless the difference is both substantial and statistically significant.
  Comparison compare_measurement(const LatencyHistogram& measurement) const;
  /// Returns an estimate that is one standard error low, so that few samples do not loosen the
  /// limit; nothing while the pool has too few samples.
  std::optional<Duration> get_p99() const;
  size_t get_measurement_count() const { return measurements_.size(); }

 private:
  std::deque<LatencyHistogram> measurements_;
  LatencyHistogram pool_;
};

}  // namespace evac
