#include "controller/moves/source_choice.h"

#include <algorithm>
#include <ranges>

#include "controller/moves/placement.h"

namespace evac {
namespace {

/// A slow source that takes this many times as long as another is not worth sharing the load.
constexpr int kSlowSourceFactor = 3;
/// In extents. A change of the source interrupts the copy, so it must even out this much work.
constexpr double kMinimumSourceChangeGain = 0.125;
/// A flagged disk is read if the copies of every healthy member take this many times as long.
constexpr double kFlaggedSourceGain = 2;

/// True if the flagged `disk` may be read although `entry` has a healthy member. Reads can hasten
/// its failure, so it must have had no error, and serves one copy, only in the last wave.
bool can_read_flagged_disk(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry,
                           const FleetDisk& disk, bool is_present_source) {
  const MoveLedger& ledger = fleet.get_ledger();
  if (!ledger.is_last_wave() || disk.report.statistics.faults != ObservedFaults() ||
      disk.is_degraded(extent) ||
      ledger.get_copy_count(disk.record.id) > (is_present_source ? 1 : 0)) {
    return false;
  }
  auto healthy_members =
      entry.current | std::views::filter([&](DiskId id) {
        return !fleet.get_disk(id).record.is_flagged() && fleet.is_writable(fleet.get_disk(id));
      });
  return !healthy_members.empty() && std::ranges::all_of(healthy_members, [&](DiskId id) {
    return fleet.get_copy_slowdown(id) >=
           kFlaggedSourceGain * fleet.get_copy_slowdown(disk.record.id);
  });
}

}  // namespace

DiskId select_source(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry, Urgency urgency,
                     DiskId present_source, double source_work) {
  const auto get_service_time = [&](DiskId id) {
    const FleetDisk& disk = fleet.get_disk(id);
    return fleet.is_readable(disk)
               ? std::max(disk.report.statistics.service_time, kMinimumSlowServiceTime)
               : kSlowSourceFactor * kDeviceDeadline;
  };
  const Duration lowest_time =
      std::ranges::min(entry.current | std::views::transform(get_service_time));
  return std::ranges::min(entry.current, {}, [&](DiskId id) {
    const FleetDisk& disk = fleet.get_disk(id);
    const bool is_much_slower = get_service_time(id) >= kSlowSourceFactor * lowest_time;
    // A critical repair has only unsafe sources, and needs the one that is soonest done.
    const bool is_spared = disk.record.is_flagged() && urgency.priority != IoPriority::critical &&
                           !can_read_flagged_disk(fleet, extent, entry, disk, id == present_source);
    // The present source's work includes this copy.
    const double load = get_copy_load(
        fleet, id,
        id == present_source ? 0 : std::min(source_work + kMinimumSourceChangeGain, 1.0));
    return std::tuple(!fleet.is_writable(disk), is_much_slower, is_spared, load,
                      id != present_source, mix_bits(hash_value(extent) + std::to_underlying(id)));
  });
}

}  // namespace evac
