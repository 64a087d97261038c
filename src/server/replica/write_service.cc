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
  EVAC_CO_TRY(validate_blocks(shard_.view, 0, request.blocks.size(), kMaximumRangeBlocks));
  std::vector<WriteBlockRequest> writes;
  writes.reserve(request.blocks.size());
  for (const Block& block : request.blocks) {
    if (!writes.empty() && block.index != writes.back().block.index + 1) {
      co_return make_error(ErrorCode::invalid_argument, "block index={} does not follow index={}",
                           block.index, writes.back().block.index);
    }
    writes.push_back({request.header, block, false, request.shared_generation});
  }
  co_return co_await write_blocks(writes, *peer);
}

Task<Result<WriteBlockRequest::Response>> WriteService::write_blocks(
    std::span<const WriteBlockRequest> writes, const RpcPeer& peer) {
  const RequestTarget target = EVAC_CO_TRY(co_await admit_request(shard_, writes[0].header, &peer));
  EVAC_CO_TRY(
      validate_blocks(shard_.view, writes[0].block.index, writes.size(), kMaximumRangeBlocks));
  for (const WriteBlockRequest& request : writes) {
    if (!is_untrusted_writer(peer) || target.is_stale()) break;
    EVAC_CO_TRY(co_await check_writer(shard_.view, peer, request));
  }
  if (target.is_stale()) co_return WriteBlockRequest::Response{target.make_status()};
  for (const WriteBlockRequest& request : writes) {
    const WriteRules rules{shard_, *target.disk, *target.replica, request};
    EVAC_CO_TRY(rules.check_admission());
    EVAC_CO_TRY(check_intact(request.block));
    if (request.is_write_back) EVAC_CO_TRY(rules.check_write_back());
  }
  // The members of `current` limit how much clients store. A new member must take whatever they
  // take, or a move would make overwrites fail.
  const bool is_write_back = writes[0].is_write_back;
  const bool is_limited = contains_disk(target.replica->entry.current, target.disk->id);
  auto response =
      co_await store_blocks(target, writes, is_limited ? SpaceClass::client : SpaceClass::repair);
  // The blocks are stored, so this is no refusal. The writer's next attempt gets one.
  if (!response && response.error().code == ErrorCode::fenced) {
    response.error().code = ErrorCode::conflict;
  }
  if (response || response.error().code != ErrorCode::no_space) co_return response;
  // This code makes the reader ask all members, after which it can return a lower version.
  if (is_write_back && is_limited) response.error().code = ErrorCode::fenced;
  co_return response;
}

}  // namespace evac
