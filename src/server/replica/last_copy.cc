#include "server/replica/last_copy.h"

#include "base/log.h"

namespace evac {
namespace {

bool is_leaving(const HostedDisk& disk, const Replica& replica) {
  return !contains_disk(replica.entry.get_write_set(), disk.id);
}

}  // namespace

bool is_block_kept(const BlockStore& store, const Replica& replica, const BlockInfo& block) {
  const auto accepted = replica.accepted_losses.find({block.index, block.layer});
  return store.has_slot(replica.extent, block.index, block.layer) &&
         (accepted == replica.accepted_losses.end() || accepted->second != block.version);
}

void mask_kept_blocks(std::span<BlockInfo> table, const HostedDisk& disk, const Replica& replica) {
  if (!is_leaving(disk, replica)) return;
  for (BlockInfo& block : table) {
    if (block.state == BlockState::corrupt && is_block_kept(*disk.store, replica, block)) {
      block.state = BlockState::data;
    }
  }
}

size_t accept_block_losses(HostedDisk& disk) {
  size_t block_count = 0;
  for (const auto& [extent, replica] : disk.replicas) {
    std::vector<BlockInfo> blocks = replica->kept_blocks;
    // The extents of a draining disk do not all move at once.
    const bool will_leave = is_leaving(disk, *replica) || disk.instruction.is_flagged;
    if (will_leave && disk.store->get_summary(extent).has_corrupt_block()) {
      std::ranges::copy_if(
          disk.store->get_record_table(extent, 0, kMaximumExtentBlocks), std::back_inserter(blocks),
          [](const BlockInfo& block) { return block.state == BlockState::corrupt; });
    }
    if (blocks.empty()) continue;
    log_message(LogLevel::warning, "giving up blocks: disk={} extent={} block_count={}", disk.id,
                extent, blocks.size());
    for (const BlockInfo& block : blocks) {
      replica->accepted_losses[{block.index, block.layer}] = block.version;
    }
    block_count += blocks.size();
  }
  for (const auto& [extent, copy] : disk.former_copies) {
    if (copy->retained_indices.empty()) continue;
    log_message(LogLevel::warning, "giving up a former copy: disk={} extent={} block_count={}",
                disk.id, extent, copy->retained_indices.size());
    copy->accepted_indices.insert(copy->retained_indices.begin(), copy->retained_indices.end());
    block_count += copy->retained_indices.size();
  }
  return block_count;
}

}  // namespace evac
