#include "server/replica/replica_write.h"

#include "map/quorum.h"
#include "server/replica/block_promise.h"

namespace evac {

Result<void> check_intact(const Block& block) {
  if (is_intact(block)) return {};
  return make_error(ErrorCode::retry, "block of size={} does not match checksum={:#x}",
                    block.data.size(), block.checksum);
}

SpaceClass get_client_space_class(const RequestTarget& target) {
  // The members of `current` limit how much clients store. A new member must take whatever they
  // take, or a move would make overwrites fail. So must the members that leave together, because a
  // write needs one of them until the cutover.
  const ExtentEntry& entry = target.replica->entry;
  const ReplicaSet& write_set = entry.get_write_set();
  const DiskId disk = target.disk->id;
  const bool is_limited =
      contains_disk(entry.current, disk) &&
      (contains_disk(write_set, disk) || share_majority(entry.current, write_set));
  return is_limited ? SpaceClass::client : SpaceClass::repair;
}

namespace {

/// Runs `write(store)`, which stores `blocks` or a range that starts with them.
template <typename Write>
Task<Result<ReplicaStatus>> run_admitted_write(const RequestTarget& target,
                                               const std::vector<Block>& blocks,
                                               Generation generation, Write write) {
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
  const Result<void> result = co_await write(*target.disk->store);
  target.disk->incarnation.record_change();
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

}  // namespace

Task<Result<ReplicaStatus>> store_blocks(const RequestTarget& target, std::vector<Block> blocks,
                                         Generation generation, SpaceClass space_class) {
  co_return co_await run_admitted_write(target, blocks, generation, [&](BlockStore& store) {
    return store.write_blocks(target.extent, blocks, IoPriority::client, space_class);
  });
}

Task<Result<ReplicaStatus>> store_trim(const RequestTarget& target, ZeroRange range,
                                       SpaceClass space_class) {
  const std::vector blocks{Block{range.first_index, range.version}};
  co_return co_await run_admitted_write(target, blocks, Generation::none, [&](BlockStore& store) {
    return store.trim_range(target.extent, range.first_index, range.end_index - range.first_index,
                            range.version, IoPriority::client, space_class);
  });
}

Task<Result<ReplicaStatus>> store_ballot(const RequestTarget& target, Block block,
                                         Version source_version) {
  const std::vector blocks{block};
  const auto write = [&](BlockStore& store) -> Task<Result<void>> {
    const BlockInfo stored = store.get_block_info(target.extent, block.index);
    if (stored.version == source_version && stored.state == BlockState::data &&
        !block.data.empty()) {
      const Result<void> result =
          co_await store.change_version(target.extent, block.index, source_version, block.version);
      // These two refusals have changed nothing, and an overwrite needs no further space.
      if (result || (result.error().code != ErrorCode::conflict &&
                     result.error().code != ErrorCode::no_space)) {
        co_return result;
      }
    }
    co_return co_await store.write_blocks(target.extent, blocks, IoPriority::client,
                                          SpaceClass::repair);
  };
  co_return co_await run_admitted_write(target, blocks, Generation::none, write);
}

}  // namespace evac
