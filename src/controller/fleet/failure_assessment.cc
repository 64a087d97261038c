#include "controller/fleet/failure_assessment.h"

#include <fmt/ranges.h>

#include "controller/name_list.h"

namespace evac {
namespace {

struct AffectedExtents {
  void add_extent(ExtentId extent) {
    ++extent_count;
    volumes.insert(extent.volume);
  }

  std::string describe_extents(const MapState& state) const {
    std::vector<std::string> names;
    for (const VolumeId id : volumes) {
      const VolumeRecord* volume = state.find_volume(id);
      names.push_back(volume != nullptr ? volume->name : fmt::format("id={}", id));
    }
    return fmt::format("{} extents of the volumes {}", extent_count, summarize_names(names));
  }

  uint64_t extent_count = 0;
  std::set<VolumeId> volumes;
};

struct FailureConsequences {
  AffectedExtents without_running_member;
  AffectedExtents with_offline_member;
  std::set<DiskId> offline_members;
};

FailureConsequences find_failure_consequences(const Fleet& fleet, const MapState& state,
                                              const std::set<DiskId>& disks) {
  ExtentSet extents;
  for (const DiskId disk : disks) {
    if (fleet.get_disk(disk).record.is_lost()) continue;
    extents.insert(state.get_disk_extents(disk).begin(), state.get_disk_extents(disk).end());
  }
  const auto has_running_member = [&](const ReplicaSet& copy_set) {
    return std::ranges::any_of(copy_set,
                               [&](DiskId id) { return fleet.is_readable(fleet.get_disk(id)); });
  };
  const auto is_other_offline_disk = [&](DiskId id) {
    const FleetDisk& disk = fleet.get_disk(id);
    return !disks.contains(id) && !disk.record.is_lost() && !disk.report.has_failed &&
           !fleet.is_available(disk);
  };
  FailureConsequences consequences;
  state.visit_entries(extents, [&](ExtentId extent, const ExtentEntry* entry) {
    if (!std::ranges::all_of(entry->get_copy_sets(), has_running_member)) {
      consequences.without_running_member.add_extent(extent);
    }
    const DiskList members = entry->get_members();
    auto offline_members = members | std::views::filter(is_other_offline_disk);
    if (offline_members.empty()) return;
    consequences.with_offline_member.add_extent(extent);
    consequences.offline_members.insert(offline_members.begin(), offline_members.end());
  });
  return consequences;
}

}  // namespace

Result<void> check_safe_to_fail(const Fleet& fleet, const MapState& state,
                                const std::set<DiskId>& disks) {
  const auto [without_running_member, with_offline_member, offline_members] =
      find_failure_consequences(fleet, state, disks);
  std::vector<std::string> reasons;
  if (without_running_member.extent_count > 0) {
    reasons.push_back(fmt::format(
        "{} have data without a running copy. Once all their disks have failed, their requests "
        "get I/O errors instead of waiting, and that data is lost unless one of the disks returns.",
        without_running_member.describe_extents(state)));
  }
  if (with_offline_member.extent_count > 0) {
    std::vector<std::string> names;
    names.reserve(offline_members.size());
    for (const DiskId id : offline_members) {
      names.push_back(fmt::format("{} on {}", id, fleet.get_disk(id).record.server));
    }
    reasons.push_back(fmt::format(
        "{} also have a copy on an offline disk that the command does not name ({}), so they "
        "would depend on at most one running copy. If those disks are destroyed too, name them.",
        with_offline_member.describe_extents(state), summarize_names(names)));
  }
  if (reasons.empty()) return {};
  return make_error(ErrorCode::conflict,
                    "no disk was marked as failed. {} Start the servers, or move their disks to "
                    "running ones. To give these copies up, pass --force",
                    fmt::join(reasons, " "));
}

}  // namespace evac
