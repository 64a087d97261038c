#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// Selects the extents that the scheduler classifies, without reading their entries.
///
/// An extent whose only endangered copy is on a flagged or lost disk ranks like millions of others
/// in a storm. Above `sample_size` such extents, each call returns only a sample of them.
class MoveCandidates {
 public:
  /// Lasts for several rebuilds of the queues at the highest rate of cutovers.
  static constexpr size_t kDefaultSampleSize = 131'072;

  explicit MoveCandidates(size_t sample_size = kDefaultSampleSize) : sample_size_(sample_size) {}

  /// Appends extents of the disks that need attention, some of them more than once. Returns false
  /// if it has omitted any; consecutive calls then return different samples.
  Task<bool> collect_extents(const Fleet& fleet, const MapState& state,
                             std::vector<ExtentId>& extents);

 private:
  size_t sample_size_;
  uint32_t sample_count_ = 0;
};

}  // namespace evac
