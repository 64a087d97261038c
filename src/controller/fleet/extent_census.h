#pragma once

#include "controller/fleet/failure_domains.h"
#include "map/map_state.h"

namespace evac {

/// Counts how the `current` sets of all extents lie in the failure domains. It follows each change
/// of the map, so that status and scheduling need no scan to learn that everything is in order.
class ExtentCensus {
 public:
  /// Element n is the number of extents with exactly n of something.
  using Histogram = std::array<int64_t, kReplicaCount + 1>;

  /// `domains` has the changed disk records already.
  void apply_changes(const MapState& state, const MapState::Changes& changes,
                     const FailureDomains& domains);

  /// Returns the extents by their number of copies in a batch; element 0 is unused.
  Histogram get_batch_histogram(size_t batch) const;
  /// Each returns a number of extents.
  uint64_t count_single_servers() const { return server_counts_[1]; }
  uint64_t count_shared_servers() const { return server_counts_[1] + server_counts_[2]; }
  uint64_t count_single_racks() const {
    return mixed_rack_counts_[1] + rack_counts_.hdd[1] + rack_counts_.ssd[1];
  }
  uint64_t count_missing_racks(const FailureDomains& domains) const;
  uint64_t count_wholly_suspect(const FailureDomains& domains) const;
  /// A lower bound: an extent can exceed the limit of its model, of its batch, or both.
  uint64_t count_over_limit(const FailureDomains& domains) const;
  /// Returns the number of the volume's extents with a copy outside its class.
  uint64_t count_misplaced(const VolumeRecord& volume) const;
  /// Returns the volumes that have such extents, in the order of their ids.
  std::vector<const VolumeRecord*> list_misplaced_volumes(const MapState& state) const;

 private:
  /// The extents with a copy on each kind of disk.
  using KindCounts = ByKind<int64_t>;

  /// Counts the entries of `page` that differ from those of `other`. Both may be null.
  void count_page(VolumeId volume, const SharedPage& page, const SharedPage& other,
                  int64_t increment);
  void count_extent(const ReplicaSet& disks, int64_t increment, KindCounts& kind_counts);

  /// The locations that the counts describe.
  std::vector<FailureDomains::Location> locations_;

  Histogram server_counts_{};
  /// Of the extents on one kind of disk, and of the others.
  ByKind<Histogram> rack_counts_;
  Histogram mixed_rack_counts_{};
  boost::unordered_flat_map<VolumeId, KindCounts> kind_counts_;
  std::vector<Histogram> model_copy_counts_;
  std::vector<Histogram> batch_copy_counts_;
};

}  // namespace evac
