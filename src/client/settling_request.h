#pragma once

#include "client/replica_selector.h"
#include "protocol/replica_round.h"
#include "protocol/settling_messages.h"

namespace evac {

/// One attempt, at one epoch, to have a member of `current` settle a block. The round must not
/// deliver responses after the task completes.
Task<Result<SettleBlockRequest::Response>> request_settling(ReplicaRound& round,
                                                            ReplicaSelector& selector,
                                                            uint32_t index, SettlingGoal goal);

}  // namespace evac
