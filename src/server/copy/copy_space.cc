#include "server/copy/copy_space.h"

namespace evac {
namespace {

enum class SpaceNeed : uint8_t {
  /// The block has its space already, or needs none.
  none,
  required,
  /// This replica can have held the version before a rollback, so its hole proves nothing.
  unverified,
  /// The version was never saved and this replica has never held it, but a read must save it.
  unsaved,
  /// The version was never saved, only one member holds it, and this replica never has.
  refused,
};

bool has_data(const MissingBlock::Source& source) { return source.block.state == BlockState::data; }

/// True if the cutover of `entry` frees more intact copies of `block` than it adds members.
bool does_cutover_reduce_copies(const ExtentEntry& entry, const MissingBlock& block) {
  const auto is_freed = [&](const MissingBlock::Source& source) {
    return has_data(source) && !contains_disk(entry.get_write_set(), source.disk);
  };
  const auto is_added = [&](DiskId disk) { return !contains_disk(entry.current, disk); };
  return std::ranges::count_if(block.sources, is_freed) >
         std::ranges::count_if(entry.get_write_set(), is_added);
}

SpaceNeed classify_block(const SynchronizationContext& context, const TableSet& tables,
                         const MissingBlock& block) {
  const HostedDisk& disk = context.disk;
  const Replica& replica = context.replica;
  const BlockInfo local = context.get_local_block(block.address);
  const BlockInfo& offered = block.sources[0].block;
  if (offered.state == BlockState::zero ||
      (local.state != BlockState::zero &&
       !context.get_layers().needs_record(local.layer, offered.layer))) {
    return SpaceNeed::none;
  }
  // A saved version stays saved only if every new member takes it.
  if (!contains_disk(replica.entry.current, disk.id)) return SpaceNeed::required;
  const SynchronizationQuorum quorum =
      tables.get_quorum(replica.entry, block.address.index, block.address.limit);
  if (!quorum.find_answer(disk.id)->is_verified) {
    // A write that a set without this disk has saved would keep two copies after the cutover.
    const auto lacks_disk = [&](const ReplicaSet& disks) { return !contains_disk(disks, disk.id); };
    if (std::ranges::any_of(replica.entry.get_copy_sets(), lacks_disk) &&
        contains_disk(replica.entry.get_write_set(), disk.id)) {
      return SpaceNeed::required;
    }
    // The floor that follows the copy would outrank the block.
    return block.floor <= tables.get_highest_floor() ||
                   does_cutover_reduce_copies(replica.entry, block)
               ? SpaceNeed::required
               : SpaceNeed::unverified;
  }
  if (quorum.can_be_saved_above(local.version)) return SpaceNeed::required;
  return block.sources.size() < kMajority ? SpaceNeed::refused : SpaceNeed::unsaved;
}

}  // namespace

Result<CopySpace> reserve_copy_space(const SynchronizationContext& context, const TableSet& tables,
                                     SpaceClass space_class,
                                     std::vector<MissingBlock>& missing_blocks) {
  std::map<SpaceNeed, std::vector<MissingBlock*>> groups;
  for (MissingBlock& block : missing_blocks)
    groups[classify_block(context, tables, block)].push_back(&block);
  groups.erase(SpaceNeed::none);

  CopySpace space;
  for (const auto& [need, blocks] : groups) {
    auto reservation = context.disk.store->reserve_space(
        context.replica.extent, static_cast<uint32_t>(blocks.size()),
        need == SpaceNeed::refused ? SpaceClass::client : space_class);
    if (reservation || need == SpaceNeed::required) {
      space.reservations.push_back(EVAC_TRY(std::move(reservation)));
      continue;
    }
    if (need == SpaceNeed::unverified) {
      space.status = std::unexpected(reservation.error());
      for (const MissingBlock* block : blocks) space.unverified_blocks.insert(block->address.index);
    }
    for (MissingBlock* block : blocks) block->sources.clear();
  }
  std::erase_if(missing_blocks, [](const MissingBlock& block) { return block.sources.empty(); });
  return space;
}

}  // namespace evac
