#pragma once

#include "protocol/replica_round.h"
#include "server/replica/request_target.h"

namespace evac {

/// Asks a controller for a saving set without the member of `failure`, for which a read waits, and
/// waits briefly for the new entry. A member that only lags behind the map is offered the entry
/// instead. Does nothing if the replica has just asked. Unless `is_confirmed`, a failed connection
/// can be this server's fault, and the controller relies on its own view of the member.
Task<void> request_replacement(const RequestTarget& target, ReplicaRound::Failure failure,
                               bool is_confirmed);

}  // namespace evac
