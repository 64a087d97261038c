#include "server/replica/replica_write.h"

#include "server/replica/block_promise.h"
#include "server/replica/write_rules.h"

namespace evac {

Result<void> check_intact(const Block& block) {
  if (is_intact(block)) return {};
  return make_error(ErrorCode::retry, "block of size={} does not match checksum={:#x}",
                    block.data.size(), block.checksum);
}

Task<Result<WriteBlockRequest::Response>> store_blocks(const RequestTarget& target,
                                                       std::span<const WriteBlockRequest> writes,
                                                       SpaceClass space_class) {
  EVAC_CHECK(!target.is_stale() && !writes.empty());
  const WriteBlockRequest& request = writes.front();
  EVAC_CO_TRY(target.disk->monitor.check_admission());
  Replica& replica = *target.replica;
  Replica::AdmittedWrite admitted;
  admitted.stall_count = target.disk->monitor.get_stall_count();
  admitted.sequence = ++target.shard->write_sequence;
  if (!request.is_write_back) admitted.generation = request.header.generation;
  replica.admitted_writes.push_back(admitted);
  const ScopeExit complete([&] { replica.write_completed.notify_all(); });
  ++target.disk->client_request_count;
  std::vector<Block> blocks;
  blocks.reserve(writes.size());
  for (const WriteBlockRequest& write : writes) blocks.push_back(write.block);
  const Result<void> result = co_await target.disk->store->write_blocks(
      request.header.extent, std::move(blocks), IoPriority::client, space_class);
  if (!result) {
    for (const WriteBlockRequest& write : writes)
      target.disk->record_failed_write(replica, admitted.generation, write.block);
  }

  // A write that completes after a later fence counts, because tables wait for it.
  const bool is_dropped = replica.entry.epoch == Epoch::none;
  if (is_dropped || (!result && target.is_stale())) {
    co_return WriteBlockRequest::Response{target.make_status()};
  }
  EVAC_CO_TRY(target.check_serving());
  EVAC_CO_TRY(result);
  for (const WriteBlockRequest& write : writes) {
    erase_fulfilled_promise(replica, write.block);
    EVAC_CO_TRY(WriteRules{*target.shard, *target.disk, replica, write}.check_completion());
  }
  co_return WriteBlockRequest::Response{target.make_current_status()};
}

}  // namespace evac
