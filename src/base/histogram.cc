#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace evac {
namespace {

/// Covers latencies up to 2^40 us (12 days).
template <uint64_t SubBucketBits>
constexpr size_t kBucketCount = (41 - SubBucketBits) << SubBucketBits;

template <uint64_t SubBucketBits>
size_t get_bucket_index(uint64_t microseconds) {
  const uint64_t shift = std::bit_width(microseconds >> (SubBucketBits + 1));
  return std::min((shift << SubBucketBits) + (microseconds >> shift),
                  kBucketCount<SubBucketBits> - 1);
}

}  // namespace

template <uint64_t SubBucketBits>
Duration Histogram<SubBucketBits>::get_upper_bound(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index >> SubBucketBits, 1) - 1;
  return 1us * ((index - (shift << SubBucketBits) + 1) << shift);
}

template <uint64_t SubBucketBits>
void Histogram<SubBucketBits>::record(Duration latency, uint64_t count) {
  const size_t index = get_bucket_index<SubBucketBits>(std::max(latency, Duration(0)) / 1us);
  if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
  bucket_counts[index] += count;
}

template <uint64_t SubBucketBits>
void Histogram<SubBucketBits>::merge(const Histogram& other) {
  const size_t size = std::min(other.bucket_counts.size(), kBucketCount<SubBucketBits>);
  if (size > bucket_counts.size()) bucket_counts.resize(size);
  for (size_t index = 0; index < size; ++index) bucket_counts[index] += other.bucket_counts[index];
}

template <uint64_t SubBucketBits>
uint64_t Histogram<SubBucketBits>::get_count() const {
  return std::reduce(bucket_counts.begin(), bucket_counts.end());
}

template <uint64_t SubBucketBits>
Duration Histogram<SubBucketBits>::get_quantile(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(get_count())));
  uint64_t count = 0;
  for (size_t index = 0; index < std::min(bucket_counts.size(), kBucketCount<SubBucketBits>);
       ++index) {
    count += bucket_counts[index];
    if (count >= std::max<uint64_t>(rank, 1)) return get_upper_bound(index);
  }
  return Duration(0);
}

template struct Histogram<3>;
template struct Histogram<6>;

}  // namespace evac
