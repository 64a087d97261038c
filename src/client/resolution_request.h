#pragma once

#include "client/client_context.h"
#include "protocol/replica_round.h"
#include "protocol/resolution_messages.h"

namespace evac {

/// One attempt, at one epoch, to have a member of `current` resolve a block. It asks
/// `unresponsive_disks` last. The round must not deliver responses after the task completes.
Task<Result<ResolveBlockRequest::Response>> request_resolution(ReplicaRound& round,
                                                               ClientContext& context,
                                                               ResolveBlockRequest request,
                                                               DiskList unresponsive_disks);

}  // namespace evac
