#include "server/replica/metadata_service.h"

#include "base/log.h"
#include "server/replica/last_copy.h"
#include "server/replica/scrubber.h"

namespace evac {

MetadataService::MetadataService(ShardState& shard, RpcServer& server)
    : shard_(shard), disk_requests_(shard, server) {
  disk_requests_.add_method(*this, &MetadataService::check_metadata);
  disk_requests_.add_method(*this, &MetadataService::accept_salvage);
  disk_requests_.add_method(*this, &MetadataService::accept_block_loss);
}

Result<std::shared_ptr<HostedDisk>> MetadataService::find_disk(DiskId id) const {
  std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(id);
  if (disk == nullptr || !disk->is_serving()) {
    return make_error(ErrorCode::unavailable, "{} is not served at this address", id);
  }
  EVAC_TRY(disk->monitor.check_admission());
  return disk;
}

Task<Result<CheckMetadataRequest::Response>> MetadataService::check_metadata(
    const CheckMetadataRequest& request) {
  const std::shared_ptr<HostedDisk> disk = EVAC_CO_TRY(find_disk(request.header.disk));
  const uint32_t damaged_count = EVAC_CO_TRY(co_await scrub_metadata(*disk->store));
  co_return CheckMetadataRequest::Response{damaged_count};
}

Task<Result<EmptyResponse>> MetadataService::accept_salvage(const AcceptSalvageRequest& request) {
  const std::shared_ptr<HostedDisk> disk = EVAC_CO_TRY(find_disk(request.header.disk));
  if (!disk->store->has_unconfirmed_blocks()) {
    co_return make_error(ErrorCode::conflict, "{} has no unconfirmed salvaged blocks",
                         request.header.disk);
  }
  const LogStatistics log = disk->store->get_log_statistics();
  if (log.has_late_ring) {
    co_return make_error(ErrorCode::conflict,
                         "{} is about to replay a write log whose device has appeared; repeat the "
                         "command afterwards",
                         disk->id);
  }
  if (!log.missing_hosts.empty() && !request.is_forced) {
    co_return make_error(
        ErrorCode::conflict,
        "{} has not replayed its write log, whose device is missing; `evac status` names it. "
        "Return the device. If it is destroyed, pass --force, which gives up the writes of the "
        "last seconds before the crash, also acknowledged ones, where no other copy has them",
        disk->id);
  }
  log_message(LogLevel::warning, "accepting salvaged blocks as current: disk={}",
              request.header.disk);
  disk->store->confirm_blocks();
  EVAC_CO_TRY(co_await disk->store->get_records().commit_records());
  co_return EmptyResponse{};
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
