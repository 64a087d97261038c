#include "server/copy/read_back.h"

#include "protocol/table_set.h"
#include "runtime/shielded_task.h"

namespace evac {
namespace {

/// Returns the intact ones of `indices`, and holds `lease` as long as their data.
Task<std::vector<uint32_t>> find_intact_blocks(BlockStore& store, ExtentId extent,
                                               std::vector<uint32_t> indices, IoPriority priority,
                                               [[maybe_unused]] BufferBudget::Lease lease) {
  const std::vector<Block> blocks =
      co_await store.read_blocks(extent, std::move(indices), priority);
  std::vector<uint32_t> intact_indices;
  std::ranges::transform(blocks, std::back_inserter(intact_indices), &Block::index);
  co_return intact_indices;
}

}  // namespace

Task<void> mark_freed_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                             const ObservedEntry& observed) {
  const ExtentEntry& entry = observed.entry;
  if (entry.next != entry.current || replica.cancellation_epoch == entry.epoch) co_return;
  DiskList targets;
  std::ranges::copy_if(entry.get_members(), std::back_inserter(targets),
                       [&](DiskId member) { return !contains_disk(entry.current, member); });
  const uint32_t block_count = shard.view.get_cluster().extent_blocks;
  TableSet tables;
  ReplicaRound round(shard.directory, replica.extent, observed);
  tables.request_tables(round, targets, {.block_count = block_count});
  co_await round.wait_for_responses();
  const bool has_silent_target = tables.get_tables().size() < targets.size();
  const std::vector<uint32_t> freed_indices = tables.get_written_indices();
  for (const BlockInfo& block : disk.store->get_table(replica.extent, 0, block_count)) {
    if (block.state == BlockState::data &&
        (has_silent_target || std::ranges::binary_search(freed_indices, block.index))) {
      replica.unread_blocks[block.index] = true;
    }
  }
  replica.cancellation_epoch = entry.epoch;
}

Task<Result<uint32_t>> read_back_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                                        const BlockCopier& copier, IoPriority priority) {
  std::vector<bool>& unread_blocks = replica.unread_blocks;
  if (std::ranges::none_of(unread_blocks, std::identity())) co_return 0;
  BlockStore& store = *disk.store;
  // This is first, so that `unread_blocks` stays set if it fails or is cancelled.
  EVAC_CO_TRY(co_await store.read_back_journal(priority));
  std::vector<uint32_t> indices;
  for (const BlockInfo& block : store.get_table(replica.extent, 0, unread_blocks.size())) {
    if (block.state != BlockState::zero && unread_blocks[block.index])
      indices.push_back(block.index);
  }
  uint32_t corrupt_count = 0;
  for (std::span<const uint32_t> remaining(indices); !remaining.empty();) {
    BufferBudget::Lease lease = co_await shard.copy_target.get_buffers(disk.id).acquire_lease(
        priority, std::min(remaining.size(), BufferBudget::kBatchBlocks));
    EVAC_CO_TRY(copier.check_continuation());
    const std::span batch = remaining.first(BufferBudget::get_block_count(lease));
    remaining = remaining.subspan(batch.size());
    // A bad sector stalls the disk, which can change the epoch and so cancel this job. The read
    // must still mark the block, or every later job would stall the disk again.
    const std::vector<uint32_t> intact_indices = co_await run_shielded(
        disk.maintenance, find_intact_blocks(store, replica.extent, {batch.begin(), batch.end()},
                                             priority, std::move(lease)));
    for (const uint32_t index : intact_indices) unread_blocks[index] = false;
    if (!intact_indices.empty()) disk.last_copy_time = get_now();
    for (const uint32_t index : batch) {
      if (!unread_blocks[index]) continue;
      if (store.get_block_info(replica.extent, index).state == BlockState::corrupt) {
        ++corrupt_count;
      } else if (!co_await store.read_block(replica.extent, index, priority)) {
        // The second read excludes a corrupt block that a client has replaced since.
        co_return make_error(ErrorCode::io_error, "{} cannot read back extent={} block_index={}",
                             disk.id, replica.extent, index);
      }
      unread_blocks[index] = false;
    }
  }
  if (corrupt_count > 0) disk.degraded.notify_all();
  co_return corrupt_count;
}

}  // namespace evac
