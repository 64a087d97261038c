#include "server/copy/source_selector.h"

namespace evac {
namespace {

/// Returns the source to try next for `block`, or null if it is obtained or none is left.
const MissingBlock::Source* find_untried_source(const SynchronizationContext& context,
                                                const MissingBlock& block) {
  const bool is_done = block.tried_count == block.sources.size() ||
                       block.is_obtained(context.get_local_block(block.index));
  return is_done ? nullptr : &block.sources[block.tried_count];
}

std::optional<DiskId> find_next_source(const SynchronizationContext& context,
                                       const std::vector<MissingBlock>& blocks) {
  for (const MissingBlock& block : blocks) {
    if (const auto* source = find_untried_source(context, block)) return source->disk;
  }
  return std::nullopt;
}

/// Copies the blocks whose next source is `source`, in the order of their position on it.
Task<Result<void>> copy_from_source(const SynchronizationContext& context, DiskId source,
                                    const TableSet::Table& table, BlockCopier& copier,
                                    std::vector<MissingBlock>& blocks) {
  EVAC_CO_TRY(co_await store_zero_blocks(context, copier, blocks));
  std::vector<uint32_t> positions;
  for (MissingBlock& block : blocks) {
    const MissingBlock::Source* next = find_untried_source(context, block);
    if (next == nullptr || next->disk != source || next->block.state == BlockState::zero) continue;
    ++block.tried_count;
    positions.push_back(table.positions.at(block.index));
    context.set_unread(block.index, true);
  }
  std::ranges::sort(positions);
  std::vector<uint32_t> indices;
  indices.reserve(positions.size());
  for (const uint32_t position : positions) {
    indices.push_back(table.response.blocks[position].index);
  }
  co_return co_await copier.copy_blocks(source, std::move(indices));
}

}  // namespace

DiskList rank_sources(const SynchronizationContext& context, const TableSet& tables) {
  DiskList sources;
  for (const auto& [disk, table] : tables.get_tables()) {
    if (disk != context.disk.id) sources.push_back(disk);
  }
  std::ranges::sort(sources, {}, [&](DiskId disk) {
    const ReplicaStatus& status = tables.get_tables().at(disk).response.status;
    return std::tuple(context.is_unreachable(disk), disk != context.job.preferred_source,
                      status.is_slow, status.is_flagged,
                      !contains_disk(context.observed.entry.current, disk), status.queue_length,
                      disk);
  });
  return sources;
}

Task<Result<void>> copy_from_sources(const SynchronizationContext& context, const TableSet& tables,
                                     BlockCopier& copier, std::vector<MissingBlock>& blocks) {
  Result<void> source_status;
  while (const std::optional<DiskId> source = find_next_source(context, blocks)) {
    Result<void> result = co_await copy_from_source(
        context, *source, tables.get_tables().at(*source), copier, blocks);
    if (result) continue;
    if (result.error().code != ErrorCode::unavailable) co_return result;
    source_status = std::move(result);
  }
  co_return source_status;
}

Task<Result<void>> store_zero_blocks(const SynchronizationContext& context, BlockCopier& copier,
                                     std::vector<MissingBlock>& blocks) {
  std::vector<Block> zero_blocks;
  for (MissingBlock& block : blocks) {
    const MissingBlock::Source* next = find_untried_source(context, block);
    if (next == nullptr || next->block.state != BlockState::zero) continue;
    ++block.tried_count;
    zero_blocks.push_back({block.index, next->block.version});
  }
  return copier.store_blocks(std::move(zero_blocks));
}

}  // namespace evac
