#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace evac {

/// A mergeable log-linear latency histogram: 1 us resolution and at most 1.6% relative error.
struct LatencyHistogram {
  void record(Duration latency, uint64_t count = 1);
  void merge(const LatencyHistogram& other);
  uint64_t get_count() const;
  /// Returns the upper bound of the bucket that holds `quantile` (0..1); zero if empty.
  Duration get_quantile(double quantile) const;
  /// Returns the exclusive upper bound of the latencies in `bucket_counts[index]`.
  static Duration get_upper_bound(size_t index);

  std::vector<uint64_t> bucket_counts;
};

}  // namespace evac
