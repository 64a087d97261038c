#include "controller/services/class_status.h"

#include "controller/fleet/capacity_forecast.h"
#include "controller/services/health_checks.h"

namespace evac {

std::vector<ClassStatus> summarize_classes(const Fleet& fleet, const MapState& state) {
  ByKind<uint64_t> misplaced_counts;
  for (const VolumeRecord* volume : fleet.get_census().list_misplaced_volumes(state)) {
    misplaced_counts[*volume->settings.disk_class] += fleet.get_census().count_misplaced(*volume);
  }
  std::vector<ClassStatus> classes;
  for (const DiskKind kind : kDiskKinds) {
    const size_t disk_count = fleet.get_domains().get_group(kind).disks.size();
    if (disk_count == 0 && misplaced_counts[kind] == 0) continue;
    const std::optional<LeaderRecord>& leader = state.get_leader();
    classes.push_back({.kind = kind,
                       .disk_count = disk_count,
                       .capacity = compute_kind_capacity(fleet, state, kind),
                       .extents_blocked = leader ? leader->blocked.class_extent_counts[kind] : 0,
                       .extents_misplaced = misplaced_counts[kind]});
  }
  return classes;
}

void check_classes(const Fleet& fleet, const MapState& state, std::vector<HealthCheck>& checks) {
  std::vector<std::string> names;
  uint64_t extent_count = 0;
  for (const VolumeRecord* volume : fleet.get_census().list_misplaced_volumes(state)) {
    names.push_back(
        fmt::format("{} ({})", volume->name, get_kind_name(*volume->settings.disk_class)));
    extent_count += fleet.get_census().count_misplaced(*volume);
  }
  if (names.empty()) return;
  checks.push_back({"wrong_disk_class", CheckSeverity::info,
                    fmt::format("{} extents have a copy outside the class of their volume: {}",
                                extent_count, summarize_names(names)),
                    "They move while evacuation is not paused, and disks of that class on other "
                    "servers and racks have room. Replace or add such disks if the number stays."});
}

}  // namespace evac
