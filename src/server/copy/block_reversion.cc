#include "server/copy/block_reversion.h"

#include "base/log.h"
#include "protocol/copy_messages.h"

namespace evac {
namespace {

/// Concurrent reversions share a journal commit.
constexpr size_t kReversionsInParallel = 256;

Task<bool> wait_for_next_revision(ShardView& view) {
  return view.wait_for_revision(Revision{std::to_underlying(view.get_revision()) + 1});
}

/// Returns nothing if no member can supply `version` of the block at `index`.
Task<std::optional<Block>> fetch_version(DiskDirectory& directory, ReplicaHeader header,
                                         const TableSet& tables, uint32_t index, Version version) {
  for (const auto& [source, table] : tables.get_tables()) {
    const BlockInfo block = table.get_block(index);
    if (block.version != version) continue;
    if (block.state == BlockState::zero) co_return Block{index, version};
    header.disk = source;
    FetchBlocksRequest request{header, {index}, IoPriority::repair};
    const auto fetched = co_await directory.call(std::move(request));
    if (fetched && !fetched->blocks.empty() && fetched->blocks[0].version == version &&
        is_intact(fetched->blocks[0])) {
      co_return fetched->blocks[0];
    }
  }
  co_return std::nullopt;
}

/// With this version, BlockStore::revert_block replaces even an intact block at `version`.
Version get_next_version(Version version) { return {version.major, version.minor + 1}; }

void start_reversion(HostedDisk& disk, Replica& replica, Version version) {
  replica.reverted_version = std::max(version, replica.reverted_version.value_or(Version{}));
  disk.mark_unverified(replica);
}

}  // namespace

Task<Result<bool>> revert_corrupt_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                                         const ObservedEntry& observed, const TableSet& tables) {
  const ExtentId extent = replica.extent;
  // A rollback can have restored a former membership whose entry the disk had no space to store.
  const bool can_have_rejoined = disk.unverified_extents.contains(extent) &&
                                 observed.entry.get_join_epoch(disk.id) != Epoch::none;
  if (!can_have_rejoined && disk.store->get_summary(extent).corrupt_block_count == 0)
    co_return false;
  const ReplicaHeader header{DiskId::none, extent, observed.entry.epoch, observed.revision};
  for (const BlockInfo& reported : tables.get_tables().at(disk.id).response.blocks) {
    const BlockInfo local = disk.store->get_block_info(extent, reported.index);
    const bool can_be_discarded =
        can_have_rejoined &&
        is_fenced_version(local.version, shard.view.get_generation(extent.volume));
    if ((local.state != BlockState::corrupt && !can_be_discarded) ||
        local.version != reported.version)
      continue;
    const auto floor = tables.get_quorum(observed.entry, local.index).get_read_floor();
    if (!floor || *floor >= local.version) continue;
    std::optional<Block> block =
        co_await fetch_version(shard.directory, header, tables, local.index, *floor);
    if (!block) continue;
    // Without a controller, the replica would stay unverified.
    if (!can_be_discarded && !replica.reverted_version &&
        !co_await wait_for_next_revision(shard.view))
      break;
    log_message(LogLevel::warning,
                "reverting a write that was never acknowledged: disk={} extent={} "
                "block_index={} version={}",
                disk.id, extent, local.index, local.version);
    start_reversion(disk, replica, local.version);
    if (observed.entry.is_moving()) replica.unread_blocks[local.index] = true;
    EVAC_CO_TRY(co_await disk.store->revert_block(
        extent, *std::move(block),
        can_be_discarded ? get_next_version(local.version) : local.version));
  }
  co_return replica.reverted_version.has_value();
}

Task<Result<void>> revert_disproved_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                                           const ObservedEntry& observed, TableSet& tables) {
  const ExtentId extent = replica.extent;
  const Generation generation = shard.view.get_generation(extent.volume);
  if (const DiskId salvaged = tables.find_ambiguous_member(observed.entry, generation);
      salvaged != DiskId::none) {
    // A verified member of `current` decides the next attempt.
    disk.restore_verification(replica);
    co_return make_error(ErrorCode::unavailable,
                         "only salvaged {0} has a write to extent={1}, which a takeover can have "
                         "discarded; restore another member, or run `evac disk accept-salvage {0}`",
                         salvaged, extent);
  }
  const std::vector<BlockInfo> blocks =
      tables.erase_disproved_blocks(observed.entry, generation, disk.id);
  if (blocks.empty()) co_return {};
  log_message(
      LogLevel::warning,
      "erasing salvaged writes that were never acknowledged: disk={} extent={} block_count={}",
      disk.id, extent, blocks.size());
  const ReplicaHeader header{DiskId::none, extent, observed.entry.epoch, observed.revision};
  const auto revert_block = [&](size_t position) -> Task<Result<void>> {
    const BlockInfo& disproved = blocks[position];
    std::optional<Block> block = Block{disproved.index};
    // A hole would have the version of the floor, and so replace an older block of the others.
    if (disk.store->get_summary(extent).version_floor != Version{}) {
      const Version version = tables.get_quorum(observed.entry, block->index).get_highest_version();
      block = co_await fetch_version(shard.directory, header, tables, block->index, version);
    }
    if (!block) {
      co_return make_error(ErrorCode::unavailable, "no member supplies block_index={} of extent={}",
                           disproved.index, extent);
    }
    start_reversion(disk, replica, disproved.version);
    co_return co_await disk.store->revert_block(extent, *std::move(block),
                                                get_next_version(disproved.version));
  };
  EVAC_CO_TRY(co_await run_concurrently(blocks.size(), kReversionsInParallel, revert_block));
  co_return make_error(ErrorCode::retry, "{} has erased salvaged blocks of extent={}", disk.id,
                       extent);
}

Task<Result<void>> complete_reversion(ShardState& shard, const HostedDisk& disk, Replica& replica) {
  if (!replica.reverted_version) co_return {};
  // The write of a cancelled synchronization continues.
  if (disk.store->has_incomplete_write(replica.extent, *replica.reverted_version, std::nullopt) ||
      !co_await wait_for_next_revision(shard.view)) {
    co_return make_error(ErrorCode::retry, "a reversion in extent={} has not ended",
                         replica.extent);
  }
  replica.reverted_version.reset();
  replica.reversion_revision = shard.view.get_revision();
  co_return {};
}

}  // namespace evac
