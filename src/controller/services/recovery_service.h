#pragma once

#include "controller/controller_state.h"
#include "protocol/recovery_messages.h"

namespace evac {

struct MapPlan;

/// Backs up, restores and reconciles the map; see docs/operations/map-recovery.md.
class RecoveryService {
 public:
  RecoveryService(ControllerState& controller, RpcServer& server);

 private:
  /// Why a rebuild waits. It is repeated until a disk arrives or `expiry_time` has passed, because
  /// reading all inventories takes seconds.
  struct Refusal {
    Error error;
    TimePoint arrival_time;
    TimePoint expiry_time;
  };

  Task<Result<MapBackup>> back_up_map(const BackupMapRequest& request);
  Task<Result<EmptyResponse>> restore_map(const RestoreMapRequest& request,
                                          const RpcServer::Peer& peer);
  Task<Result<ReconcileMapRequest::Response>> reconcile_map(const ReconcileMapRequest& request,
                                                            const RpcServer::Peer& peer);

  /// Turns an unused or recovering map into a recovering one of another cluster.
  Task<Result<void>> adopt_cluster(ForeignDisk identity);
  Task<Result<void>> commit_cluster(ClusterRecord cluster);
  /// Succeeds only by restarting the controller, so the answer goes to a repeated request.
  Task<Result<void>> rebuild_map(bool allows_incomplete, const RpcServer::Peer& peer);
  Result<void> check_missing_disks(const MapPlan& plan, size_t salvaged_disk_count,
                                   TimePoint arrival_time);
  Task<Result<void>> complete_map(const std::vector<VolumeId>& accepted_ids);

  ControllerState& controller_;
  Semaphore reconciliation_{1};
  std::optional<Refusal> refusal_;
  /// A recovering map keeps an adopted id until `next_adoption_time_`. The interval doubles with
  /// each adoption, because disks that are still opening do not count in the census.
  Duration adoption_interval_{};
  TimePoint next_adoption_time_;
  /// A census since the latest adoption has favoured another id, so no rebuild starts before
  /// `next_adoption_time_` either.
  bool is_adoption_deferred_ = false;
};

}  // namespace evac
