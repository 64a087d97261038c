#pragma once

#include "server/replica/request_target.h"

namespace evac {

/// ErrorCode::retry if `block` was damaged on its way.
Result<void> check_intact(const Block& block);

/// Returns the fill level up to which the replica stores a client's write.
SpaceClass get_client_space_class(const RequestTarget& target);

/// Stores admitted blocks, for which tables wait. So do the reads of generations above
/// `generation`, unless that is Generation::none. Precondition: `target` is not stale.
/// Unless `trimmed_block_count` is 0, `blocks` is only the first of that many zero blocks.
Task<Result<ReplicaStatus>> store_blocks(const RequestTarget& target, std::vector<Block> blocks,
                                         Generation generation, SpaceClass space_class,
                                         uint32_t trimmed_block_count = 0);

}  // namespace evac
