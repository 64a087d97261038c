#pragma once

#include "server/replica/request_target.h"

namespace evac {

/// ErrorCode::retry if `block` was damaged on its way.
Result<void> check_intact(const Block& block);

/// Stores writes that WriteRules has admitted. They differ only in their blocks, which have
/// consecutive indices. Precondition: `target` is not stale.
Task<Result<WriteBlockRequest::Response>> store_blocks(const RequestTarget& target,
                                                       std::span<const WriteBlockRequest> writes,
                                                       SpaceClass space_class);

}  // namespace evac
