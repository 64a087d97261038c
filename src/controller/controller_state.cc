#include "controller/controller_state.h"

namespace evac {
namespace {

constexpr Duration kCatchUpTimeout = 500ms;

}  // namespace

MapCache::Builder bind_to_peer(RpcServer::Peer peer, MapCache::Builder builder) {
  return [peer = std::move(peer), builder = std::move(builder)](
             const MapState& state, Transaction& transaction) -> Result<void> {
    if (!peer->is_connected) return make_error(ErrorCode::unavailable, "the sender disconnected");
    return builder(state, transaction);
  };
}

Result<void> ControllerState::check_reconciled() const {
  EVAC_TRY(evac::check_reconciled(*get_map().get_cluster()));
  if (recovery.get_census().is_map_foreign) {
    return make_error(ErrorCode::retry, "the map was lost; run `evac map reconcile`");
  }
  if (!get_map().get_disks().empty() || fleet.is_warmed_up()) return {};
  return make_error(ErrorCode::retry,
                    "the map is empty, and the storage servers have not reported yet");
}

Result<ObservedEntry> ControllerState::observe_entry(ExtentId extent) const {
  EVAC_TRY(check_reconciled());
  const FoundEntry entry = get_map().find_entry(extent);
  if (entry == nullptr) return std::unexpected(make_missing_extent_error(extent));
  if (entry->is_unconfirmed) return std::unexpected(make_unconfirmed_extent_error(extent));
  return ObservedEntry{*entry, get_map().get_revision()};
}

Task<Result<Revision>> ControllerState::update_map(const RpcServer::Peer& peer,
                                                   MapCache::Builder builder) {
  return cache.update(bind_to_peer(peer, std::move(builder)));
}

Task<Result<void>> ControllerState::prepare_read() {
  const Result<void> result = co_await cache.catch_up();
  if (result) co_return {};
  co_return make_error(ErrorCode::retry, "etcd has not confirmed the controller's map: {}",
                       result.error().message);
}

Task<Result<bool>> ControllerState::prepare_monitoring_read() {
  if (co_await run_with_timeout(kCatchUpTimeout, prepare_read())) co_return true;
  if (!cache.is_loaded() && !cache.get_load_error().empty()) {
    co_return make_error(ErrorCode::retry, "cannot load the map: {}", cache.get_load_error());
  }
  EVAC_CO_TRY(co_await cache.wait_for_revision(Revision::none));
  co_return false;
}

}  // namespace evac
