#include "controller/services/log_dependents.h"

#include "controller/moves/extent_condition.h"
#include "controller/name_list.h"
#include "controller/recovery/recovery_checks.h"

namespace evac {

LogDependents::LogDependents(const Fleet& fleet, const MapState& state) : fleet_(fleet) {
  const std::set<DiskId> holders = list_needed_holders(fleet, state);
  for (const FleetDisk& disk : fleet.get_disks()) {
    const DiskRecord& record = disk.record;
    if (!record.can_log_writes() || record.presence == DiskPresence::removed ||
        (state.get_disk_extents(record.id).empty() && !holders.contains(record.id) &&
         !may_hold_unrecorded_copies(fleet, state, record.id))) {
      continue;
    }
    if (is_running(disk)) running_disks_.push_back(&disk);
    if (!is_running(disk) || !disk.report.log.missing_hosts.empty()) {
      waiting_disks_.push_back(&disk);
    }
  }
}

bool LogDependents::is_running(const FleetDisk& disk) const {
  return fleet_.is_readable(disk) && disk.report.disk == disk.record.id;
}

bool LogDependents::can_be_bound(const FleetDisk& disk, const FleetDisk& host) const {
  if (&disk == &host || (!host.record.is_log_device && host.record.kind != DiskKind::hdd)) {
    return false;
  }
  const bool is_same_server = disk.server_number == host.server_number;
  const bool has_report = host.report.disk == host.record.id;
  const bool is_host_open = has_report && fleet_.is_available(host);
  const LogReport& ring = host.report.log;
  // Only an opening creates a ring, and its registration resets the report.
  if (has_report && ring.ring_bytes == 0) return false;
  if (is_host_open && ring.bound_disk_tags) {
    // The ring can have come from another server, with the frames of disks that it never sees.
    return std::ranges::count(*ring.bound_disk_tags, get_disk_tag(disk.record.uuid)) > 0 &&
           (is_same_server || !is_running(disk));
  }
  return is_same_server && (!is_running(disk) || (is_host_open && !ring.is_ring_released));
}

std::vector<DiskId> LogDependents::list_waiting_disks(const FleetDisk& host) const {
  std::vector<DiskId> ids;
  for (const FleetDisk* disk : waiting_disks_) {
    if (std::ranges::count(disk->report.log.missing_hosts, host.record.uuid) > 0 ||
        (!is_running(*disk) && can_be_bound(*disk, host))) {
      ids.push_back(disk->record.id);
    }
  }
  return ids;
}

Result<void> LogDependents::check_host_removal(const FleetDisk& host) const {
  if (const std::vector<DiskId> ids = list_waiting_disks(host); !ids.empty()) {
    return make_error(
        ErrorCode::conflict,
        "cannot remove {}: its write log can hold acknowledged writes of {}, which are absent, "
        "stalled or still opening. Start those disks beside it, or wait for their repair. If it is "
        "destroyed, pass --force, which gives up those writes",
        host.record.id, summarize_disk_ids(ids));
  }
  for (const FleetDisk* disk : running_disks_) {
    if (!can_be_bound(*disk, host)) continue;
    return make_error(ErrorCode::retry,
                      "cannot remove {}: {} has yet to store the writes in its write log",
                      host.record.id, disk->record.id);
  }
  return {};
}

}  // namespace evac
