#pragma once

#include "controller/controller_state.h"
#include "controller/moves/extent_condition.h"

namespace evac {

/// True if a client has given up usable disks for a write set with two copies in one rack, which
/// only an unreachable rack causes. A better placement would return the extent to that rack.
bool is_leaving_unreachable_rack(const ControllerState& controller, const ExtentEntry& entry);

/// Finds the shards that send heartbeats but cannot take part in a copy, as behind a firewall, and
/// the racks that clients cannot reach.
class ReachabilityMonitor {
 public:
  explicit ReachabilityMonitor(ControllerState& controller) : controller_(controller) {}

  /// Examines the write set of `extent`, whose move has failed `failure_count` times in a row.
  /// Returns true if its target can be at fault, but is not excluded for that.
  bool report_failure(ExtentId extent, const Error& error, uint32_t failure_count);
  /// Returns false for a move that would return `extent` to a rack that clients have just had to
  /// leave. Call it before the start of every move, whose entry can show such an eviction.
  bool admit_move(ExtentId extent, MoveKind kind);
  /// In ascending order.
  std::vector<DiskId> list_unreachable_disks() const;

 private:
  struct Exclusion {
    /// The start of the first of the consecutive exclusions.
    TimePoint first_failure_time;
    TimePoint end_time;
  };

  void exclude_shard(const std::string& address);
  Task<void> probe_shard(DiskId disk, std::string address);

  ControllerState& controller_;
  /// By address: the consecutive failures of the probes in progress.
  std::map<std::string, uint32_t> probe_failure_counts_;
  /// By address: the shards that answer probes, but could not reach their sources.
  std::map<std::string, Exclusion> exclusions_;
  /// When a move last failed while the disk, one of its sources, did not work.
  std::map<DiskId, TimePoint> source_failure_times_;
  TimePoint rack_exclusion_end_;
  TaskScope probes_;
};

}  // namespace evac
