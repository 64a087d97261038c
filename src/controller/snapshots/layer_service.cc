#include "controller/snapshots/layer_service.h"

#include "controller/map/volume_update.h"
#include "controller/snapshots/snapshot_update.h"
#include "map/ownership.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"
#include "protocol/access.h"
#include "protocol/session_concealment.h"

namespace evac {

LayerService::LayerService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &LayerService::watch_layers);
  server.add_method(*this, &LayerService::report_layer);
  controller.cache.add_listener([this](const MapState::Changes& changes) {
    if (changes.is_complete) pending_volumes_.clear();
    for (const VolumeId id : changes.volumes) observe_volume(id);
  });
}

void LayerService::observe_volume(VolumeId id) {
  const VolumeRecord* volume = controller_.get_map().find_volume(id);
  pending_volumes_.erase(id);
  if (volume == nullptr || !volume->sessions.writer || !has_pending_boundary(*volume)) return;
  const Uuid instance = pending_volumes_[id] = volume->sessions.writer->instance;
  for (auto [poll, end] = polls_.equal_range(instance); poll != end; ++poll) {
    poll->second->notify_all();
  }
}

LayerUpdate LayerService::collect_update(const WatchLayersRequest& request,
                                         const RpcPeer& peer) const {
  const MapState& state = controller_.get_map();
  LayerUpdate update{.revision = state.get_revision()};
  for (const auto& [id, instance] : pending_volumes_) {
    if (instance != request.instance) continue;
    const VolumeRecord& volume = *state.find_volume(id);
    if (state.make_condition(make_volume_key(id)).revision > request.revision &&
        check_volume_access(peer.identity, volume.name)) {
      update.volumes.push_back(conceal_sessions(omit_snapshot_details(volume), peer.identity));
    }
  }
  return update;
}

Task<Result<LayerUpdate>> LayerService::watch_layers(const WatchLayersRequest& request,
                                                     const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(Revision::none));
  EVAC_CO_TRY(controller_.check_reconciled());
  if (collect_update(request, *peer).volumes.empty()) {
    Signal changed;
    const auto poll = polls_.emplace(request.instance, &changed);
    const ScopeExit end_poll([&] { polls_.erase(poll); });
    co_await changed.wait_for(WatchLayersRequest::kTimeout);
    EVAC_CO_TRY(controller_.check_reconciled());
  }
  co_return collect_update(request, *peer);
}

Task<Result<LayerUpdate>> LayerService::report_layer(const ReportLayerRequest& request,
                                                     const RpcServer::Peer& peer) {
  if (request.progress > WriterProgress::expired) {
    co_return make_error(ErrorCode::invalid_argument, "unknown progress={}",
                         std::to_underlying(request.progress));
  }
  EVAC_CO_TRY(co_await controller_.volume_committer.update(
      [&](const MapState& state, Transaction& transaction) -> Result<void> {
        const VolumeRecord volume = EVAC_TRY(find_ready_volume(state, request.volume));
        EVAC_TRY(check_volume_access(peer->identity, volume.name));
        if (!volume.snapshots.creation || !has_activation(volume, request.activation_id)) return {};
        std::vector<VolumeRecord> members = find_creation_members(state, volume);
        for (VolumeRecord& member : members) {
          if (member.id != volume.id) continue;
          record_writer_progress(member, request.generation, request.layer, request.progress);
        }
        add_creation_step(transaction, state, members);
        return {};
      }));
  const MapState& state = controller_.get_map();
  const VolumeRecord volume = EVAC_CO_TRY(find_ready_volume(state, request.volume));
  co_return LayerUpdate{{conceal_sessions(omit_snapshot_details(volume), peer->identity)},
                        state.get_revision()};
}

}  // namespace evac
