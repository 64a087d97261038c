#pragma once

#include <map>

#include "disk/engine/block_index.h"
#include "disk/engine/layout.h"

namespace evac::store {

/// Returns the bytes of data up to which a disk admits new blocks, by SpaceClass.
std::array<uint64_t, 3> compute_space_limits(const Layout& layout);

/// Admits new blocks up to the limit of their SpaceClass. The committed space is the stored blocks,
/// the charges of incomplete writes, the reservations of copies, and the holds.
///
/// A **hold** keeps space for an extent of a reserved volume: the difference between its quota and
/// its blocks that have data in any layer. Only that extent and SpaceClass::lost_copy can use the
/// space.
class SpaceAccount {
 public:
  SpaceAccount(const Layout& layout, const BlockIndex& index);

  StoreUsage get_usage() const;
  Result<std::unique_ptr<SpaceControl::Reservation>> reserve_blocks(ExtentId extent,
                                                                    uint32_t block_count,
                                                                    SpaceClass space_class);
  /// Like reserve_blocks, without the hold of `extent`.
  Result<std::unique_ptr<SpaceControl::Reservation>> reserve_unheld_blocks(ExtentId extent,
                                                                           uint32_t block_count,
                                                                           SpaceClass space_class);
  /// True while a copy of `extent` to this disk is in progress.
  bool has_reservation(ExtentId extent) const { return ledger_->remaining_counts.contains(extent); }
  /// Holds space for one new version of `key` until release_charge, from a reservation if its
  /// extent has one.
  Result<void> charge_block(BlockKey key, SpaceClass space_class);
  void release_charge() { --charged_count_; }

  /// Holds space for `extent` to reach `block_count` data blocks, even beyond the limits.
  void set_quota(ExtentId extent, uint32_t block_count);
  bool has_quota(ExtentId extent) const { return holds_.contains(extent); }
  /// Call it after each change of the data blocks of `extent`.
  void update_hold(ExtentId extent);

 private:
  class Reservation;
  /// Shared with the reservations, which can outlive the store.
  struct Ledger {
    std::multimap<ExtentId, uint32_t> remaining_counts;
    uint64_t total_count = 0;
  };

  struct Hold {
    uint32_t quota_count = 0;
    uint32_t held_count = 0;
  };

  uint32_t get_held_count(ExtentId extent) const;
  Result<void> check_limit(uint32_t block_count, SpaceClass space_class) const;

  const BlockIndex& index_;
  uint64_t capacity_bytes_;
  std::array<uint64_t, 3> limit_bytes_;
  uint64_t charged_count_ = 0;
  boost::unordered_flat_map<ExtentId, Hold> holds_;
  uint64_t total_held_count_ = 0;
  std::shared_ptr<Ledger> ledger_ = std::make_shared<Ledger>();
};

}  // namespace evac::store
