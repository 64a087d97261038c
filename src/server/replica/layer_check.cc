#include "server/replica/layer_check.h"

#include "map/map_keys.h"
#include "map/quorum.h"
#include "protocol/layer_lease.h"
#include "server/replica/member_records.h"
#include "server/replica/write_rules.h"

namespace evac {
namespace {

constexpr Duration kLayerQueryTimeout = 1s;

/// Any controller can be the one that seals a layer, and the others can lag behind it.
bool has_controller_lease(const ShardState& shard) {
  return std::ranges::all_of(shard.view_confirmation_times,
                             [](TimePoint time) { return get_now() < time + kLayerLeaseLifetime; });
}

Task<Result<void>> renew_peer_lease(const RequestTarget& target) {
  const TimePoint send_time = get_now();
  const ExtentEntry entry = target.replica->entry;
  Replica::LayerLease& lease = target.replica->layer_lease;
  Quorum quorum(entry);
  quorum.record_answer({.disk = target.disk->id, .is_verified = true});
  const auto add_record = [&](DiskId member, const GetTableRequest::Response& response) {
    const Result<VolumeRecord> volume = decode_record<VolumeRecord>(response.volume_record);
    // The record of a former member no longer follows the map.
    if (!volume || !response.status.newer_entry->has_member(member)) return false;
    lease.head = std::max(lease.head, volume->layers.head);
    for (const Boundary& boundary : volume->layers.boundaries) {
      if (boundary.state == SnapshotState::pending) continue;
      lease.sealed_limit = std::max(lease.sealed_limit, std::optional(boundary.limit));
    }
    quorum.record_answer({.disk = member, .is_verified = true});
    return quorum.has_read_quorum();
  };
  if (co_await query_member_records(*target.shard, target.extent, entry, target.disk->id,
                                    add_record)) {
    lease.expiry_time = send_time + kLayerLeaseLifetime;
  }
  co_return {};
}

}  // namespace

Task<Result<void>> check_open_layer(const RequestTarget& target, Layer layer) {
  ShardView& view = target.shard->view;
  const VolumeId volume = target.extent.volume;
  Replica::LayerLease& lease = target.replica->layer_lease;
  const auto is_covered = [&] {
    const bool has_lease = has_controller_lease(*target.shard) || get_now() < lease.expiry_time;
    return has_lease && layer <= std::max(view.get_layers(volume).head, lease.head);
  };
  if (!is_covered() && has_controller_lease(*target.shard)) {
    co_await view.wait_for_layer(volume, layer);
  }
  if (!is_covered()) {
    // Concurrent writes share one query.
    const uint64_t query_count = lease.query_count;
    const Semaphore::Permit permit = co_await lease.query_lock.acquire();
    if (lease.query_count == query_count && !target.is_stale()) {
      std::ignore = co_await run_with_timeout(kLayerQueryTimeout, renew_peer_lease(target));
      ++lease.query_count;
    }
  }
  if (lease.sealed_limit >= layer) co_return make_sealed_layer_error(volume, layer);
  // The writer can know a new layer before every member does.
  if (!is_covered() && get_now() < lease.expiry_time) co_await view.wait_for_layer(volume, layer);
  if (is_covered() || target.is_stale()) co_return {};
  co_return make_error(ErrorCode::unavailable,
                       "neither map revision={} nor the other members confirm layer={} of "
                       "volume={}",
                       view.get_revision(), layer, volume);
}

}  // namespace evac
