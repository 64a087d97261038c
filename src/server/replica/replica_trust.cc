#include "server/replica/replica_trust.h"

#include <algorithm>

#include "base/result.h"

namespace evac {

ReplicaTrust::ReplicaTrust(TrustState initial_state) : state_(initial_state) {
  EVAC_CHECK(initial_state != TrustState::reverting);
}

bool ReplicaTrust::are_blocks_verified(uint32_t first_index, uint32_t block_count) const {
  return is_verified() ||
         (is_partly_verified() && missing_indices_.lower_bound(first_index) ==
                                      missing_indices_.lower_bound(first_index + block_count));
}

Version ReplicaTrust::get_reverted_version() const {
  EVAC_CHECK(state_ == TrustState::reverting);
  return reverted_version_;
}

void ReplicaTrust::complete_synchronization(std::set<uint32_t> missing_indices) {
  EVAC_CHECK(state_ != TrustState::reverting);
  EVAC_CHECK(!is_verified() || missing_indices.empty());
  missing_indices_ = std::move(missing_indices);
  if (missing_indices_.empty()) state_ = TrustState::verified;
}

void ReplicaTrust::restore_verification() {
  EVAC_CHECK(state_ == TrustState::continuous);
  complete_synchronization({});
}

void ReplicaTrust::start_reversion(Version version) {
  state_ = TrustState::reverting;
  missing_indices_.clear();
  reverted_version_ = std::max(reverted_version_, version);
}

void ReplicaTrust::complete_reversion() {
  EVAC_CHECK(state_ == TrustState::reverting);
  state_ = TrustState::unverified;
  reverted_version_ = {};
}

}  // namespace evac
