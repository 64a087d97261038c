#pragma once

#include "server/shard_state.h"

namespace evac {

/// Returns `offer` with the entry and the revision of another member that is at the offered epoch.
/// The offered entry only tells whom to ask. ErrorCode::retry if no member confirms the epoch.
Task<Result<OfferEntryRequest>> confirm_offer(ShardState& shard, OfferEntryRequest offer);

}  // namespace evac
