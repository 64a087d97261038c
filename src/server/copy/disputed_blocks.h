#pragma once

#include <set>

#include "server/copy/copy_plan.h"
#include "server/shard_state.h"

namespace evac {

/// The blocks that a synchronization settles instead of copying them, because a takeover may be
/// discarding their version; see docs/takeover.md.
class DisputedBlocks {
 public:
  /// The arguments must outlive this object.
  DisputedBlocks(ShardState& shard, HostedDisk& disk, Replica& replica, const TableSet& tables)
      : shard_(shard), disk_(disk), replica_(replica), tables_(tables) {}

  /// Returns whether a copy may store `block` now, and otherwise records it as disputed.
  bool admit_block(const Block& block);
  /// Settles the disputed ones of `missing_blocks` that no other source has supplied. Those without
  /// a readable version stay missing.
  Task<Result<void>> settle_blocks(const std::vector<MissingBlock>& missing_blocks);
  /// Erases the survivor mark, if any, unless this replica is still the only member of `current`
  /// that answers. Precondition: it has every version of the tables.
  Task<Result<void>> settle_survivor_copies();

 private:
  BlockInfo get_local_block(uint32_t index) const;
  size_t count_current_answers() const;
  Task<Result<void>> settle_block(const MissingBlock& block);

  ShardState& shard_;
  HostedDisk& disk_;
  Replica& replica_;
  const TableSet& tables_;
  std::set<uint32_t> indices_;
};

}  // namespace evac
