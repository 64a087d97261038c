#pragma once

#include "controller/controller_state.h"
#include "map/volume_id.h"
#include "protocol/admin_messages.h"
#include "protocol/space_messages.h"

namespace evac {

/// Creates, grows and reserves volumes. Each takes several transactions; the volume record names
/// the operation in progress, so any controller can complete it.
class VolumeService {
 public:
  VolumeService(ControllerState& controller, RpcServer& server, VolumeIdSource id_source);

  /// Abandons the creations that a controller left unfinished, and erases released names.
  Task<void> collect_garbage();

 private:
  Task<Result<VolumeRecord>> create_volume(const CreateVolumeRequest& request,
                                           const RpcServer::Peer& peer);
  Task<Result<VolumeRecord>> grow_volume(const GrowVolumeRequest& request,
                                         const RpcServer::Peer& peer);
  Task<Result<VolumeRecord>> reserve_volume(const ReserveVolumeRequest& request,
                                            const RpcServer::Peer& peer);

  Task<Result<VolumeRecord>> extend_volume(VolumeId id,
                                           const std::optional<VolumeReference>& reference,
                                           uint64_t size_bytes, bool is_reserved,
                                           const RpcServer::Peer& peer);
  Task<Result<void>> create_entries(VolumeRecord volume, uint64_t size_bytes, bool is_reserved,
                                    const RpcServer::Peer& peer);

  ControllerState& controller_;
  VolumeIdSource id_source_;
  /// Creations take ids from one counter, so all but one of the concurrent commits would conflict.
  Semaphore id_allocation_{1};
};

}  // namespace evac
