#include "server/replica/metadata_service.h"

#include "protocol/access.h"
#include "server/replica/last_copy.h"
#include "server/replica/salvage_acceptance.h"
#include "server/replica/scrubber.h"

namespace evac {
namespace {

std::unexpected<Error> make_absence_error(DiskId id) {
  return make_error(ErrorCode::unavailable, "{} is not served at this address", id);
}

}  // namespace

MetadataService::MetadataService(ShardState& shard, RpcServer& server)
    : shard_(shard), disk_requests_(shard, server) {
  disk_requests_.add_method(*this, &MetadataService::check_metadata);
  disk_requests_.add_method(*this, &MetadataService::accept_salvage);
  disk_requests_.add_method(*this, &MetadataService::accept_block_loss);
  server.add_method(*this, &MetadataService::get_log_state);
}

Result<std::shared_ptr<HostedDisk>> MetadataService::find_disk(DiskId id) const {
  std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(id);
  if (disk == nullptr || !disk->is_serving()) return make_absence_error(id);
  EVAC_TRY(disk->monitor.check_admission());
  return disk;
}

Task<Result<CheckMetadataRequest::Response>> MetadataService::check_metadata(
    const CheckMetadataRequest& request) {
  const std::shared_ptr<HostedDisk> disk = EVAC_CO_TRY(find_disk(request.header.disk));
  const uint32_t damaged_count = EVAC_CO_TRY(co_await scrub_metadata(*disk->store));
  co_return CheckMetadataRequest::Response{damaged_count};
}

Task<Result<EmptyResponse>> MetadataService::accept_salvage(const AcceptSalvageRequest& request,
                                                            const RpcServer::Peer& peer) {
  const std::shared_ptr<HostedDisk> disk = EVAC_CO_TRY(find_disk(request.header.disk));
  EVAC_CO_TRY(co_await accept_salvaged_blocks(shard_, *disk,
                                              {request.is_forced, may_give_up_locked_data(*peer)}));
  co_return EmptyResponse{};
}

Task<Result<GetLogStateRequest::Response>> MetadataService::get_log_state(
    const GetLogStateRequest& request) {
  // A stalled disk answers too.
  const std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(request.header.disk);
  if (disk == nullptr) co_return make_absence_error(request.header.disk);
  co_return GetLogStateRequest::Response{!disk->store->get_log_statistics().missing_hosts.empty()};
}

Task<Result<EmptyResponse>> MetadataService::accept_block_loss(
    const AcceptBlockLossRequest& request) {
  const std::shared_ptr<HostedDisk> disk = EVAC_CO_TRY(find_disk(request.header.disk));
  if (accept_block_losses(*disk) == 0) {
    co_return make_error(ErrorCode::conflict,
                         "{} has no block that delays a move or a verification", disk->id);
  }
  co_return EmptyResponse{};
}

}  // namespace evac
