#include "server/copy/copy_space.h"

#include "server/replica/refusal_record.h"

namespace evac {
namespace {

enum class SpaceNeed : uint8_t {
  /// The block has its space already, or needs none.
  none,
  required,
  /// The version was never saved, but reads return it, or this replica can have held it before a
  /// rollback.
  unsaved,
  /// The version was never saved, only one member holds it, and this replica never has.
  refused,
};

}  // namespace

Result<CopySpace> reserve_copy_space(HostedDisk& disk, const Replica& replica,
                                     const TableSet& tables, SpaceClass space_class,
                                     std::vector<MissingBlock>& missing_blocks) {
  BlockStore& store = *disk.store;
  const Version refused_version = find_refused_version(store, replica);
  const auto classify_block = [&](const MissingBlock& block) {
    const BlockInfo local = store.get_block_info(replica.extent, block.index);
    if (local.state != BlockState::zero || block.sources[0].block.state == BlockState::zero)
      return SpaceNeed::none;
    // A visible version stays visible only if every new member takes it.
    if (!contains_disk(replica.entry.current, disk.id)) return SpaceNeed::required;
    Quorum quorum = tables.get_quorum(replica.entry, block.index);
    ReplicaResponse own_answer = *quorum.find_answer(disk.id);
    own_answer.is_verified |= quorum.get_highest_version() <= refused_version;
    quorum.record_answer(own_answer);
    if (quorum.can_be_saved_above(local.version)) return SpaceNeed::required;
    return own_answer.is_verified && block.sources.size() < kMajority ? SpaceNeed::refused
                                                                      : SpaceNeed::unsaved;
  };
  std::map<SpaceNeed, std::vector<MissingBlock*>> groups;
  for (MissingBlock& block : missing_blocks) groups[classify_block(block)].push_back(&block);
  groups.erase(SpaceNeed::none);

  CopySpace space;
  for (const auto& [need, blocks] : groups) {
    auto reservation =
        store.reserve_space(replica.extent, static_cast<uint32_t>(blocks.size()),
                            need == SpaceNeed::refused ? SpaceClass::client : space_class);
    if (reservation || need == SpaceNeed::required) {
      space.reservations.push_back(EVAC_TRY(std::move(reservation)));
      continue;
    }
    for (MissingBlock* block : blocks) {
      space.omitted_version = std::max(space.omitted_version, block->sources[0].block.version);
      block->sources.clear();
    }
  }
  std::erase_if(missing_blocks, [](const MissingBlock& block) { return block.sources.empty(); });
  return space;
}

}  // namespace evac
