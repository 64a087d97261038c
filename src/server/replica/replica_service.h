#pragma once

#include "server/replica/lease_service.h"
#include "server/replica/offer_service.h"
#include "server/replica/read_service.h"
#include "server/replica/resolution_service.h"
#include "server/replica/shared_write_service.h"
#include "server/replica/synchronization_service.h"
#include "server/replica/write_service.h"

namespace evac {

/// Serves the requests to a shard's replicas; see "Replicas" in docs/design/protocol.md. It handles
/// those of operators itself.
class ReplicaService {
 public:
  ReplicaService(ShardState& shard, RpcServer& server);

 private:
  Task<Result<CheckExtentRequest::Response>> check_extent(const CheckExtentRequest& request);
  Task<Result<ListExtentsRequest::Response>> list_extents(const ListExtentsRequest& request);
  Task<Result<EmptyResponse>> inject_faults(const InjectFaultsRequest& request);

  ShardState& shard_;
  ReadService reads_{shard_};
  WriteService writes_{shard_};
  LeaseService leases_{shard_};
  SharedWriteService shared_writes_{shard_};
  ResolutionService resolutions_{shard_};
  OfferService offers_{shard_};
  SynchronizationService synchronizations_{shard_};
  DiskRequestRunner disk_requests_;
};

}  // namespace evac
