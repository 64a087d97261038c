#pragma once

#include "controller/admission.h"
#include "controller/fleet/fleet.h"
#include "controller/fleet/latency_monitor.h"
#include "controller/fleet/shard_caller.h"
#include "controller/map/entry_committer.h"
#include "controller/recovery/recovery_monitor.h"
#include "protocol/storage_messages.h"

#include "net/rpc/rpc_client.h"

namespace evac {

/// What the parts of one controller share.
struct ControllerState {
  ControllerState(Network& network, MapStore& store, Revision revision_base,
                  std::unique_ptr<ShardCaller> caller)
      : connections(network),
        shard_caller(std::move(caller)),
        cache(store, revision_base),
        fleet(cache),
        committer(cache) {}

  /// Valid until the caller suspends.
  const MapState& get_map() const { return cache.get_state(); }

  bool is_busy_with_moves() const { return running_move_count >= 2048; }
  /// Returns the next time at which a busy leader sends to the server of `disk`. The requests that
  /// wait for it share one system call, and so do most of their answers.
  TimePoint get_batch_time(DiskId disk) const;

  /// Sends a request to one replica of `observed`. A refusal as stale is ErrorCode::conflict.
  template <typename Request>
  Task<Result<typename Request::Response>> call_replica(DiskId disk, ExtentId extent,
                                                        const ObservedEntry& observed,
                                                        Request request) {
    request.header = {disk, extent, observed.entry.epoch, observed.revision};
    Frame frame = EVAC_CO_TRY(co_await shard_caller->exchange_frames(
        fleet.get_disk(disk).record.address, std::to_underlying(Request::kMethod),
        encode_message(request), is_busy_with_moves() ? get_batch_time(disk) : TimePoint::min()));
    auto response =
        EVAC_CO_TRY(decode_value<typename Request::Response>(frame.body, std::move(frame.payload)));
    if (!response.status.is_stale) co_return response;
    co_return make_error(ErrorCode::conflict, "extent={} has changed", extent);
  }

  /// Returns a retry hint while a lost or rolled-back map has not been reconciled with the disks.
  Result<void> check_reconciled() const;
  /// Returns ErrorCode::not_found if the extent does not exist or is unconfirmed.
  Result<ObservedEntry> observe_entry(ExtentId extent) const;
  /// Returns the space that a new member needs: the data of a member of `current`, or the extent's
  /// reservation.
  Task<Result<uint64_t>> query_extent_size(ExtentId extent, const ObservedEntry& observed);
  /// Asks a member of `current` how much data the extent holds.
  Task<Result<uint64_t>> query_stored_size(ExtentId extent, const ObservedEntry& observed);
  /// MapCache::update on behalf of `peer`. Nothing is committed once the peer has disconnected,
  /// because it has then sent the request to another controller, and may have undone it since.
  Task<Result<Revision>> update_map(const RpcServer::Peer& peer, MapCache::Builder builder);
  /// While pushes of the map are backlogged, waits briefly until the shard of `disk` has reached
  /// `revision`. A request that came earlier would make it poll all controllers at once.
  Task<void> wait_for_map_push(DiskId disk, Revision revision) const;
  /// Waits for every completed commit if etcd answers promptly, and otherwise for a loaded map.
  Task<Result<void>> prepare_read();

  RpcClientPool connections;
  /// For the requests of moves.
  std::unique_ptr<ShardCaller> shard_caller;
  MapCache cache;
  Fleet fleet;
  EntryCommitter committer;
  RecoveryMonitor recovery{cache};
  LatencyMonitor latency;
  /// Limits the heartbeats that are answered before their interval ends because the map changed.
  /// Under a stream of commits, each answer then carries the changes of many.
  RateLimiter map_pushes{500us, 256};
  /// The ExtentMove objects of this controller; 0 unless it is the leader.
  size_t running_move_count = 0;
};

}  // namespace evac
