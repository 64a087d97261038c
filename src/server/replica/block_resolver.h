#pragma once

#include "protocol/resolution_messages.h"
#include "server/replica/request_target.h"

namespace evac {

/// Resolves one block with the other members, at the epoch of `target`; see "Resolution" in
/// docs/design/protocol.md. The header of `request` is ignored, and the status of the result is
/// unset. The error is ErrorCode::corrupt if no sufficient version is readable, and otherwise
/// ErrorCode::unavailable. Members that know another name than `volume_name` take no part.
Task<Result<ResolveBlockRequest::Response>> resolve_replica_block(
    const RequestTarget& target, ResolveBlockRequest request,
    std::optional<ObservedName> volume_name = {});

}  // namespace evac
