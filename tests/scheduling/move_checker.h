#pragma once

#include "fleet/model_cluster.h"

namespace evac::fleet {

/// Checks the moves of a ModelCluster against the properties in docs/design/placement.md. It reads
/// only the committed map and the disk model, and shares no code with placement.
class MoveChecker {
 public:
  static constexpr Duration kGracePeriod = 15s;

  explicit MoveChecker(ModelCluster& cluster);

  /// The disk supplies no data from now on, for `duration`.
  void record_outage(DiskId disk, Duration duration);
  void record_firewall(const std::string& server) { firewalled_servers_.insert(server); }
  /// Any action can change which extent is the most urgent.
  void record_action();

  /// Runs the cluster until its moves end, and checks what remains.
  void check_final_state();
  /// By property: its first violation.
  const std::map<std::string, std::string>& get_violations() const { return violations_; }

 private:
  struct Outage {
    Duration start_time;
    Duration end_time;
  };

  const DiskRecord& get_record(DiskId disk) const { return *map_.find_disk(disk); }
  bool is_firewalled(DiskId disk) const {
    return firewalled_servers_.contains(get_record(disk).server);
  }
  bool is_healthy(DiskId disk) const;
  /// True if the disk has been absent for `minimum_duration`, or was so a moment ago.
  bool was_absent(DiskId disk, Duration minimum_duration = {}) const;
  bool may_be_avoided(DiskId disk) const;
  size_t count_flagged(const ReplicaSet& disks) const;
  size_t count_distinct(const ReplicaSet& disks, std::string DiskRecord::* field) const;
  bool needs_two_racks(const ReplicaSet& current) const;
  /// True if `target` may take the place of `source` in a planned move, given the space.
  bool is_legal_swap(const ReplicaSet& disks, DiskId source, DiskId target) const;
  bool can_free_space(DiskId disk) const;

  void check_transition(ExtentId extent, const ExtentEntry& before, const ExtentEntry& after);
  void check_new_member(ExtentId extent, const ExtentEntry& entry, DiskId target);
  void check_reserve_use(ExtentId extent, DiskId target);
  void check_remaining_repair(ExtentId extent, const ReplicaSet& disks);
  void check_remaining_drain(ExtentId extent, const ReplicaSet& disks);
  void report_violation(const std::string& property, ExtentId extent, DiskId disk);

  ModelCluster& cluster_;
  const MapState& map_;
  const DiskModel& model_;
  std::multimap<DiskId, Outage> outages_;
  std::set<std::string> firewalled_servers_;
  /// Their open transition chose a target while a copy was absent.
  ExtentSet repaired_extents_;
  /// Since the last action: the targets of moves of extents that were not at risk.
  std::set<DiskId> least_urgent_targets_;
  Duration action_time_{};
  Duration change_time_{};
  ExtentId changed_extent_;
  std::map<std::string, std::string> violations_;
};

}  // namespace evac::fleet
