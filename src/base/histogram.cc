#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace evac {
namespace {

constexpr uint64_t kSubBucketBits = 6;
constexpr uint64_t kSubBucketCount = 1U << kSubBucketBits;
/// Covers latencies up to 2^40 us (12 days).
constexpr size_t kBucketCount = 35 * kSubBucketCount;

size_t get_bucket_index(uint64_t microseconds) {
  const uint64_t shift = std::bit_width(microseconds >> (kSubBucketBits + 1));
  return std::min(shift * kSubBucketCount + (microseconds >> shift), kBucketCount - 1);
}

}  // namespace

Duration LatencyHistogram::get_upper_bound(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index / kSubBucketCount, 1) - 1;
  return 1us * ((index - shift * kSubBucketCount + 1) << shift);
}

void LatencyHistogram::record(Duration latency, uint64_t count) {
  const size_t index = get_bucket_index(std::max(latency, Duration(0)) / 1us);
  if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
  bucket_counts[index] += count;
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  const size_t size = std::min(other.bucket_counts.size(), kBucketCount);
  if (size > bucket_counts.size()) bucket_counts.resize(size);
  for (size_t index = 0; index < size; ++index) bucket_counts[index] += other.bucket_counts[index];
}

uint64_t LatencyHistogram::get_count() const {
  return std::reduce(bucket_counts.begin(), bucket_counts.end());
}

Duration LatencyHistogram::get_quantile(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(get_count())));
  uint64_t count = 0;
  for (size_t index = 0; index < std::min(bucket_counts.size(), kBucketCount); ++index) {
    count += bucket_counts[index];
    if (count >= std::max<uint64_t>(rank, 1)) return get_upper_bound(index);
  }
  return Duration(0);
}

}  // namespace evac
