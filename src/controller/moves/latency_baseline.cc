#include "controller/moves/latency_baseline.h"

#include <cmath>

namespace evac {
namespace {

constexpr size_t kMaximumMeasurements = 30;
constexpr uint64_t kMinimumSampleCount = 200;
/// A p90 within this factor of the pool's is the same load.
constexpr double kTolerance = 1.1;
constexpr double kSignificantDeviations = 3;

}  // namespace

uint64_t count_slower_samples(const LatencyHistogram& histogram, Duration threshold) {
  uint64_t count = 0;
  for (size_t index = histogram.bucket_counts.size();
       index > 0 && LatencyHistogram::get_upper_bound(index - 1) > threshold; --index) {
    count += histogram.bucket_counts[index - 1];
  }
  return count;
}

LatencyBaseline::Comparison LatencyBaseline::add_measurement(const LatencyHistogram& measurement) {
  if (measurement.get_count() == 0) return Comparison::similar;
  const Comparison comparison = compare_measurement(measurement);
  if (comparison != Comparison::similar) measurements_.clear();
  if (measurements_.size() == kMaximumMeasurements) measurements_.pop_front();
  measurements_.push_back(measurement);
  pool_ = {};
  for (const LatencyHistogram& part : measurements_) pool_.merge(part);
  return comparison;
}

LatencyBaseline::Comparison LatencyBaseline::compare_measurement(
    const LatencyHistogram& measurement) const {
  if (!get_p99()) return Comparison::similar;
  const double p90_seconds = to_seconds(pool_.get_quantile(0.9));
  const auto count_above = [&](double seconds) {
    return static_cast<double>(count_slower_samples(measurement, from_seconds(seconds)));
  };
  const double expected_count = 0.1 * static_cast<double>(measurement.get_count());
  const double margin = kSignificantDeviations * std::sqrt(expected_count) + 1;
  if (count_above(p90_seconds * kTolerance) > expected_count + margin) return Comparison::slower;
  if (count_above(p90_seconds / kTolerance) < expected_count - margin) return Comparison::faster;
  return Comparison::similar;
}

std::optional<Duration> LatencyBaseline::get_p99() const {
  if (pool_.get_count() < kMinimumSampleCount) return std::nullopt;
  const double rank_deviation = std::sqrt(0.01 * 0.99 / static_cast<double>(pool_.get_count()));
  return pool_.get_quantile(0.99 - rank_deviation);
}

}  // namespace evac
