#include "controller/services/fence_service.h"

#include "controller/map/volume_update.h"
#include "controller/services/fence_wait.h"
#include "controller/services/record_wait.h"
#include "controller/services/volume_usage_service.h"

namespace evac {
namespace {

constexpr size_t kExtentsInParallel = 64;
/// Above this count, one request for each shard costs less than one for each extent.
constexpr uint32_t kMaximumQueriedExtents = 8192;
constexpr Duration kWriterCheckInterval = 50ms;

/// The sender has then repeated the request at another controller, and may have undone it since.
Result<void> check_connected(const RpcPeer& peer) {
  if (peer.is_connected) return {};
  return make_error(ErrorCode::unavailable, "the sender disconnected");
}

/// Succeeds if a fence of `owner`, which is empty for a volume without one, has nothing to change.
Result<void> check_owner_fenced(const VolumeRecord& volume, const std::string& owner) {
  if (volume.owner == owner || std::ranges::count(volume.fences.owners, owner) > 0) return {};
  return make_error(ErrorCode::conflict,
                    "nothing was fenced: the owner of volume '{}' has changed from '{}' to '{}'",
                    volume.name, owner, volume.owner);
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
    const ShowVolumeRequest& request, const RpcServer::Peer& peer) {
  set_task_priority(TaskPriority::low);
  EVAC_CO_TRY(co_await controller_.prepare_read());
  EVAC_CO_TRY(check_connected(*peer));
  ShowVolumeRequest::Response response{
      EVAC_CO_TRY(find_ready_volume(controller_.get_map(), request.volume)),
      sessions_.list_connections(request.volume)};
  // The stored size of an extent does not tell the heads from the retained versions.
  if (response.volume.layers.head != Layer::base ||
      controller_.get_map().get_extent_count(request.volume) > kMaximumQueriedExtents) {
    const VolumeTally tally = co_await measure_volume(controller_, request.volume);
    const VolumeUsage usage =
        convert_to_usage(tally, controller_.get_map().get_extent_count(request.volume));
    response.used_bytes = usage.used_bytes;
    response.unreachable_extent_count = usage.unreachable_extent_count;
    response.snapshot_bytes = usage.snapshot_bytes;
    co_return response;
  }
  EVAC_CO_TRY(co_await run_concurrently(
      controller_.get_map().get_extent_count(request.volume), kExtentsInParallel,
      [&](size_t index) -> Task<Result<void>> {
        EVAC_CO_TRY(check_connected(*peer));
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
      controller_.volume_committer, request.volume,
      [&](VolumeRecord& volume, Transaction& transaction) -> Result<void> {
        EVAC_TRY(check_connected(*peer));
        EVAC_TRY(check_reference(volume, request.reference));
        const bool has_same_writer =
            std::to_underlying(volume.sessions.last_claim) <= std::to_underlying(request.revision);
        // An owner that has released the volume since could take it again.
        if (has_same_writer && !volume.is_shared && !volume.has_owner())
          volume.owner = request.owner;
        // Without an owner, a guest that has not written yet can still have an eligible token.
        const bool needs_eviction =
            volume.has_owner() ? volume.owner == request.owner : has_same_writer;
        if (!needs_eviction) return check_owner_fenced(volume, request.owner);
        transaction.changes.push_back(encode_event(
            "fenced", DiskId::none,
            fmt::format("{} fenced {} from volume '{}'", resolve_client_name(*peer),
                        volume.has_owner() ? volume.owner : "all connections", volume.name)));
        apply_ownership_event(volume, EvictEvent{}, controller_.get_map().get_revision());
        return {};
      }));

  std::vector<std::string> servers = co_await wait_for_fence(controller_, request.volume, revision);
  if (servers.empty()) {
    co_await wait_for_writers(request.volume);
    EVAC_CO_TRY(co_await confirm_stored_change(controller_, request.volume));
  }
  // A purged volume has no entries, although lagging servers can still serve it.
  EVAC_CO_TRY(find_ready_volume(controller_.get_map(), request.volume));
  co_return FenceVolumeRequest::Response{std::move(servers), true};
}

Task<void> FenceService::wait_for_writers(VolumeId id) const {
  for (const TimePoint deadline = get_now() + kReportLifetime; get_now() < deadline;) {
    const VolumeRecord* volume = controller_.get_map().find_volume(id);
    if (volume == nullptr || !sessions_.has_fenced_writer(*volume)) break;
    co_await sleep_for(kWriterCheckInterval);
  }
}

Task<Result<EmptyResponse>> FenceService::unfence_volume(const UnfenceVolumeRequest& request,
                                                         const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await update_volume(
      controller_.volume_committer, request.volume,
      [&](VolumeRecord& volume, Transaction& transaction) -> Result<void> {
        EVAC_TRY(check_connected(*peer));
        EVAC_TRY(check_reference(volume, request.reference));
        if (std::erase(volume.fences.owners, request.owner) == 0) return {};
        volume.fences.removal_revision =
            Revision{std::to_underlying(controller_.get_map().get_revision()) + 1};
        transaction.changes.push_back(
            encode_event("unfenced", DiskId::none,
                         fmt::format("{} unfenced {} on volume '{}'", resolve_client_name(*peer),
                                     request.owner, volume.name)));
        return {};
      }));
  EVAC_CO_TRY(co_await confirm_stored_change(controller_, request.volume));
  co_return EmptyResponse{};
}

}  // namespace evac
