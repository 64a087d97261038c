#pragma once

#include "controller/admission.h"
#include "controller/fleet/fleet.h"
#include "controller/fleet/latency_monitor.h"
#include "controller/fleet/replica_caller.h"
#include "controller/map/entry_committer.h"
#include "controller/map/group_committer.h"
#include "controller/recovery/recovery_monitor.h"
#include "protocol/storage_messages.h"

#include "net/rpc/rpc_client.h"

namespace evac {

/// Returns a builder that commits nothing once `peer` has disconnected, because the peer has then
/// sent the request to another controller, and may have undone it since.
MapCache::Builder bind_to_peer(RpcServer::Peer peer, MapCache::Builder builder);

/// The components that the services of one controller share. Each owns its state.
struct ControllerState {
  ControllerState(Network& network, MapStore& store, Revision revision_base,
                  bool has_observed_rebuild, std::unique_ptr<ShardCaller> caller)
      : connections(network),
        cache(store, revision_base),
        fleet(cache),
        committer(cache),
        volume_committer(cache),
        replicas(cache, fleet, std::move(caller)),
        recovery(cache, fleet, has_observed_rebuild) {}

  /// Valid until the caller suspends.
  const MapState& get_map() const { return cache.get_state(); }

  /// Returns a retry hint while a lost or rolled-back map has not been reconciled with the disks.
  Result<void> check_reconciled() const;
  /// Returns ErrorCode::not_found if the extent does not exist or is unconfirmed.
  Result<ObservedEntry> observe_entry(ExtentId extent) const;
  /// MapCache::update of `bind_to_peer(peer, builder)`.
  Task<Result<Revision>> update_map(const RpcServer::Peer& peer, MapCache::Builder builder);
  /// Waits until the map includes every completed commit; otherwise returns a retry hint.
  Task<Result<void>> prepare_read();
  /// For monitoring only. Returns true after `prepare_read`, or, unless etcd answers promptly,
  /// false with a loaded map of any age.
  Task<Result<bool>> prepare_monitoring_read();

  RpcClientPool connections;
  MapCache cache;
  Fleet fleet;
  EntryCommitter committer;
  /// For the changes of sessions and owners.
  GroupCommitter volume_committer;
  ReplicaCaller replicas;
  RecoveryMonitor recovery;
  LatencyMonitor latency;
  /// See ControllerOptions.
  size_t record_page_bytes = 0;
  std::string name;
};

}  // namespace evac
