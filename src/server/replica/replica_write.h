#pragma once

#include "server/replica/request_target.h"

namespace evac {

/// ErrorCode::retry if `block` was damaged on its way.
Result<void> check_intact(const Block& block);

/// Stores admitted blocks, for which tables wait. So do the reads of generations above
/// `generation`, unless that is Generation::none. Precondition: `target` is not stale.
Task<Result<ReplicaStatus>> store_blocks(const RequestTarget& target, std::vector<Block> blocks,
                                         Generation generation, SpaceClass space_class);

}  // namespace evac
