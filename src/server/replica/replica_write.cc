#include "server/replica/replica_write.h"

#include "server/replica/block_promise.h"

namespace evac {

Result<void> check_intact(const Block& block) {
  if (is_intact(block)) return {};
  return make_error(ErrorCode::retry, "block of size={} does not match checksum={:#x}",
                    block.data.size(), block.checksum);
}

Task<Result<ReplicaStatus>> store_blocks(const RequestTarget& target, std::vector<Block> blocks,
                                         Generation generation, SpaceClass space_class) {
  EVAC_CHECK(!target.is_stale() && !blocks.empty());
  EVAC_CO_TRY(target.disk->monitor.check_admission());
  Replica& replica = *target.replica;
  Replica::AdmittedWrite admitted;
  admitted.stall_count = target.disk->monitor.get_stall_count();
  admitted.sequence = ++target.shard->write_sequence;
  admitted.generation = generation;
  replica.admitted_writes.push_back(admitted);
  const ScopeExit complete([&] { replica.write_completed.notify_all(); });
  ++target.disk->client_request_count;
  const Result<void> result = co_await target.disk->store->write_blocks(
      target.extent, blocks, IoPriority::client, space_class);
  if (!result) {
    for (const Block& block : blocks) target.disk->record_failed_write(replica, generation, block);
  }

  // A write that completes after a later fence counts, because tables wait for it.
  const bool is_dropped = replica.entry.epoch == Epoch::none;
  if (is_dropped || (!result && target.is_stale())) co_return target.make_status();
  EVAC_CO_TRY(target.check_serving());
  EVAC_CO_TRY(result);
  for (const Block& block : blocks) erase_fulfilled_promise(replica, block);
  co_return target.make_current_status();
}

}  // namespace evac
