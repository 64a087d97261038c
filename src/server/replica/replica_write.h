#pragma once

#include "server/replica/request_target.h"

namespace evac {

/// ErrorCode::retry if `block` was damaged on its way.
Result<void> check_intact(const Block& block);

/// Returns the fill level up to which the replica stores a client's write.
SpaceClass get_client_space_class(const RequestTarget& target);

/// Stores admitted blocks, for which tables wait. So do the reads of generations above
/// `generation`, unless that is Generation::none. Precondition: `target` is not stale.
Task<Result<ReplicaStatus>> store_blocks(const RequestTarget& target, std::vector<Block> blocks,
                                         Generation generation, SpaceClass space_class);
/// Like store_blocks, for a trim of a shared volume.
Task<Result<ReplicaStatus>> store_trim(const RequestTarget& target, ZeroRange range,
                                       SpaceClass space_class);
/// Like store_blocks, for a ballot with the contents of `source_version`. A replica that holds that
/// version writes only a journal record.
Task<Result<ReplicaStatus>> store_ballot(const RequestTarget& target, Block block,
                                         Version source_version);

}  // namespace evac
