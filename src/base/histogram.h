#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace evac {

/// A mergeable log-linear latency histogram: 1 us resolution and at most 1.6% relative error.
struct LatencyHistogram {
  void record(Duration latency);
  void merge(const LatencyHistogram& other);
  uint64_t get_count() const;
  /// Returns the upper bound of the bucket that holds `quantile` (0..1); zero if empty.
  Duration get_quantile(double quantile) const;

  std::vector<uint64_t> bucket_counts;
};

}  // namespace evac
