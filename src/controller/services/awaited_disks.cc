#include "controller/services/awaited_disks.h"

#include <fmt/ranges.h>

#include "controller/name_list.h"

namespace evac {

void AwaitedDisks::add_extent(ExtentId extent, const ExtentEntry& entry) {
  if (entry.is_unconfirmed) return;
  SynchronizationQuorum quorum(entry);
  for (const DiskId id : entry.get_members()) {
    const FleetDisk& disk = fleet_.get_disk(id);
    if (!fleet_.is_available(disk)) continue;
    // A joining member is a witness like a verified one, and its disk does not list it either.
    const bool is_degraded = disk.is_degraded(extent);
    quorum.record_answer({.disk = id,
                          .is_verified = !is_degraded,
                          .is_salvaged = is_degraded && disk.report.is_salvaged});
  }
  if (add_awaited_servers(quorum)) extent_indices_[extent.volume].insert(extent.index);
}

bool AwaitedDisks::add_awaited_servers(const SynchronizationQuorum& quorum) {
  const DiskList awaited_disks =
      quorum.list_awaited_members([&](DiskId id) -> SynchronizationQuorum::MemberPresence {
        const DiskRecord& record = fleet_.get_disk(id).record;
        return {record.presence, record.is_failure_assumed};
      });
  if (awaited_disks.empty()) return false;
  NameSet servers;
  for (const DiskId id : awaited_disks) {
    disks_.insert(id);
    servers.insert(fleet_.get_disk(id).record.server);
    SynchronizationQuorum extended_quorum = quorum;
    extended_quorum.record_answer({.disk = id});
    add_awaited_servers(extended_quorum);
  }
  server_sets_.insert(std::move(servers));
  return true;
}

void AwaitedDisks::add_check(const MapState& state, std::vector<HealthCheck>& checks) const {
  size_t extent_count = 0;
  std::vector<std::string> volume_texts;
  for (const auto& [id, indices] : extent_indices_) {
    const VolumeRecord* volume = state.find_volume(id);
    if (volume == nullptr) continue;
    extent_count += indices.size();
    std::vector<std::string> index_texts;
    index_texts.reserve(indices.size());
    for (const uint32_t index : indices) index_texts.push_back(std::to_string(index));
    volume_texts.push_back(fmt::format("{} ({})", volume->name, summarize_names(index_texts)));
  }
  if (extent_count == 0) return;
  std::vector<std::string> disk_texts;
  disk_texts.reserve(disks_.size());
  for (const DiskId id : disks_) {
    disk_texts.push_back(fmt::format("{} on {}", id, fleet_.get_disk(id).record.server));
  }
  checks.push_back(
      {"awaited_disks", CheckSeverity::critical,
       fmt::format("{} extents are neither served nor repaired, because only offline disks can "
                   "confirm their latest writes. Volumes (extent indices): {}. Disks: {}",
                   extent_count, summarize_names(volume_texts), summarize_names(disk_texts)),
       fmt::format("Start these servers, or move their disks to running ones: {}.",
                   fmt::join(find_hitting_set(server_sets_), ", "))});
}

}  // namespace evac
