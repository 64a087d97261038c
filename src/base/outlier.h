#pragma once

#include <algorithm>
#include <span>

#include "base/time.h"

/// The comparison behind all failure detection; see docs/design/failure-detection.md.
namespace evac {

inline constexpr int kOutlierFactor = 8;

/// Returns the highest delay that more than half of `delays`, and at least two, have reached.
/// Reorders `delays`.
inline Duration find_median_delay(std::span<Duration> delays) {
  if (delays.size() < 2) return {};
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, median);
  return *median;
}

/// Returns the delay above which a disk or peer is an outlier among those with `median_delay`.
inline Duration get_outlier_threshold(Duration median_delay, Duration minimum) {
  return std::max(minimum, kOutlierFactor * median_delay);
}

}  // namespace evac
