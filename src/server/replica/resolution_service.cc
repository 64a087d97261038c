#include "server/replica/resolution_service.h"

#include "server/replica/block_promise.h"
#include "server/replica/block_settler.h"
#include "server/replica/name_check.h"
#include "server/replica/replica_write.h"
#include "server/replica/request_target.h"
#include "server/replica/write_rules.h"

namespace evac {

void ResolutionService::add_methods(RpcServer& server, DiskRequestRunner& disk_requests) {
  disk_requests.add_method(*this, &ResolutionService::repair_block);
  disk_requests.add_method(*this, &ResolutionService::accept_block);
  server.add_method(*this, &ResolutionService::settle_block);
  server.add_method(*this, &ResolutionService::prepare_block);
}

Task<Result<RepairBlockRequest::Response>> ResolutionService::repair_block(
    const RepairBlockRequest& request, const RpcServer::Peer& peer) {
  const RequestTarget target =
      EVAC_CO_TRY(co_await admit_request(shard_, request.header, peer.get()));
  if (target.is_stale()) co_return RepairBlockRequest::Response{target.make_status()};
  if (!target.replica->entry.has_member(request.source)) {
    co_return make_error(ErrorCode::invalid_argument, "source={} is no member of extent={}",
                         request.source, target.extent);
  }
  FetchBlocksRequest fetch{request.header, {request.index}, IoPriority::repair};
  fetch.header.disk = request.source;
  fetch.header.generation = Generation::none;
  fetch.header.volume_name = EVAC_CO_TRY(observe_volume_name(shard_.view, request.header, *peer));
  const auto fetched = EVAC_CO_TRY(co_await shard_.directory.call(std::move(fetch)));
  EVAC_CO_TRY(target.check_serving());
  if (target.is_stale()) co_return RepairBlockRequest::Response{target.make_status()};
  if (fetched.status.is_stale) co_return RepairBlockRequest::Response{fetched.status};
  if (fetched.blocks.empty() || fetched.blocks[0].version < request.version ||
      !is_intact(fetched.blocks[0])) {
    co_return make_error(ErrorCode::unavailable, "{} cannot supply version={}", request.source,
                         request.version);
  }
  const WriteBlockRequest write{request.header, fetched.blocks[0], true};
  EVAC_CO_TRY(WriteRules{shard_, *target.disk, *target.replica, write}.check_write_back());
  co_return co_await store_blocks(target, {&write, 1},
                                  request.is_optional ? SpaceClass::client : SpaceClass::repair);
}

Task<Result<SettleBlockRequest::Response>> ResolutionService::settle_block(
    const SettleBlockRequest& request, const RpcServer::Peer& peer) {
  const RequestTarget target =
      EVAC_CO_TRY(co_await admit_request(shard_, request.header, peer.get()));
  EVAC_CO_TRY(validate_index(shard_.view, request.index));
  if (request.goal >= SettlingGoal::local) {
    co_return make_error(ErrorCode::invalid_argument, "goal={} is no goal of a client",
                         std::to_underlying(request.goal));
  }
  if (target.is_stale()) co_return SettleBlockRequest::Response{target.make_status()};
  const auto volume_name = EVAC_CO_TRY(observe_volume_name(shard_.view, request.header, *peer));
  auto response = co_await settle_replica_block(shard_, target.disk->id, *target.replica,
                                                request.index, request.goal, {}, volume_name);
  EVAC_CO_TRY(target.revalidate());
  if (target.is_stale()) co_return SettleBlockRequest::Response{target.make_status()};
  if (response) response->status = target.make_status();
  co_return response;
}

Task<Result<PrepareBlockRequest::Response>> ResolutionService::prepare_block(
    const PrepareBlockRequest& request) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, request.header));
  EVAC_CO_TRY(validate_index(shard_.view, request.index));
  if (target.is_stale()) co_return PrepareBlockRequest::Response{target.make_status()};
  const Version promise = EVAC_CO_TRY(co_await promise_ballot(
      shard_.view, *target.disk, *target.replica, request.index, request.ballot));
  EVAC_CO_TRY(target.revalidate());
  ReplicaStatus status = target.make_status();
  status.is_verified = !target.is_stale() && target.replica->are_blocks_verified(request.index, 1);
  co_return PrepareBlockRequest::Response{
      std::move(status), target.disk->store->get_block_info(target.extent, request.index).version,
      promise,
      !target.is_stale() && !target.replica->is_verified && target.disk->store->is_salvaged()};
}

Task<Result<AcceptBlockRequest::Response>> ResolutionService::accept_block(
    const AcceptBlockRequest& request) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, request.header));
  EVAC_CO_TRY(validate_index(shard_.view, request.block.index));
  if (target.is_stale()) co_return AcceptBlockRequest::Response{target.make_status()};
  EVAC_CO_TRY(check_intact(request.block));
  const WriteBlockRequest write{request.header, request.block, true, {}, request.is_agreed};
  EVAC_CO_TRY(WriteRules{shard_, *target.disk, *target.replica, write}.check_write_back());
  co_return co_await store_blocks(target, {&write, 1},
                                  request.is_optional ? SpaceClass::client : SpaceClass::repair);
}

}  // namespace evac
