#pragma once

#include "base/random.h"
#include "tools/loadgen/workload.h"

namespace evac::bench {

/// Draws ranks from 1..count with probability proportional to rank^-exponent, in constant time and
/// memory, by rejection-inversion (Hörmann and Derflinger). The packaged distributions need either
/// a table of all ranks or an exponent above 1.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t count, double exponent);

  uint64_t draw_rank(Random& random) const;

 private:
  /// The integral of x^-exponent from 1 to `x`, and its inverse.
  double integrate_density(double x) const;
  double invert_integral(double area) const;

  uint64_t count_;
  double exponent_;
  double minimum_area_;
  double maximum_area_;
};

/// Selects which of a volume's request-sized units each request accesses.
class AccessPattern {
 public:
  AccessPattern(const Workload& workload, uint64_t unit_count);

  uint64_t draw_unit(Random& random);

 private:
  uint64_t scatter_unit(uint64_t unit) const;

  Workload workload_;
  uint64_t unit_count_;
  uint64_t next_unit_ = 0;
  ZipfDistribution zipf_;
  /// Coprime to `unit_count_`; spreads consecutive ranks over the volume.
  uint64_t rank_stride_;
};

}  // namespace evac::bench
