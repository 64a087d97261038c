#include "server/replica/write_service.h"

#include "server/replica/replica_write.h"
#include "server/replica/request_target.h"
#include "server/replica/write_rules.h"
#include "server/replica/writer_check.h"

namespace evac {

void WriteService::add_methods(DiskRequestRunner& disk_requests) {
  disk_requests.add_method(*this, &WriteService::write_block);
  disk_requests.add_method(*this, &WriteService::write_range);
}

Task<Result<WriteBlockRequest::Response>> WriteService::write_block(
    const WriteBlockRequest& request, const RpcServer::Peer& peer) {
  return write_blocks({&request, 1}, *peer);
}

Task<Result<WriteRangeRequest::Response>> WriteService::write_range(
    const WriteRangeRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(validate_blocks(shard_.view, request.header.extent, 0, request.blocks.size(),
                              kMaximumRangeBlocks));
  std::vector<WriteBlockRequest> writes;
  writes.reserve(request.blocks.size());
  for (const Block& block : request.blocks) {
    if (!writes.empty() && block.index != writes.back().block.index + 1) {
      co_return make_error(ErrorCode::invalid_argument, "block index={} does not follow index={}",
                           block.index, writes.back().block.index);
    }
    writes.push_back({request.header, block});
  }
  co_return co_await write_blocks(writes, *peer);
}

Task<Result<WriteBlockRequest::Response>> WriteService::write_blocks(
    std::span<const WriteBlockRequest> writes, const RpcPeer& peer) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, writes[0].header, &peer));
  EVAC_CO_TRY(validate_blocks(shard_.view, target.extent, writes[0].block.index, writes.size(),
                              kMaximumRangeBlocks));
  for (const WriteBlockRequest& request : writes) {
    if (!is_untrusted_writer(peer) || target.is_stale()) break;
    EVAC_CO_TRY(co_await check_writer(target, peer, request));
  }
  if (target.is_stale()) co_return WriteBlockRequest::Response{target.make_status()};
  std::vector<Block> blocks;
  blocks.reserve(writes.size());
  for (const WriteBlockRequest& request : writes) {
    EVAC_CO_TRY(WriteRules{shard_, *target.disk, *target.replica, request}.check_admission());
    EVAC_CO_TRY(check_intact(request.block));
    blocks.push_back(request.block);
  }
  WriteBlockRequest::Response response{EVAC_CO_TRY(co_await store_blocks(
      target, std::move(blocks), writes[0].header.generation, get_client_space_class(target)))};
  response.is_fenced = std::ranges::any_of(writes, [&](const WriteBlockRequest& request) {
    return !WriteRules{shard_, *target.disk, *target.replica, request}.check_generation();
  });
  co_return response;
}

}  // namespace evac
