#include "controller/services/fence_wait.h"

#include <fmt/ranges.h>

#include <set>

#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

/// How long a fence waits for the servers that it needs.
constexpr Duration kFenceTimeout = 5s;

/// Returns the servers that have not reported `revision`, if they suffice to serve a request.
std::vector<std::string> list_unfenced_servers(const ControllerState& controller, VolumeId id,
                                               Revision revision, std::vector<SharedPage> pages,
                                               size_t quorum_size) {
  // A lost disk is served again only at a later revision.
  const auto is_unfenced = [&](DiskId disk_id) {
    const FleetDisk& disk = controller.fleet.get_disk(disk_id);
    return !disk.record.is_lost() && disk.session->revision < revision;
  };
  std::set<std::string> servers;
  for (const FleetDisk& disk : controller.fleet.get_disks()) {
    if (is_unfenced(disk.record.id)) servers.insert(disk.record.server);
  }
  if (servers.empty()) return {};
  const MapState& state = controller.get_map();
  // A purge erases the entries, although lagging servers can still serve them.
  const VolumeRecord* volume = state.find_volume(id);
  if (volume != nullptr && volume->state != VolumeState::deleting) {
    pages = share_volume_pages(state, id);
  } else if (pages.empty() && servers.size() >= quorum_size) {
    return {servers.begin(), servers.end()};
  }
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

Task<std::vector<std::string>> wait_for_fence(const ControllerState& controller, VolumeId volume,
                                              Revision revision,
                                              std::vector<SharedPage> purged_pages,
                                              size_t quorum_size) {
  // A server that lags behind could still store a write, although it is refused.
  const TimePoint deadline = get_now() + kFenceTimeout;
  const Fleet& fleet = controller.fleet;
  for (size_t index = 0; index < fleet.get_disks().size() && get_now() < deadline; ++index) {
    co_await fleet.wait_for_view(fleet.get_disks()[index].record.id, revision, deadline);
  }
  while (true) {
    std::vector<std::string> servers =
        list_unfenced_servers(controller, volume, revision, purged_pages, quorum_size);
    if (servers.empty() || get_now() >= deadline) co_return servers;
    co_await sleep_for(kHeartbeatInterval);
  }
}

Task<Result<void>> confirm_fence(const ControllerState& controller, VolumeId volume,
                                 Revision revision) {
  if (list_unfenced_servers(controller, volume, revision, {}, kReplicaCount).empty()) co_return {};
  const std::vector<std::string> servers = co_await wait_for_fence(controller, volume, revision);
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

}  // namespace evac
