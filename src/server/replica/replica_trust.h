#pragma once

#include <set>

#include "base/ids.h"

namespace evac {

/// What a replica can prove about its own contents; see "Trust" in docs/design/synchronization.md.
enum class TrustState : uint8_t {
  /// It can have lost versions that it once reported.
  unverified,
  /// A new member that has stored every write since its join, but can lack earlier ones.
  joining,
  /// An earlier process has verified it, and its disk has lost nothing since.
  continuous,
  /// It is replacing versions with lower ones, and becomes `unverified` afterwards.
  reverting,
  /// It counts toward read quorums.
  verified,
};

/// The trust state of one replica. Each transition checks the state that it starts from.
class ReplicaTrust {
 public:
  explicit ReplicaTrust(TrustState initial_state);

  TrustState get_state() const { return state_; }
  bool is_verified() const { return state_ == TrustState::verified; }
  bool are_blocks_verified(uint32_t first_index, uint32_t block_count) const;
  /// True if a synchronization has verified all blocks except some for which it had no space.
  bool is_partly_verified() const { return !missing_indices_.empty(); }
  /// Returns the highest version that is being replaced. Precondition: TrustState::reverting.
  Version get_reverted_version() const;

  /// Records that a synchronization has obtained every version except those of `missing_indices`.
  void complete_synchronization(std::set<uint32_t> missing_indices);
  /// Verifies a `continuous` replica without a synchronization.
  void restore_verification();
  /// Call it before the store replaces `version` with a lower one.
  void start_reversion(Version version);
  /// Call it once the peer start revision outdates every response with a reverted version.
  void complete_reversion();

 private:
  TrustState state_;
  /// Empty in the states `verified` and `reverting`.
  std::set<uint32_t> missing_indices_;
  Version reverted_version_;
};

}  // namespace evac
