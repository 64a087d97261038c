#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// Tells which disks can have acknowledged writes only in the ring of a host of the write log. A
/// disk counts until it, or the ring, reports otherwise. Valid until the fleet or the map changes.
class LogDependents {
 public:
  LogDependents(const Fleet& fleet, const MapState& state);

  /// True if a disk needs the ring of `host`, and does not release it by itself within seconds.
  bool is_host_needed(const FleetDisk& host) const { return !list_waiting_disks(host).empty(); }
  /// Fails with ErrorCode::conflict if is_host_needed, and with ErrorCode::retry while a running
  /// disk is still bound to `host`.
  Result<void> check_host_removal(const FleetDisk& host) const;

 private:
  std::vector<DiskId> list_waiting_disks(const FleetDisk& host) const;
  bool can_be_bound(const FleetDisk& disk, const FleetDisk& host) const;
  /// True if the present process of `disk` has reported it, and its device answers.
  bool is_running(const FleetDisk& disk) const;

  const Fleet& fleet_;
  /// Both have only the disks that hold copies. These are not running, or miss a ring.
  std::vector<const FleetDisk*> waiting_disks_;
  std::vector<const FleetDisk*> running_disks_;
};

}  // namespace evac
