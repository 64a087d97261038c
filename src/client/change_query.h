#pragma once

#include "client/volume.h"
#include "protocol/replica_round.h"

namespace evac {

/// One attempt, at one epoch, to find which of `count` blocks from `first_index` differ between the
/// snapshot at `base_limit` and the round's limit. It can include an unchanged block. For the head,
/// the volume must be settled and have no write in progress.
/// The round must not deliver responses after the task completes.
Task<Result<std::vector<BlockChange>>> attempt_change_query(ReplicaRound& round, Layer base_limit,
                                                            uint32_t first_index, uint32_t count);

}  // namespace evac
