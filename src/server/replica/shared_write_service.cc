#include "server/replica/shared_write_service.h"

#include "server/replica/replica_write.h"
#include "server/replica/request_target.h"
#include "server/replica/write_rules.h"

namespace evac {
namespace {

Result<void> validate_reserved_version(const RequestTarget& target, Version version) {
  // The view lacks the record only of a volume whose entry was offered.
  const VolumeOwnership* volume = target.shard->view.find_ownership(target.extent.volume);
  if (volume != nullptr && !volume->is_shared) {
    return make_error(ErrorCode::invalid_argument, "volume={} is not shared", target.extent.volume);
  }
  if (version.get_kind() == VersionKind::reserved) return {};
  return make_error(ErrorCode::invalid_argument, "version={} is no reserved version", version);
}

Result<void> validate_shared_write(const RequestTarget& target, const SharedWriteRequest& request) {
  EVAC_TRY(validate_reserved_version(target, request.version));
  const bool is_trim = request.blocks.empty();
  EVAC_TRY(validate_blocks(target.shard->view, target.extent, request.first_index,
                           request.block_count, is_trim ? UINT32_MAX : kMaximumRangeBlocks));
  for (uint32_t index = request.first_index; const Block& block : request.blocks) {
    if (request.blocks.size() != request.block_count || block.index != index++ ||
        block.version != request.version || block.layer != Layer::base) {
      return make_error(ErrorCode::invalid_argument,
                        "the blocks do not match first_index={} block_count={} version={}",
                        request.first_index, request.block_count, request.version);
    }
    EVAC_TRY(check_intact(block));
  }
  return {};
}

Version find_highest_stored_version(const RequestTarget& target) {
  Version highest = get_write_fence(*target.disk, *target.replica);
  const RangeTable table =
      target.disk->store->get_range_table(target.extent, 0, kMaximumExtentBlocks);
  for (const BlockInfo& block : table.blocks) highest = std::max(highest, block.version);
  for (const ZeroRange& range : table.zero_ranges) highest = std::max(highest, range.version);
  return highest;
}

}  // namespace

void SharedWriteService::add_methods(DiskRequestRunner& disk_requests) {
  disk_requests.add_method(*this, &SharedWriteService::reserve_version);
  disk_requests.add_method(*this, &SharedWriteService::write_range);
}

Task<Result<ReserveVersionRequest::Response>> SharedWriteService::reserve_version(
    const ReserveVersionRequest& request, const RpcServer::Peer& peer) {
  const RequestTarget target =
      EVAC_CO_TRY(co_await admit_request(shard_, request.header, peer.get()));
  ReserveVersionRequest::Response response{target.make_status(), request.version};
  if (target.is_stale()) co_return response;
  EVAC_CO_TRY(validate_reserved_version(target, request.version));
  Replica& replica = *target.replica;
  VersionReservation& reservation = replica.version_reservation;
  if (reservation.get_epoch() != replica.entry.epoch) {
    reservation.start_epoch(replica.entry.epoch, target.observe_entry().revision,
                            find_highest_stored_version(target));
  }
  if (request.is_confirmation) {
    reservation.confirm_version(request.version, request.replaced_proposal);
  } else {
    const DiskList members = replica.entry.get_active_members();
    const auto position = std::ranges::find(members, target.disk->id) - members.begin();
    response.version = reservation.propose_version(request.version, position + 1);
  }
  response.generation = shard_.view.get_generation(target.extent.volume);
  response.is_index_filling = target.disk->store->get_usage().is_index_filling;
  co_return response;
}

Task<Result<SharedWriteRequest::Response>> SharedWriteService::write_range(
    const SharedWriteRequest& request, const RpcServer::Peer& peer) {
  using Response = SharedWriteRequest::Response;
  const RequestTarget target =
      EVAC_CO_TRY(co_await admit_request(shard_, request.header, peer.get()));
  if (target.is_stale()) co_return Response{target.make_status()};
  EVAC_CO_TRY(validate_shared_write(target, request));
  const auto is_fenced = [&] {
    return request.header.generation < shard_.view.get_generation(target.extent.volume);
  };
  if (is_fenced()) co_return Response{target.make_status(), SharedWriteResult::fenced};
  if (request.version <= get_write_fence(*target.disk, *target.replica)) {
    co_return Response{target.make_status(), SharedWriteResult::overtaken};
  }
  target.replica->version_reservation.record_write(request.version);
  const SpaceClass space_class = get_client_space_class(target);
  const ZeroRange range{request.first_index, request.first_index + request.block_count,
                        request.version};
  Task<Result<ReplicaStatus>> write =
      request.blocks.empty() ? store_trim(target, range, space_class)
                             : store_blocks(target, request.blocks, Generation::none, space_class);
  ReplicaStatus status = EVAC_CO_TRY(co_await write);
  if (status.is_stale) {
    co_return make_error(ErrorCode::retry, "the entry of extent={} has changed during the write",
                         target.extent);
  }
  co_return Response{std::move(status), is_fenced() ? SharedWriteResult::stored_after_fence
                                                    : SharedWriteResult::stored};
}

}  // namespace evac
