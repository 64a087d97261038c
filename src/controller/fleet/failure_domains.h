#pragma once

#include <map>
#include <set>

#include "map/map_state.h"

namespace evac {

/// The groups of disks that can fail together: servers, racks, kinds, models and batches. It
/// derives the copy limits and the suspicion of docs/design/placement.md from the disk records
/// alone, so all controllers agree on them.
class FailureDomains {
 public:
  /// The indices of the groups that one disk belongs to.
  struct Location {
    bool operator==(const Location&) const = default;

    uint32_t server = 0;
    uint32_t rack = 0;
    uint32_t model = 0;
    uint32_t batch = 0;
    DiskKind kind = DiskKind::hdd;
  };

  /// The disks of one kind that are not lost.
  struct KindGroup {
    std::vector<DiskId> disks;
    /// Up to kReplicaCount each: the servers and racks of `disks`, and of those that are not
    /// flagged.
    uint32_t server_count = 0;
    uint32_t rack_count = 0;
    uint32_t expected_server_count = 0;
    uint32_t expected_rack_count = 0;
    bool can_avoid_suspects = true;
    bool can_avoid_elevated_risk = true;
  };

  struct Model {
    uint32_t copy_limit = kReplicaCount;
    /// One of its disks has changed its firmware recently, so its batches are still changing.
    bool has_firmware_rollout = false;
  };

  /// The disks of one model and firmware.
  struct Batch {
    std::string model_name;
    std::string firmware;
    uint32_t model = 0;
    DiskKind kind = DiskKind::hdd;
    /// Of the disks that are not lost.
    uint32_t disk_count = 0;
    uint32_t flagged_count = 0;
    uint64_t capacity_bytes = 0;
    /// The most incidents within one window, and the disks that could have had one.
    uint32_t incident_count = 0;
    uint32_t observed_disk_count = 0;
    bool is_suspect = false;
    uint32_t copy_limit = kReplicaCount;
  };

  void apply_changes(const MapState& state, const MapState::Changes& changes);
  /// Sets the location of the disk. Returns true if `update_groups` has to follow.
  bool update_disk(const DiskRecord& record);
  /// Derives the properties of the groups, which also depend on the time.
  void update_groups();

  const Location& get_location(DiskId disk) const { return locations_[get_index(disk)]; }
  /// Returns all disks in the rack of `disk`, including the lost ones.
  std::vector<DiskId> list_rack_disks(DiskId disk) const;
  const std::vector<Model>& get_models() const { return models_; }
  const std::vector<Batch>& get_batches() const { return batches_; }
  const Model& get_model(DiskId disk) const { return models_[get_location(disk).model]; }
  const Batch& get_batch(DiskId disk) const { return batches_[get_location(disk).batch]; }
  /// The racks that an extent should span: those with an unflagged disk that is not lost, up to 3.
  uint32_t get_expected_rack_count() const { return expected_rack_count_; }
  /// Likewise for an extent on disks of `disk_class`, but at least 2 if the cluster has them.
  uint32_t get_expected_rack_count(DiskClass disk_class) const;
  /// Returns the kind of `disks` if they all have the same.
  DiskClass find_common_kind(const ReplicaSet& disks) const;
  const KindGroup& get_group(DiskKind kind) const { return kinds_[kind]; }
  bool has_both_kinds() const { return !kinds_.hdd.disks.empty() && !kinds_.ssd.disks.empty(); }
  /// True if the disks of `kind` are on three servers, and in two racks if the cluster has them.
  bool can_hold_extents(DiskKind kind) const;
  /// Likewise for its unflagged disks.
  bool can_receive_extents(DiskKind kind) const;
  /// True if all disks of `kind` are flagged, and the other kind can receive their extents.
  bool is_retired(DiskKind kind) const {
    return kinds_[kind].expected_server_count == 0 && can_receive_extents(get_other_kind(kind));
  }
  /// True if the disks of each class in use span three racks, so that no new extent shares one.
  bool has_three_racks_per_class() const;
  /// True if most disks in the rack of `disk` are offline, on several servers. Such an outage is
  /// one of power or of a switch, and so probably ends with the disks intact.
  bool is_rack_offline(DiskId disk) const {
    return offline_racks_.contains(get_location(disk).rack);
  }

  /// True if the batch is suspect, and the other disks are enough to take the moves.
  bool is_avoided(const Batch& batch) const {
    return batch.is_suspect && kinds_[batch.kind].can_avoid_suspects;
  }
  /// True if the disk's own risk is elevated, and the other disks are enough to take the moves.
  bool has_avoidable_risk(DiskId disk) const {
    return kinds_[get_location(disk).kind].can_avoid_elevated_risk &&
           disks_[get_index(disk)].has_elevated_risk;
  }
  /// Counts the changes of suspicion.
  uint64_t get_change_count() const { return change_count_; }

 private:
  struct Disk {
    bool operator==(const Disk&) const = default;

    uint64_t capacity_bytes = 0;
    bool is_lost = true;
    bool is_offline = false;
    DrainCause drain_cause = DrainCause::none;
    bool has_elevated_risk = false;
    std::optional<WallTime> incident_time;
    std::optional<WallTime> firmware_change_time;
  };

  static size_t get_index(DiskId disk) { return std::to_underlying(disk) - 1; }
  void count_disks();
  void find_offline_racks();
  void count_incidents();
  void update_suspicion();
  void update_avoidance(DiskKind kind);
  void update_copy_limits();

  std::vector<Location> locations_;
  std::vector<Disk> disks_;
  std::map<std::string, uint32_t> server_indices_;
  std::map<std::string, uint32_t> rack_indices_;
  std::map<std::string, uint32_t> model_indices_;
  std::map<std::string, uint32_t> batch_indices_;
  std::vector<Model> models_;
  std::vector<Batch> batches_;
  std::set<uint32_t> offline_racks_;
  uint32_t expected_rack_count_ = 0;
  ByKind<KindGroup> kinds_;
  uint64_t change_count_ = 0;
};

}  // namespace evac
