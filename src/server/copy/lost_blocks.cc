#include "server/copy/lost_blocks.h"

#include "base/log.h"
#include "server/replica/last_copy.h"

namespace evac {
namespace {

/// Concurrent writes of lost blocks share a journal commit.
constexpr size_t kLostBlocksInParallel = 256;

DiskId find_retaining_disk(const MissingBlock& block, DiskId local_disk) {
  // The order of the sources varies, and only an unchanged error is logged once.
  const MissingBlock::Source source = std::ranges::min(block.sources, {}, [](const auto& other) {
    return std::pair(other.block.state != BlockState::data, other.disk);
  });
  return source.block.state == BlockState::data ? source.disk : local_disk;
}

/// Returns the record of the floor of `block`, which its last source has.
BlockInfo describe_lost_block(const MissingBlock& block) {
  return {block.address.index, block.floor, BlockState::corrupt, block.sources.back().block.layer};
}

/// True if storing `block` as lost would erase the bytes of `local`.
bool replaces_slot(const SynchronizationContext& context, const MissingBlock& block,
                   const BlockInfo& local) {
  return context.disk.store->has_slot(context.replica.extent, local.index, local.layer) &&
         !context.get_layers().needs_record(local.layer, describe_lost_block(block).layer);
}

/// True if the replica stores the version of `block` without data although a source may still
/// supply it. The copied blocks then outlive the sources.
bool needs_lost_block(const SynchronizationContext& context, const MissingBlock& block,
                      const BlockInfo& local) {
  return context.is_new_member() && local.version < block.floor &&
         !replaces_slot(context, block, local);
}

}  // namespace

Result<void> check_missing_blocks(const SynchronizationContext& context,
                                  const std::vector<MissingBlock>& blocks, bool is_exhaustive) {
  // A cutover could free the last intact copy on a member that has not responded.
  const bool needs_data = !is_exhaustive && context.observed.entry.is_moving();
  for (const MissingBlock& block : blocks) {
    const BlockInfo local = context.get_local_block(block.address);
    if (block.is_acceptable(local) && !(needs_data && local.state == BlockState::corrupt)) continue;
    const bool is_in_snapshot = block.address.limit < context.get_layers().head;
    return make_error(ErrorCode::corrupt,
                      "no readable copy of extent={} block_index={} at version={}; overwrite the "
                      "block{}, or give it up with `evac disk accept-loss {}`",
                      context.replica.extent, block.address.index, block.floor,
                      is_in_snapshot ? " and delete the snapshots that `evac fsck` names" : "",
                      find_retaining_disk(block, context.disk.id));
  }
  return {};
}

Task<Result<void>> store_lost_blocks(const SynchronizationContext& context,
                                     const std::vector<MissingBlock>& blocks,
                                     SpaceClass space_class) {
  HostedDisk& disk = context.disk;
  Replica& replica = context.replica;
  replica.kept_blocks.clear();
  std::vector<const MissingBlock*> lost_blocks;
  for (const MissingBlock& block : blocks) {
    const BlockInfo local = context.get_local_block(block.address);
    if (!block.is_lost(local)) {
      if (needs_lost_block(context, block, local)) lost_blocks.push_back(&block);
      continue;
    }
    // Unless this replica was rolled back, it has the latest acknowledged version.
    if (replaces_slot(context, block, local) && is_block_kept(*disk.store, replica, local)) {
      replica.kept_blocks.push_back(local);
      continue;
    }
    log_message(LogLevel::error, "no intact copy: disk={} extent={} block_index={} version={}",
                disk.id, replica.extent, block.address.index, block.floor);
    lost_blocks.push_back(&block);
  }
  const auto store_block = [&](size_t position) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await disk.store->write_lost_version(
        replica.extent, describe_lost_block(*lost_blocks[position]), space_class));
    disk.degraded.notify_all();
    co_return {};
  };
  co_return co_await run_concurrently(lost_blocks.size(), kLostBlocksInParallel, store_block);
}

}  // namespace evac
