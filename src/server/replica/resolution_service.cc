#include "server/replica/resolution_service.h"

#include "server/replica/block_promise.h"
#include "server/replica/block_resolver.h"
#include "server/replica/extent_resolver.h"
#include "server/replica/name_check.h"
#include "server/replica/replica_write.h"
#include "server/replica/request_target.h"

namespace evac {

void ResolutionService::add_methods(RpcServer& server, DiskRequestRunner& disk_requests) {
  disk_requests.add_method(*this, &ResolutionService::repair_block);
  disk_requests.add_method(*this, &ResolutionService::accept_block);
  server.add_method(*this, &ResolutionService::resolve_block);
  server.add_method(*this, &ResolutionService::resolve_extent);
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
  fetch.header.limit = kHeadLimit;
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
  const Block& block = fetched.blocks[0];
  EVAC_CO_TRY(check_write_back(shard_.view, *target.disk, *target.replica, block));
  co_return RepairBlockRequest::Response{EVAC_CO_TRY(
      co_await store_blocks(target, std::vector(1, block), Generation::none,
                            request.is_optional ? SpaceClass::client : SpaceClass::repair))};
}

Task<Result<ResolveBlockRequest::Response>> ResolutionService::resolve_block(
    const ResolveBlockRequest& request, const RpcServer::Peer& peer) {
  const RequestTarget target =
      EVAC_CO_TRY(co_await admit_request(shard_, request.header, peer.get()));
  EVAC_CO_TRY(validate_index(shard_.view, target.extent, request.index));
  if (target.is_stale()) co_return ResolveBlockRequest::Response{target.make_status()};
  const auto volume_name = EVAC_CO_TRY(observe_volume_name(shard_.view, request.header, *peer));
  auto response = co_await resolve_replica_block(target, request, volume_name);
  EVAC_CO_TRY(target.revalidate());
  if (target.is_stale()) co_return ResolveBlockRequest::Response{target.make_status()};
  if (response) response->status = target.make_status();
  co_return response;
}

Task<Result<ResolveExtentRequest::Response>> ResolutionService::resolve_extent(
    const ResolveExtentRequest& request, const RpcServer::Peer& peer) {
  const RequestTarget target =
      EVAC_CO_TRY(co_await admit_request(shard_, request.header, peer.get()));
  if (!target.is_stale()) {
    const Result<void> result = co_await resolve_replica_extent(target);
    if (!target.is_stale()) EVAC_CO_TRY(result);
  }
  co_return ResolveExtentRequest::Response{target.make_status()};
}

Task<Result<PrepareBlockRequest::Response>> ResolutionService::prepare_block(
    const PrepareBlockRequest& request) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, request.header));
  EVAC_CO_TRY(validate_index(shard_.view, target.extent, request.index));
  if (target.is_stale()) co_return PrepareBlockRequest::Response{target.make_status()};
  const Version promise = EVAC_CO_TRY(co_await promise_ballot(
      shard_.view, *target.disk, *target.replica, request.index, request.ballot));
  EVAC_CO_TRY(target.revalidate());
  PrepareBlockRequest::Response response{target.make_status()};
  if (target.is_stale()) co_return response;
  const BlockStore& store = *target.disk->store;
  response.status.is_verified = target.replica->get_trust().are_blocks_verified(request.index, 1);
  response.version = store.get_block_info(target.extent, request.index).version;
  response.promise = promise;
  response.ballot_state =
      get_ballot_state(shard_.view, *target.disk, *target.replica, request.index, response.version);
  response.is_salvaged =
      !target.replica->get_trust().is_verified() && store.is_salvaged_or_outdated();
  response.is_index_filling = store.get_trim_pressure() == TrimPressure::index_space;
  co_return response;
}

Task<Result<AcceptBlockRequest::Response>> ResolutionService::accept_block(
    const AcceptBlockRequest& request) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, request.header));
  EVAC_CO_TRY(validate_index(shard_.view, target.extent, request.block.index));
  if (target.is_stale()) co_return AcceptBlockRequest::Response{target.make_status()};
  EVAC_CO_TRY(check_intact(request.block));
  const Block& block = request.block;
  if (!request.is_restoration ||
      target.disk->store->get_version_info(target.extent, block.index, block.layer).version !=
          block.version) {
    EVAC_CO_TRY(check_write_back(shard_.view, *target.disk, *target.replica, block));
  }
  Task<Result<ReplicaStatus>> write =
      is_ballot(block.version) && !request.is_restoration
          ? store_ballot(target, block, request.source_version)
          : store_blocks(target, std::vector(1, block), Generation::none, SpaceClass::repair);
  const ReplicaStatus status = EVAC_CO_TRY(co_await write);
  const Version stored = target.disk->store->get_block_info(target.extent, block.index).version;
  // The higher version can follow another ballot, which has discarded these contents.
  if (!status.is_stale && is_ballot(block.version) && stored > block.version) {
    co_return make_error(ErrorCode::fenced, "ballot={} is below the stored version={}",
                         block.version, stored);
  }
  co_return AcceptBlockRequest::Response{status};
}

}  // namespace evac
