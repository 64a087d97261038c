#pragma once

#include "server/shard_state.h"

namespace evac {

struct ConfirmedOffer {
  OfferEntryRequest offer;
  VolumeRecord volume;
  std::string encoded_volume;
};

/// Returns `offer` with the entry, the revision and the volume record of another member that is at
/// the offered epoch. The offered entry only tells whom to ask. ErrorCode::retry if no member
/// confirms the epoch.
Task<Result<ConfirmedOffer>> confirm_offer(ShardState& shard, OfferEntryRequest offer);

}  // namespace evac
