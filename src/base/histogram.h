#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace evac {

/// A mergeable log-linear latency histogram with a resolution of 1 us, and with 2^SubBucketBits
/// buckets for each power of two.
template <uint64_t SubBucketBits>
struct Histogram {
  void record(Duration latency, uint64_t count = 1);
  void merge(const Histogram& other);
  uint64_t get_count() const;
  /// Returns the upper bound of the bucket that holds `quantile` (0..1); zero if empty.
  Duration get_quantile(double quantile) const;
  /// Returns the exclusive upper bound of the latencies in `bucket_counts[index]`.
  static Duration get_upper_bound(size_t index);

  std::vector<uint64_t> bucket_counts;
};

/// At most 1.6% relative error.
using LatencyHistogram = Histogram<6>;
/// At most 12.5% relative error, in a sixth of the memory.
using CoarseHistogram = Histogram<3>;

}  // namespace evac
