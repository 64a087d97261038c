#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

struct PlacementRequest {
  /// The data that a new member has to copy, and the fill level up to which it may.
  uint64_t size_bytes = 0;
  SpaceClass space_class = SpaceClass::repair;
  /// Flagged members beyond this number are replaced, as far as safe targets exist.
  size_t maximum_flagged_count = kReplicaCount;
  /// A member to replace although it looks healthy.
  DiskId excluded_disk = DiskId::none;
};

/// Returns the share of the disk that is used or reserved.
double get_fill_level(const FleetDisk& disk);
bool has_free_space(const FleetDisk& disk, uint64_t size_bytes, SpaceClass space_class);
/// Such a disk is a target only when no other is eligible.
bool has_elevated_risk(const FleetDisk& disk);
/// Returns the disk capacity that planned moves need for `byte_count` of data.
uint64_t compute_required_capacity(const Fleet& fleet, uint64_t byte_count);
/// Returns the number of concurrent moves per target disk that keeps the disks busy.
uint64_t get_moves_per_disk(const ClusterRecord& cluster);
ReplicaSet replace_disk(ReplicaSet disks, DiskId source, DiskId target);

/// Chooses disks for extents. Two copies never share a server. Within that limit it prefers, in
/// this order, distinct racks, unflagged disks, few copies in progress, a low risk, a low fill
/// level and distinct firmware batches. A planned move takes no flagged disk and gives up no rack.
class Placement {
 public:
  Placement(const Fleet& fleet, const MapState& state) : fleet_(fleet), state_(state) {}

  /// Returns the disks of a new extent, and counts it in the following choices. It takes as
  /// many of `holders` as distinct servers allow.
  Result<ReplicaSet> place_new_extent(const DiskList& holders = {});

  /// Returns the write set that `entry` should have. Members that cannot be replaced remain.
  ReplicaSet choose_write_set(const ExtentEntry& entry, const PlacementRequest& request) const;

  /// True if a copy may stay on the disk: it is writable and `entry` has not evicted it.
  bool is_usable(const ExtentEntry& entry, DiskId disk) const;
  /// True if two of `disks` are in one server, which happens when a disk is moved.
  bool has_shared_server(const ReplicaSet& disks) const;
  size_t count_racks(std::span<const DiskId> disks) const;
  /// Returns a member of `disks` that shares a rack with another, and a disk in a further rack that
  /// has room for a whole extent.
  std::optional<std::pair<DiskId, DiskId>> find_rack_replacement(const ReplicaSet& disks) const;

 private:
  struct TargetFilter {
    uint64_t size_bytes = 0;
    SpaceClass space_class = SpaceClass::repair;
    bool allows_flagged = false;
    bool allows_shared_rack = false;
    DiskList excluded_disks;
  };

  bool shares_server(const DiskList& chosen, DiskId disk) const;
  bool shares_rack(const DiskList& chosen, DiskId disk) const;
  bool is_eligible(const FleetDisk& disk, const DiskList& chosen, const TargetFilter& filter) const;
  double compute_fill_cost(const FleetDisk& disk, const DiskList& chosen) const;
  bool add_best_target(DiskList& chosen, const TargetFilter& filter) const;
  void add_safe_targets(DiskList& chosen, TargetFilter filter, size_t rack_count) const;
  void add_any_targets(DiskList& chosen, TargetFilter filter) const;

  const Fleet& fleet_;
  const MapState& state_;
  /// Extents placed by this object, which the map does not show yet.
  boost::unordered_flat_map<DiskId, uint32_t> placed_counts_;
};

}  // namespace evac
