#include "controller/controller_state.h"

#include "map/volume_layout.h"

namespace evac {
namespace {

constexpr Duration kCatchUpTimeout = 500ms;
constexpr Duration kPushBacklogThreshold = 20ms;
constexpr Duration kBatchInterval = 100ms;

}  // namespace

TimePoint ControllerState::get_batch_time(DiskId disk) const {
  const Duration phase(mix_bits(fleet.get_disk(disk).server_number) % kBatchInterval.count());
  const TimePoint now = get_now();
  return now + kBatchInterval - (now.time_since_epoch() + phase) % kBatchInterval;
}

Result<void> ControllerState::check_reconciled() const {
  EVAC_TRY(evac::check_reconciled(*get_map().get_cluster()));
  if (!recovery.get_census().is_map_foreign) return {};
  return make_error(ErrorCode::retry, "the map was lost; run `evac map reconcile`");
}

Result<ObservedEntry> ControllerState::observe_entry(ExtentId extent) const {
  EVAC_TRY(check_reconciled());
  const ExtentEntry* entry = get_map().find_entry(extent);
  if (entry == nullptr) return std::unexpected(make_missing_extent_error(extent));
  if (entry->is_unconfirmed) return std::unexpected(make_unconfirmed_extent_error(extent));
  return ObservedEntry{*entry, get_map().get_revision()};
}

Task<Result<uint64_t>> ControllerState::query_extent_size(ExtentId extent,
                                                          const ObservedEntry& observed) {
  const VolumeRecord* volume = get_map().find_volume(extent.volume);
  const uint32_t reserved_count =
      volume == nullptr ? 0
                        : VolumeLayout(*get_map().get_cluster(), *volume)
                              .count_extent_blocks(extent.index, volume->reserved_bytes);
  const uint64_t stored_size = EVAC_CO_TRY(co_await query_stored_size(extent, observed));
  co_return std::max(stored_size, uint64_t{reserved_count} * kBlockSize);
}

Task<Result<uint64_t>> ControllerState::query_stored_size(ExtentId extent,
                                                          const ObservedEntry& observed) {
  ReplicaSet members = observed.entry.current;
  std::ranges::sort(members, {}, [&](DiskId id) {
    const FleetDisk& disk = fleet.get_disk(id);
    return std::tuple(!fleet.is_writable(disk), disk.record.is_flagged(), id);
  });
  Error last_error;
  for (const DiskId disk : members) {
    auto response = co_await call_replica(disk, extent, observed, GetTableRequest{});
    if (response) co_return uint64_t{response->summary.data_block_count} * kBlockSize;
    last_error = std::move(response).error();
  }
  co_return std::unexpected(last_error);
}

Task<Result<Revision>> ControllerState::update_map(const RpcServer::Peer& peer,
                                                   MapCache::Builder builder) {
  co_return co_await cache.update(
      [&](const MapState& state, Transaction& transaction) -> Result<void> {
        if (!peer->is_connected) {
          return make_error(ErrorCode::unavailable, "the sender disconnected");
        }
        return builder(state, transaction);
      });
}

Task<void> ControllerState::wait_for_map_push(DiskId disk, Revision revision) const {
  if (map_pushes.get_backlog() < kPushBacklogThreshold) co_return;
  co_await fleet.wait_for_view(disk, revision, get_now() + 2 * kHeartbeatInterval);
}

Task<Result<void>> ControllerState::prepare_read() {
  if (co_await run_with_timeout(kCatchUpTimeout, cache.catch_up())) co_return {};
  if (!cache.is_loaded() && !cache.get_load_error().empty()) {
    co_return make_error(ErrorCode::retry, "cannot load the map: {}", cache.get_load_error());
  }
  co_return co_await cache.wait_for_revision(Revision::none);
}

}  // namespace evac
