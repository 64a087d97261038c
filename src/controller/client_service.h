#pragma once

#include "controller/controller_state.h"
#include "controller/replica_replacer.h"

namespace evac {

/// Serves the requests of clients.
class ClientService {
 public:
  ClientService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<OpenVolumeRequest::Response>> open_volume(const OpenVolumeRequest& request,
                                                        const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> attach_volume(const AttachVolumeRequest& request,
                                            const RpcServer::Peer& peer);
  Task<Result<LookupExtentsRequest::Response>> lookup_extents(const LookupExtentsRequest& request,
                                                              const RpcServer::Peer& peer);
  Task<Result<LookupDisksRequest::Response>> lookup_disks(const LookupDisksRequest& request);
  Task<Result<ReplaceReplicaRequest::Response>> replace_replica(
      const ReplaceReplicaRequest& request, const RpcServer::Peer& peer);
  Task<Result<ReportLatencyRequest::Response>> report_latency(const ReportLatencyRequest& request);
  Task<Result<ListVolumesRequest::Response>> list_volumes(const ListVolumesRequest& request,
                                                          const RpcServer::Peer& peer);

  Result<void> authorize_volume(const RpcPeer& peer, VolumeId id) const;
  Task<Result<void>> wait_for_map(Revision minimum_revision);
  Task<Result<Semaphore::Permit>> admit_lookup(size_t item_count);
  Result<LookupExtentsRequest::Response> collect_entries(ExtentId first, uint32_t count) const;
  std::vector<DiskLocation> locate_disks(const auto& disks) const;

  ControllerState& controller_;
  /// Its timeout is below the delay after which a client also asks another controller.
  AdmissionQueue large_lookups_{1, 80ms};
  /// Opening and attaching, which commit to etcd.
  AdmissionQueue volume_requests_{16, 80ms};
  ReplicaReplacer replacer_;
};

}  // namespace evac
