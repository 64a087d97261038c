#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "protocol/admin_messages.h"

namespace evac {

struct DrainEstimate {
  /// Absent while no extent has left within the rate window.
  std::optional<double> get_remaining_seconds() const;

  uint64_t total_extents = 0;
  uint64_t remaining_extents = 0;
  double extents_per_second = 0;
  /// The drain had ended before any of the present ones began.
  bool is_earlier = false;
};

/// Estimates the progress of flagged and failed disks from successive disk listings. The map does
/// not record the size at which a drain started, so the total is the largest size observed.
class DrainEstimator {
 public:
  static constexpr Duration kRateWindow = 30s;

  void add_listing(TimePoint time, std::span<const DiskSummary> disks);
  /// Has every disk that was flagged or failed in the last listing, or offline and in repair.
  std::map<DiskId, DrainEstimate> compute_estimates() const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t extent_count = 0;
  };

  struct Drain {
    uint64_t total_extents = 0;
    bool is_earlier = false;
    /// Never empty.
    std::deque<Sample> samples;
  };

  std::map<DiskId, Drain> drains_;
  /// The extent counts of the other disks in the last listing.
  std::map<DiskId, uint64_t> serving_extent_counts_;
};

/// Sums the estimates of the disks that still hold extents, and the totals of all but the earlier
/// drains.
DrainEstimate sum_estimates(const std::map<DiskId, DrainEstimate>& estimates);

}  // namespace evac
