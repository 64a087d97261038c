#include "server/replica/replica_service.h"

#include "disk/device/open_device.h"
#include "protocol/access.h"
#include "server/replica/request_target.h"
#include "server/replica/scrubber.h"

namespace evac {

ReplicaService::ReplicaService(ShardState& shard, RpcServer& server)
    : shard_(shard), disk_requests_(shard, server) {
  server.set_authorizer(check_method_access);
  server.set_cluster_source([this] { return shard_.view.get_cluster().id; });
  reads_.add_methods(server, disk_requests_);
  writes_.add_methods(disk_requests_);
  leases_.add_methods(disk_requests_);
  shared_writes_.add_methods(disk_requests_);
  resolutions_.add_methods(server, disk_requests_);
  offers_.add_methods(server);
  synchronizations_.add_methods(server, disk_requests_);
  disk_requests_.add_method(*this, &ReplicaService::check_extent);
  server.add_method(*this, &ReplicaService::list_extents);
  server.add_method(*this, &ReplicaService::inject_faults);
}

Task<Result<CheckExtentRequest::Response>> ReplicaService::check_extent(
    const CheckExtentRequest& request) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, request.header));
  std::vector<BlockInfo> corrupt_blocks;
  if (!target.is_stale()) {
    EVAC_CO_TRY(target.disk->monitor.check_admission());
    corrupt_blocks = co_await scrub_extent(shard_, *target.disk, request.header.extent);
    EVAC_CO_TRY(target.check_serving());
  }
  co_return CheckExtentRequest::Response{target.make_status(), std::move(corrupt_blocks)};
}

Task<Result<ListExtentsRequest::Response>> ReplicaService::list_extents(
    const ListExtentsRequest& request) {
  // A reconciliation asks before the disk is served.
  const std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(request.disk);
  if (disk == nullptr || disk->store->has_failed()) {
    co_return std::unexpected(find_serving_disk(shard_, request.disk).error());
  }
  co_return ListExtentsRequest::Response{disk->store->list_extents()};
}

Task<Result<EmptyResponse>> ReplicaService::inject_faults(const InjectFaultsRequest& request) {
  // A dead disk accepts the request too, and stays dead.
  if (const std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(request.disk)) {
    EVAC_CO_TRY(disk->store->get_device().inject_faults(request.faults));
    shard_.view.get_report_signal().notify_all();
    co_await yield_round();
    co_return EmptyResponse{};
  }
  if (Device* device = find_simulated_device(request.path)) {
    EVAC_CO_TRY(device->inject_faults(request.faults));
    co_return EmptyResponse{};
  }
  co_return std::unexpected(find_serving_disk(shard_, request.disk).error());
}

}  // namespace evac
