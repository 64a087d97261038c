#include "controller/services/fence_wait.h"

#include <fmt/ranges.h>

#include <set>

#include "protocol/heartbeat_timing.h"
#include "protocol/layer_lease.h"

namespace evac {
namespace {

/// How long a fence waits for the servers that it needs.
constexpr Duration kFenceTimeout = 5s;

/// Returns the entries of `id`: `purged_pages` once a purge has begun to erase them, although
/// lagging servers can still serve them.
std::vector<SharedPage> select_pages(const MapState& state, VolumeId id,
                                     const std::vector<SharedPage>& purged_pages) {
  const VolumeRecord* volume = state.find_volume(id);
  const bool is_purged = volume == nullptr || volume->state == VolumeState::deleting;
  return is_purged ? purged_pages : share_volume_pages(state, id);
}

/// Returns all disks if `pages` is empty.
std::vector<DiskId> list_members(const Fleet& fleet, const std::vector<SharedPage>& pages) {
  DiskBitset members;
  for (const SharedPage& page : pages) {
    page->visit_members([&](uint32_t /*index*/, DiskId disk) { members.insert_disk(disk); });
  }
  if (pages.empty()) {
    for (const FleetDisk& disk : fleet.get_disks()) members.insert_disk(disk.record.id);
  }
  return members.list_disks();
}

/// Returns the members' servers that have not reported `revision`, if they suffice to serve a
/// request.
std::vector<std::string> list_unfenced_servers(const ControllerState& controller, VolumeId id,
                                               Revision revision,
                                               const std::vector<SharedPage>& purged_pages,
                                               size_t quorum_size) {
  // A lost disk is served again only at a later revision.
  const auto is_unfenced = [&](DiskId disk_id) {
    const FleetDisk& disk = controller.fleet.get_disk(disk_id);
    return !disk.record.is_lost() && disk.session->revision < revision;
  };
  const std::vector<SharedPage> pages = select_pages(controller.get_map(), id, purged_pages);
  std::set<std::string_view> servers;
  for (const DiskId disk : list_members(controller.fleet, pages)) {
    if (is_unfenced(disk)) servers.insert(controller.fleet.get_disk(disk).record.server);
  }
  if (servers.empty()) return {};
  if (pages.empty() && servers.size() >= quorum_size) return {servers.begin(), servers.end()};
  const auto can_acknowledge = [&](const ExtentEntry& entry) {
    const bool has_unfenced_set = std::ranges::any_of(
        entry.get_copy_sets(),
        [&](const ReplicaSet& disks) { return std::ranges::all_of(disks, is_unfenced); });
    // Every later entry reaches its members with the generation, so it acknowledges no write.
    const bool can_serve_read = quorum_size == kMajority && servers.size() >= kMajority &&
                                std::ranges::count_if(entry.current, is_unfenced) >= int{kMajority};
    return has_unfenced_set || can_serve_read;
  };
  for (const SharedPage& page : pages) {
    if (std::ranges::any_of(page->decode_entries(), can_acknowledge))
      return {servers.begin(), servers.end()};
  }
  return {};
}

}  // namespace

std::vector<SharedPage> share_volume_pages(const MapState& state, VolumeId volume) {
  std::vector<SharedPage> pages;
  for (uint32_t index = 0; SharedPage page = state.share_page({volume, index});
       index += kEntriesPerPage) {
    pages.push_back(std::move(page));
  }
  return pages;
}

Task<void> wait_for_members(const ControllerState& controller, VolumeId volume, Revision revision,
                            TimePoint deadline, std::vector<SharedPage> purged_pages) {
  const Fleet& fleet = controller.fleet;
  for (const DiskId disk :
       list_members(fleet, select_pages(controller.get_map(), volume, purged_pages))) {
    if (fleet.get_disk(disk).session->revision >= revision) continue;
    co_await fleet.wait_for_view(disk, revision, deadline);
    if (get_now() >= deadline) break;
  }
}

Task<std::vector<std::string>> wait_for_fence(const ControllerState& controller, VolumeId volume,
                                              Revision revision,
                                              std::vector<SharedPage> purged_pages,
                                              size_t quorum_size) {
  // A server that lags behind could still store a write, although it is refused.
  const TimePoint deadline = get_now() + kFenceTimeout;
  co_await wait_for_members(controller, volume, revision, deadline, purged_pages);
  while (true) {
    std::vector<std::string> servers =
        list_unfenced_servers(controller, volume, revision, purged_pages, quorum_size);
    if (servers.empty() || get_now() >= deadline) co_return servers;
    co_await sleep_for(kHeartbeatInterval);
  }
}

Task<Result<void>> confirm_fence(const ControllerState& controller, VolumeId volume,
                                 Revision revision, size_t quorum_size) {
  if (list_unfenced_servers(controller, volume, revision, {}, quorum_size).empty()) co_return {};
  const std::vector<std::string> servers =
      co_await wait_for_fence(controller, volume, revision, {}, quorum_size);
  if (servers.empty()) co_return {};
  co_return make_error(ErrorCode::retry,
                       "these unreachable servers can acknowledge the writes of the previous "
                       "writer of volume={} until they are back or their disks have failed: {}",
                       volume, fmt::join(servers, ", "));
}

Task<Result<void>> confirm_eviction(const ControllerState& controller, VolumeId volume,
                                    std::string action, std::vector<SharedPage> purged_pages) {
  const std::vector<std::string> servers = co_await wait_for_fence(
      controller, volume, controller.get_map().get_revision(), std::move(purged_pages), kMajority);
  if (servers.empty()) co_return {};
  co_return make_error(ErrorCode::io_error,
                       "volume={} has been {}, but these unreachable servers can acknowledge the "
                       "writes or serve the reads of its open connections until they are back: {}",
                       volume, action, fmt::join(servers, ", "));
}

Task<Result<void>> confirm_seal(const ControllerState& controller, VolumeId volume) {
  const Revision revision = controller.get_map().get_revision();
  const std::vector<std::string> servers =
      co_await wait_for_fence(controller, volume, revision, {}, kMajority);
  if (!servers.empty()) {
    co_return make_error(ErrorCode::io_error,
                         "the snapshot of volume={} has been taken, but a `client` certificate can "
                         "change it through these unreachable servers until they are back: {}",
                         volume, fmt::join(servers, ", "));
  }
  const std::vector<SharedPage> pages = share_volume_pages(controller.get_map(), volume);
  const std::vector<DiskId> members = list_members(controller.fleet, pages);
  const auto is_lagging = [&](DiskId disk) {
    return controller.fleet.get_disk(disk).session->revision < revision;
  };
  const TimePoint deadline = get_now() + kLayerLeaseExpiryDelay;
  while (get_now() < deadline && std::ranges::any_of(members, is_lagging)) {
    co_await sleep_for(kHeartbeatInterval);
  }
  co_return {};
}

}  // namespace evac
