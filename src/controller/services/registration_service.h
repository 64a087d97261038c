#pragma once

#include "controller/controller_state.h"
#include "controller/services/drive_claims.h"
#include "protocol/disk_messages.h"
#include "runtime/semaphore.h"

namespace evac {

/// Records in the map which shard serves which disk.
class RegistrationService {
 public:
  RegistrationService(ControllerState& controller, RpcServer& server);

 private:
  Task<Result<GetClusterRequest::Response>> get_cluster(const GetClusterRequest& request);
  Task<Result<CheckIdentityRequest::Response>> verify_identity(const CheckIdentityRequest& request);
  Task<Result<RegisterDisksRequest::Response>> register_disks(const RegisterDisksRequest& request,
                                                              const RpcServer::Peer& peer);

  ControllerState& controller_;
  DriveClaims drive_claims_;
  /// Concurrent registrations of new disks would all choose the same ids and conflict.
  Semaphore id_allocation_{1};
  /// The timeouts are below the delay after which a request is also sent to another controller.
  AdmissionQueue additions_{4, 80ms};
  AdmissionQueue restarts_{32, 80ms};
  /// Registrations of known disks share commits, each of which wakes every shard.
  GroupCommitter restart_committer_{controller_.cache, kSequenceKey};
};

}  // namespace evac
