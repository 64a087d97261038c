#include "server/copy/block_reversion.h"

#include "base/log.h"
#include "protocol/copy_messages.h"

namespace evac {
namespace {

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

}  // namespace

Task<Result<bool>> revert_corrupt_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                                         const ObservedEntry& observed, const TableSet& tables) {
  const ExtentId extent = replica.extent;
  if (disk.store->get_summary(extent).corrupt_block_count == 0) co_return false;
  const ReplicaHeader header{DiskId::none, extent, observed.entry.epoch, observed.revision};
  for (const BlockInfo& reported : tables.get_tables().at(disk.id).response.blocks) {
    const BlockInfo local = disk.store->get_block_info(extent, reported.index);
    if (local.state != BlockState::corrupt || local.version != reported.version) continue;
    const auto floor = tables.get_quorum(observed.entry, local.index).get_read_floor();
    if (!floor || *floor >= local.version) continue;
    // The journal of an older format has no record that erases a block.
    if (*floor == Version{} && !shard.view.get_cluster().uses_format_3()) continue;
    std::optional<Block> block =
        co_await fetch_version(shard.directory, header, tables, local.index, *floor);
    if (!block) continue;
    // Without a controller, the replica would stay unverified.
    if (!replica.reverted_version && !co_await wait_for_next_revision(shard.view)) break;
    log_message(LogLevel::warning,
                "reverting a corrupt write that was never acknowledged: disk={} extent={} "
                "block_index={} version={}",
                disk.id, extent, local.index, local.version);
    replica.reverted_version =
        std::max(local.version, replica.reverted_version.value_or(Version{}));
    replica.is_verified = false;
    replica.unverified_blocks.clear();
    disk.unverified_extents.insert(extent);
    disk.degraded.notify_all();
    if (observed.entry.is_moving()) replica.unread_blocks[local.index] = true;
    EVAC_CO_TRY(co_await disk.store->revert_block(extent, *std::move(block), local.version));
  }
  co_return replica.reverted_version.has_value();
}

Task<Result<void>> complete_reversion(ShardState& shard, const HostedDisk& disk, Replica& replica) {
  if (!replica.reverted_version) co_return {};
  // The write of a cancelled synchronization continues.
  if (disk.store->has_incomplete_write(replica.extent, *replica.reverted_version) ||
      !co_await wait_for_next_revision(shard.view)) {
    co_return make_error(ErrorCode::retry, "a reversion in extent={} has not ended",
                         replica.extent);
  }
  replica.reverted_version.reset();
  replica.reversion_revision = shard.view.get_revision();
  co_return {};
}

}  // namespace evac
