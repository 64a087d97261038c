#include "server/copy/source_selector.h"

#include <ranges>

namespace evac {
namespace {

/// Returns the source to try next for `block`, or null if it is obtained or none is left.
const MissingBlock::Source* find_untried_source(const SynchronizationContext& context,
                                                const MissingBlock& block) {
  const bool is_done = block.tried_count == block.sources.size() ||
                       block.is_obtained(context.get_local_block(block.address));
  return is_done ? nullptr : &block.sources[block.tried_count];
}

std::optional<DiskId> find_next_source(const SynchronizationContext& context,
                                       const std::vector<MissingBlock>& blocks) {
  for (const MissingBlock& block : blocks) {
    if (const auto* source = find_untried_source(context, block)) return source->disk;
  }
  return std::nullopt;
}

/// Returns a healthy member other than `source`, or DiskId::none.
DiskId find_second_source(const SynchronizationContext& context, const TableSet& tables,
                          DiskId source) {
  for (const DiskId disk : rank_sources(context, tables)) {
    const ReplicaStatus& status = tables.get_tables().at(disk).response.status;
    if (disk != source && !status.is_flagged && !status.is_slow && !context.is_unreachable(disk) &&
        contains_disk(context.observed.entry.current, disk)) {
      return disk;
    }
  }
  return DiskId::none;
}

/// True if `disk` offers the same intact record for `block` as `source` does.
bool has_same_record(const MissingBlock& block, const MissingBlock::Source& source, DiskId disk) {
  return std::ranges::any_of(block.sources, [&](const MissingBlock::Source& other) {
    return other.disk == disk && other.block.state == BlockState::data &&
           other.block.version == source.block.version && other.block.layer == source.block.layer;
  });
}

/// Copies the blocks whose next source is `source`, in the order of their position on it. Those
/// that a second source takes remain untried, so `source` is asked for any that it has not
/// supplied. `has_shared_copy` is then set, and rules out a second source.
Task<Result<void>> copy_from_source(const SynchronizationContext& context, DiskId source,
                                    const TableSet& tables, BlockCopier& copier,
                                    std::vector<MissingBlock>& blocks, bool& has_shared_copy) {
  EVAC_CO_TRY(co_await store_zero_blocks(context, tables, copier, blocks));
  const TableSet::Table& table = tables.get_tables().at(source);
  BlockCopier::SecondSource second_source;
  if (!has_shared_copy) second_source.disk = find_second_source(context, tables, source);
  std::vector<std::tuple<uint32_t, VersionAddress, MissingBlock*>> records;
  for (MissingBlock& block : blocks) {
    const MissingBlock::Source* next = find_untried_source(context, block);
    if (next == nullptr || next->disk != source || next->block.state == BlockState::zero) continue;
    ++block.tried_count;
    const auto [index, limit] = block.address;
    records.emplace_back(table.find_position(index, limit), block.address, &block);
    if (second_source.disk != DiskId::none && !has_same_record(block, *next, second_source.disk)) {
      second_source.skipped_addresses.insert(block.address);
    }
    context.set_unread(index, true);
  }
  std::ranges::sort(records);
  const auto addresses = std::views::values(records);
  const Result<void> result =
      co_await copier.copy_blocks(source, {addresses.begin(), addresses.end()}, second_source);
  for (const auto& [position, address, block] :
       std::span(records).last(second_source.taken_count)) {
    --block->tried_count;
    has_shared_copy = true;
  }
  co_return result;
}

/// Appends the local records that a peer's hole of `version` at `address` outranks, lowest first.
void list_outranked_records(const SynchronizationContext& context, VersionAddress address,
                            Version version, std::vector<BlockInfo>& records) {
  std::vector<BlockInfo> local =
      context.disk.store->get_record_table(context.replica.extent, address.index, 1);
  std::ranges::sort(local, {}, &BlockInfo::layer);
  std::ranges::copy_if(local, std::back_inserter(records), [&](const BlockInfo& record) {
    return record.layer <= address.limit && record.version < version;
  });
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
  bool has_shared_copy = false;
  while (const std::optional<DiskId> source = find_next_source(context, blocks)) {
    Result<void> result =
        co_await copy_from_source(context, *source, tables, copier, blocks, has_shared_copy);
    if (result) continue;
    if (result.error().code != ErrorCode::unavailable) co_return result;
    source_status = std::move(result);
  }
  co_return source_status;
}

Task<Result<void>> store_zero_blocks(const SynchronizationContext& context, const TableSet& tables,
                                     BlockCopier& copier, std::vector<MissingBlock>& blocks) {
  std::vector<Block> zero_blocks;
  std::vector<BlockInfo> erased_records;
  for (MissingBlock& block : blocks) {
    const MissingBlock::Source* next = find_untried_source(context, block);
    if (next == nullptr || next->block.state != BlockState::zero) continue;
    ++block.tried_count;
    const BlockInfo& zeros = next->block;
    // Zeros at the floor would replace the data with a lower version in a higher layer.
    if (is_hole(zeros, tables.get_highest_floor()) && tables.has_layers(zeros.index)) {
      list_outranked_records(context, block.address, zeros.version, erased_records);
      // The replica reaches the version with the floor, which follows the copy.
      block.floor = {};
      block.tried_count = block.sources.size();
      continue;
    }
    zero_blocks.push_back({.index = zeros.index, .version = zeros.version, .layer = zeros.layer});
  }
  if (!erased_records.empty()) {
    EVAC_CO_TRY(co_await context.disk.store->erase_versions(context.replica.extent,
                                                            std::move(erased_records)));
  }
  co_return co_await copier.store_blocks(std::move(zero_blocks));
}

}  // namespace evac
