#include "server/copy/disputed_blocks.h"

#include "server/replica/block_settler.h"

namespace evac {
namespace {

constexpr size_t kBallotsInParallel = 16;

}  // namespace

BlockInfo DisputedBlocks::get_local_block(uint32_t index) const {
  return disk_.store->get_block_info(replica_.extent, index);
}

size_t DisputedBlocks::count_current_answers() const {
  return std::ranges::count_if(replica_.entry.current,
                               [&](DiskId disk) { return tables_.get_tables().contains(disk); });
}

bool DisputedBlocks::admit_block(const Block& block) {
  const ShardView& view = shard_.view;
  if (!is_fenced_version(block.version, view.get_generation(replica_.extent.volume)) ||
      block.version <= get_local_block(block.index).version) {
    return true;
  }
  if (tables_.get_quorum(replica_.entry, block.index)
          .permits_fenced_copy(disk_.id, block.version)) {
    if (!contains_disk(replica_.entry.current, disk_.id) || count_current_answers() > 1)
      return true;
    // One failed member can return with this version, and the other with a ballot that discards it.
    if (disk_.mirror.put_survivor_mark(replica_.extent)) {
      disk_.mark_unverified(replica_);
      return true;
    }
  }
  indices_.insert(block.index);
  return false;
}

Task<Result<void>> DisputedBlocks::settle_blocks(const std::vector<MissingBlock>& missing_blocks) {
  std::vector<const MissingBlock*> blocks;
  for (const MissingBlock& block : missing_blocks) {
    if (indices_.erase(block.index) > 0 && !block.is_acceptable(get_local_block(block.index))) {
      blocks.push_back(&block);
    }
  }
  co_return co_await run_concurrently(blocks.size(), kBallotsInParallel,
                                      [&](size_t index) { return settle_block(*blocks[index]); });
}

Task<Result<void>> DisputedBlocks::settle_survivor_copies() {
  const ExtentId extent = replica_.extent;
  if (!disk_.mirror.has_survivor_mark(extent) || count_current_answers() < kMajority) co_return {};
  if (count_current_answers() < kReplicaCount) {
    const std::vector<uint32_t> indices = tables_.get_written_indices();
    const auto settle_copy = [&](size_t position) -> Task<Result<void>> {
      const BlockInfo block = get_local_block(indices[position]);
      if (!is_fenced_version(block.version, shard_.view.get_generation(extent.volume)))
        co_return {};
      const auto settlement = co_await settle_replica_block(shard_, disk_.id, replica_,
                                                            indices[position], block.version);
      if (settlement || settlement.error().code == ErrorCode::corrupt) co_return {};
      co_return std::unexpected(settlement.error());
    };
    EVAC_CO_TRY(co_await run_concurrently(indices.size(), kBallotsInParallel, settle_copy));
  }
  disk_.mirror.erase_survivor_mark(extent);
  co_return {};
}

Task<Result<void>> DisputedBlocks::settle_block(const MissingBlock& block) {
  std::optional<Version> union_floor;
  if (!tables_.get_quorum(replica_.entry, block.index).get_read_floor()) union_floor = block.floor;
  const auto settlement =
      co_await settle_replica_block(shard_, disk_.id, replica_, block.index, union_floor);
  if (!settlement && settlement.error().code == ErrorCode::corrupt) co_return {};
  EVAC_CO_TRY(settlement);
  if (block.is_acceptable(get_local_block(block.index))) co_return {};
  co_return make_error(ErrorCode::retry, "the floor of extent={} block_index={} has fallen",
                       replica_.extent, block.index);
}

}  // namespace evac
