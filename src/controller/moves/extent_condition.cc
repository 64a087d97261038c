#include "controller/moves/extent_condition.h"

#include "controller/moves/placement.h"

namespace evac {
namespace {

/// A restarted server gets this long to verify its replicas before they cancel the grace period of
/// their peers. Otherwise a cold start repairs the extents of every server that starts a bit later.
constexpr Duration kVerificationTime = 3s;

bool is_degraded(const FleetDisk& disk, ExtentId extent) {
  const DiskReport& report = disk.report;
  return report.degraded_extent_count > report.degraded_extents.size() ||
         std::ranges::find(report.degraded_extents, extent) != report.degraded_extents.end();
}

template <typename Predicate>
uint32_t count_disks(const Fleet& fleet, const ReplicaSet& disks, Predicate predicate) {
  return std::ranges::count_if(disks, [&](DiskId disk) { return predicate(fleet.get_disk(disk)); });
}

template <typename Predicate>
uint32_t count_in_worst_set(const Fleet& fleet, const ExtentEntry& entry, Predicate predicate) {
  uint32_t count = kReplicaCount;
  for (const ReplicaSet& disks : entry.get_copy_sets()) {
    count = std::min(count, count_disks(fleet, disks, predicate));
  }
  return count;
}

bool is_flagged(const FleetDisk& disk) { return disk.record.is_flagged(); }

bool is_absent(const FleetDisk& disk) { return !disk.record.is_online() || disk.record.is_slow; }

/// True if an absent member of `current` is not worth waiting for.
bool needs_repair(const Fleet& fleet, const Settings& settings, ExtentId extent,
                  const ExtentEntry& entry) {
  const TimePoint now = get_now();
  const auto is_overdue = [&](const FleetDisk& disk) {
    return disk.record.is_lost() ||
           (is_absent(disk) && now >= disk.absence_start + settings.grace_period);
  };
  const auto is_endangered = [&](const FleetDisk& disk) {
    return is_flagged(disk) || (!is_absent(disk) && is_degraded(disk, extent) &&
                                now >= disk.registration_time + kVerificationTime);
  };
  return count_disks(fleet, entry.current, is_overdue) > 0 ||
         count_disks(fleet, entry.current, is_endangered) > 0;
}

}  // namespace

uint32_t count_copies(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry) {
  return count_in_worst_set(fleet, entry, [&](const FleetDisk& disk) {
    return fleet.is_available(disk) && !is_degraded(disk, extent);
  });
}

bool is_at_risk(const Fleet& fleet, const ExtentEntry& entry) {
  return count_disks(fleet, entry.current, [](const FleetDisk& disk) {
           return is_flagged(disk) || disk.record.is_lost();
         }) >= 2;
}

std::optional<Urgency> classify_extent(const Fleet& fleet, const MapState& state, ExtentId extent,
                                       const ExtentEntry& entry) {
  // A disk that has just failed or just registered is decided on once its record and its heartbeats
  // agree. Acting earlier would copy whole extents for an outage of a second.
  if (count_disks(fleet, entry.current, [&](const FleetDisk& disk) {
        return disk.record.is_online() && !fleet.is_available(disk);
      }) > 0) {
    return std::nullopt;
  }
  const Settings& settings = state.get_settings();
  const uint32_t online_count = count_in_worst_set(
      fleet, entry, [](const FleetDisk& disk) { return disk.record.is_online(); });
  const Urgency repair_urgency = online_count <= 1 ? Urgency::last_copy : Urgency::repair;
  const uint32_t flagged_count = count_disks(fleet, entry.current, is_flagged);
  if (count_disks(fleet, entry.current, is_absent) > 0) {
    if (needs_repair(fleet, settings, extent, entry)) return repair_urgency;
    // Writes that went to a target which has since failed must not wait for the grace period.
    return online_count <= 1 && entry.is_moving() ? std::optional(repair_urgency) : std::nullopt;
  }
  if (online_count < kReplicaCount) return repair_urgency;

  const bool is_evacuating = flagged_count > 0 && entry.evicted.empty();
  if (entry.is_moving() && (!is_evacuating || entry.next == entry.current)) {
    return Urgency::completion;
  }
  if (flagged_count == 0) {
    const bool is_misplaced = Placement(fleet, state).has_shared_server(entry.current);
    return is_misplaced ? std::optional(Urgency::repair) : std::nullopt;
  }
  if (settings.is_evacuation_paused) return std::nullopt;
  return flagged_count == 3   ? Urgency::three_flagged
         : flagged_count == 2 ? Urgency::two_flagged
                              : Urgency::one_flagged;
}

}  // namespace evac
