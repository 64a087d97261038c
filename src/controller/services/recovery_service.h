#pragma once

#include "controller/controller_state.h"
#include "protocol/recovery_messages.h"

namespace evac {

/// Backs up, restores and reconciles the map; see docs/map-recovery.md.
class RecoveryService {
 public:
  RecoveryService(ControllerState& controller, RpcServer& server);

 private:
  struct Inventory {
    /// For each extent that has blocks, the disks that hold some.
    std::map<ExtentId, DiskList> holders;
    /// The disks whose extents `holders` covers.
    std::set<DiskId> listed_disks;
    DiskList failed_disks;
  };

  Task<Result<MapBackup>> back_up_map(const BackupMapRequest& request);
  Task<Result<EmptyResponse>> restore_map(const RestoreMapRequest& request,
                                          const RpcServer::Peer& peer);
  Task<Result<ReconcileMapRequest::Response>> reconcile_map(const ReconcileMapRequest& request,
                                                            const RpcServer::Peer& peer);
  Task<Result<ReconcileMapRequest::Response>> force_reconcile_map(
      const ForceReconcileMapRequest& request, const RpcServer::Peer& peer);

  Task<Result<ReconcileMapRequest::Response>> run_reconciliation(bool accepts_data_loss,
                                                                 const RpcServer::Peer& peer);
  Task<Result<Inventory>> collect_inventory();
  Result<void> check_inventory_complete(const Inventory& inventory) const;
  Task<Result<void>> reconcile_volumes(const Inventory& inventory, const RpcServer::Peer& peer);
  Task<Result<void>> rebuild_entries(VolumeId volume, const Inventory& inventory,
                                     const RpcServer::Peer& peer);

  ControllerState& controller_;
};

}  // namespace evac
