#include "controller/services/fence_service.h"

#include "controller/map/volume_update.h"

namespace evac {
namespace {

constexpr size_t kExtentsInParallel = 64;
/// How long a fence waits for the servers that it needs.
constexpr Duration kFenceTimeout = 5s;

/// The sender has then repeated the request at another controller, and may have undone it since.
Result<void> check_connected(const RpcPeer& peer) {
  if (peer.is_connected) return {};
  return make_error(ErrorCode::unavailable, "the sender disconnected");
}

}  // namespace

FenceService::FenceService(ControllerState& controller, const SessionTable& sessions,
                           RpcServer& server)
    : controller_(controller), sessions_(sessions) {
  server.add_method(*this, &FenceService::show_volume);
  server.add_method(*this, &FenceService::fence_volume);
  server.add_method(*this, &FenceService::unfence_volume);
}

Task<Result<ShowVolumeRequest::Response>> FenceService::show_volume(
    const ShowVolumeRequest& request) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  ShowVolumeRequest::Response response{
      EVAC_CO_TRY(find_ready_volume(controller_.get_map(), request.volume)),
      sessions_.list_connections(request.volume)};
  EVAC_CO_TRY(co_await run_concurrently(
      controller_.get_map().get_extent_count(request.volume), kExtentsInParallel,
      [&](size_t index) -> Task<Result<void>> {
        const ExtentId extent{request.volume, static_cast<uint32_t>(index)};
        const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(extent));
        Result<uint64_t> size = co_await controller_.replicas.query_stored_size(extent, observed);
        while (!size && size.error().code == ErrorCode::conflict) {
          EVAC_CO_TRY(co_await controller_.cache.catch_up());
          const ObservedEntry latest = EVAC_CO_TRY(controller_.observe_entry(extent));
          size = co_await controller_.replicas.query_stored_size(extent, latest);
          if (latest.entry.epoch == observed.entry.epoch) break;
        }
        response.used_bytes += size.value_or(0);
        response.unreachable_extent_count += size ? 0 : 1;
        co_return {};
      }));
  co_return response;
}

Task<Result<FenceVolumeRequest::Response>> FenceService::fence_volume(
    const FenceVolumeRequest& request, const RpcServer::Peer& peer) {
  const Revision revision = EVAC_CO_TRY(co_await update_volume(
      controller_.cache, request.volume,
      [&](VolumeRecord& volume, Transaction& transaction) -> Result<void> {
        EVAC_TRY(check_connected(*peer));
        if (!controller_.get_map().is_upgraded()) {
          return make_error(ErrorCode::conflict,
                            "volumes have no owners until every process has been upgraded");
        }
        const bool needs_eviction =
            volume.is_shared
                ? std::to_underlying(volume.generation) <= std::to_underlying(request.revision)
                : volume.has_owner() && volume.owner == request.owner;
        if (!needs_eviction) return {};
        transaction.changes.push_back(encode_event(
            "fenced", DiskId::none,
            fmt::format("{} fenced {} from volume '{}'", resolve_client_name(*peer),
                        volume.is_shared ? "all connections" : volume.owner, volume.name)));
        evict_owner(volume, controller_.get_map().get_revision());
        return {};
      }));

  // A server that lags behind could still store a write, although it is refused.
  const TimePoint deadline = get_now() + kFenceTimeout;
  const Fleet& fleet = controller_.fleet;
  for (size_t index = 0; index < fleet.get_disks().size() && get_now() < deadline; ++index) {
    co_await fleet.wait_for_view(fleet.get_disks()[index].record.id, revision, deadline);
  }
  while (true) {
    // A purged volume has no entries, although lagging servers can still serve it.
    EVAC_CO_TRY(find_ready_volume(controller_.get_map(), request.volume));
    std::vector<std::string> servers = list_unfenced_servers(request.volume, revision);
    if (servers.empty() || get_now() >= deadline) {
      co_return FenceVolumeRequest::Response{std::move(servers)};
    }
    co_await sleep_for(kHeartbeatInterval);
  }
}

std::vector<std::string> FenceService::list_unfenced_servers(VolumeId id, Revision revision) const {
  // A lost disk is served again only at a later revision.
  const auto is_unfenced = [&](DiskId disk_id) {
    const FleetDisk& disk = controller_.fleet.get_disk(disk_id);
    return !disk.record.is_lost() && disk.session->revision < revision;
  };
  std::set<std::string> servers;
  for (const FleetDisk& disk : controller_.fleet.get_disks()) {
    if (is_unfenced(disk.record.id)) servers.insert(disk.record.server);
  }
  const MapState& state = controller_.get_map();
  for (uint32_t index = 0; !servers.empty() && index < state.get_extent_count(id); ++index) {
    const ExtentEntry& entry = *state.find_entry({id, index});
    const bool has_unfenced_set = std::ranges::any_of(
        entry.get_copy_sets(),
        [&](const ReplicaSet& disks) { return std::ranges::all_of(disks, is_unfenced); });
    // A write also needs only a majority of `current` if a new write set is offered to its members.
    const bool can_form_set = servers.size() >= kReplicaCount &&
                              std::ranges::count_if(entry.current, is_unfenced) >= int{kMajority};
    if (has_unfenced_set || can_form_set) return {servers.begin(), servers.end()};
  }
  return {};
}

Task<Result<EmptyResponse>> FenceService::unfence_volume(const UnfenceVolumeRequest& request,
                                                         const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await update_volume(
      controller_.cache, request.volume,
      [&](VolumeRecord& volume, Transaction& transaction) -> Result<void> {
        EVAC_TRY(check_connected(*peer));
        if (std::erase(volume.fenced_owners, request.owner) == 0) return {};
        transaction.changes.push_back(
            encode_event("unfenced", DiskId::none,
                         fmt::format("{} unfenced {} on volume '{}'", resolve_client_name(*peer),
                                     request.owner, volume.name)));
        return {};
      }));
  co_return EmptyResponse{};
}

}  // namespace evac
