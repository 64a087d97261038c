#pragma once

#include "server/replica/request_target.h"

namespace evac {

/// Succeeds once no write below the generation of the request can change a block of the extent, and
/// its three members hold the result; see ResolveExtentRequest. Precondition: `target` is not
/// stale.
Task<Result<void>> resolve_replica_extent(const RequestTarget& target);

}  // namespace evac
