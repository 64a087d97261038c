#pragma once

#include "server/replica/request_target.h"

namespace evac {

/// Succeeds if a layer lease shows that a snapshot has opened `layer`, and that none has sealed it.
/// The lease is from all controllers, or else from a read quorum of the extent. The caller also
/// checks the seals in the shard's view. Precondition: `target` is not stale.
Task<Result<void>> check_open_layer(const RequestTarget& target, Layer layer);

}  // namespace evac
