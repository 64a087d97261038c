#include "server/replica/replica_write.h"

#include "server/replica/block_promise.h"

namespace evac {

Result<void> check_intact(const Block& block) {
  if (is_intact(block)) return {};
  return make_error(ErrorCode::retry, "block of size={} does not match checksum={:#x}",
                    block.data.size(), block.checksum);
}

SpaceClass get_client_space_class(const RequestTarget& target) {
  // The members of `current` limit how much clients store. A new member must take whatever they
  // take, or a move would make overwrites fail.
  const bool is_limited = contains_disk(target.replica->entry.current, target.disk->id);
  return is_limited ? SpaceClass::client : SpaceClass::repair;
}

Task<Result<ReplicaStatus>> store_blocks(const RequestTarget& target, std::vector<Block> blocks,
                                         Generation generation, SpaceClass space_class,
                                         uint32_t trimmed_block_count) {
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
  BlockStore& store = *target.disk->store;
  Task<Result<void>> write =
      trimmed_block_count > 0
          ? store.trim_range(target.extent, blocks[0].index, trimmed_block_count, blocks[0].version,
                             IoPriority::client, space_class)
          : store.write_blocks(target.extent, blocks, IoPriority::client, space_class);
  const Result<void> result = co_await write;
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
