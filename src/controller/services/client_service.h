#pragma once

#include "controller/controller_state.h"
#include "controller/moves/replica_replacer.h"
#include "controller/services/lookup_service.h"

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
  Task<Result<ReplaceReplicaRequest::Response>> replace_replica(
      const ReplaceReplicaRequest& request, const RpcServer::Peer& peer);
  Task<Result<ReportLatencyRequest::Response>> report_latency(const ReportLatencyRequest& request);
  Task<Result<ListVolumesRequest::Response>> list_volumes(const ListVolumesRequest& request,
                                                          const RpcServer::Peer& peer);

  ControllerState& controller_;
  LookupService lookups_;
  /// Opening and attaching, which commit to etcd. The timeout is below the delay after which a
  /// client also asks another controller.
  AdmissionQueue volume_requests_{16, 80ms};
  ReplicaReplacer replacer_;
};

}  // namespace evac
