#pragma once

#include "controller/controller_state.h"
#include "controller/moves/stripe_spread.h"
#include "map/volume_id.h"
#include "protocol/admin_messages.h"
#include "protocol/space_messages.h"

namespace evac {

/// Creates, grows, reserves and configures volumes. Each takes several transactions; the volume
/// record names the operation in progress, so any controller can complete it.
class VolumeService {
 public:
  VolumeService(ControllerState& controller, RpcServer& server, VolumeIdSource id_source);

  /// Abandons the creations and growths that a controller left unfinished, and erases released
  /// names.
  Task<void> collect_garbage();

 private:
  Task<Result<VolumeRecord>> create_volume(const CreateVolumeRequest& request,
                                           const RpcServer::Peer& peer);
  Task<Result<VolumeRecord>> grow_volume(const GrowVolumeRequest& request,
                                         const RpcServer::Peer& peer);
  Task<Result<VolumeRecord>> reserve_volume(const ReserveVolumeRequest& request,
                                            const RpcServer::Peer& peer);
  Task<Result<VolumeRecord>> configure_volume(const ConfigureVolumeRequest& request,
                                              const RpcServer::Peer& peer);

  /// Adds the record of the requested volume, unless it exists, and returns its id. Returns
  /// VolumeId::none if it abandons another creation instead.
  Result<VolumeId> add_creation(const CreateVolumeRequest& request, const RpcPeer& peer,
                                const MapState& state, Transaction& transaction) const;
  Task<Result<VolumeRecord>> extend_volume(VolumeId id,
                                           const std::optional<VolumeReference>& reference,
                                           uint64_t size_bytes, bool is_reserved,
                                           const RpcServer::Peer& peer);
  Task<Result<void>> create_entries(VolumeRecord volume, uint64_t size_bytes, bool is_reserved,
                                    const RpcServer::Peer& peer);

  ControllerState& controller_;
  VolumeIdSource id_source_;
  /// It takes a scan of all disks, so the creations at one revision, or within a short time, share
  /// it.
  std::map<DiskClass, std::shared_ptr<const WritableCapacity>> capacities_;
  TimePoint capacity_expiry_time_ = TimePoint::min();
  Revision capacity_revision_ = Revision::none;
  /// Adds volume records. All of them take their ids from one counter.
  GroupCommitter creations_{controller_.cache, kVolumeCounterKey};
  /// Adds entries and publishes sizes, which the counter's conflicts must not repeat.
  GroupCommitter extensions_{controller_.cache};
};

}  // namespace evac
