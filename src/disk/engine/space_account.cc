#include "disk/engine/space_account.h"

#include <algorithm>

namespace evac::store {
namespace {

/// Seven eighths, so that whole extents can reach it on a small disk.
constexpr uint64_t kClientPermille = 875;
/// Planned moves stop this far below the limit of clients, so that thin volumes can still grow: by
/// one extent of the default size, within these shares of the disk.
constexpr uint64_t kGrowthBytes = kGiB;
constexpr uint64_t kMinimumGrowthPermille = 15;
constexpr uint64_t kMaximumGrowthPermille = 55;
/// Never filled by new blocks, because an overwrite needs a slot before it frees one.
constexpr uint64_t kMinimumSpareSlots = 4;
constexpr uint64_t kMaximumSpareSlots = 256;

}  // namespace

class SpaceAccount::Reservation final : public SpaceControl::Reservation {
 public:
  Reservation(std::shared_ptr<Ledger> ledger, ExtentId extent, uint32_t block_count)
      : ledger_(std::move(ledger)), entry_(ledger_->remaining_counts.emplace(extent, block_count)) {
    ledger_->total_count += block_count;
  }
  Reservation(const Reservation&) = delete;
  ~Reservation() override {
    ledger_->total_count -= entry_->second;
    ledger_->remaining_counts.erase(entry_);
  }

  uint32_t get_remaining_count() const override { return entry_->second; }

 private:
  std::shared_ptr<Ledger> ledger_;
  std::multimap<ExtentId, uint32_t>::iterator entry_;
};

std::array<uint64_t, 3> compute_space_limits(const Layout& layout) {
  const uint64_t spare_count =
      std::clamp<uint64_t>(layout.slot_count / 128, kMinimumSpareSlots, kMaximumSpareSlots);
  const uint64_t repair_limit =
      (layout.slot_count - layout.get_ring().slot_count - spare_count) * kBlockSize;
  const auto get_limit = [&](uint64_t permille) {
    return std::min(layout.size_bytes * permille / 1000 / kBlockSize * kBlockSize, repair_limit);
  };
  const uint64_t growth_permille = std::clamp(kGrowthBytes * 1000 / layout.size_bytes,
                                              kMinimumGrowthPermille, kMaximumGrowthPermille);
  return {get_limit(kClientPermille - growth_permille), get_limit(kClientPermille), repair_limit};
}

SpaceAccount::SpaceAccount(const Layout& layout, const BlockIndex& index)
    : index_(index),
      capacity_bytes_(layout.size_bytes),
      limit_bytes_(compute_space_limits(layout)) {}

StoreUsage SpaceAccount::get_usage() const {
  return {capacity_bytes_, index_.get_data_block_count() * kBlockSize, limit_bytes_,
          total_held_count_ * kBlockSize};
}

Result<std::unique_ptr<SpaceControl::Reservation>> SpaceAccount::reserve_blocks(
    ExtentId extent, uint32_t block_count, SpaceClass space_class) {
  const uint32_t held_count = get_held_count(extent);
  const uint32_t unheld_count = block_count - std::min(block_count, held_count);
  if (held_count > 0 && space_class != SpaceClass::planned_move) {
    if (block_count > 0) EVAC_TRY(check_limit(block_count, SpaceClass::lost_copy));
  } else if (block_count > 0 || held_count > 0) {
    // A planned move must not bring a hold that exceeds the limit, even without data.
    EVAC_TRY(check_limit(unheld_count, space_class));
  }
  return std::make_unique<Reservation>(ledger_, extent, unheld_count);
}

Result<std::unique_ptr<SpaceControl::Reservation>> SpaceAccount::reserve_unheld_blocks(
    ExtentId extent, uint32_t block_count, SpaceClass space_class) {
  EVAC_TRY(check_limit(block_count, space_class));
  return std::make_unique<Reservation>(ledger_, extent, block_count);
}

Result<void> SpaceAccount::charge_block(BlockKey key, SpaceClass space_class) {
  const auto [first, last] = ledger_->remaining_counts.equal_range(key.extent);
  const auto reservation = std::find_if(first, last, [](auto& entry) { return entry.second > 0; });
  if (reservation != last) {
    --reservation->second;
    --ledger_->total_count;
  } else {
    // A hold covers one version of each block.
    const bool uses_hold =
        get_held_count(key.extent) > 0 &&
        std::ranges::none_of(index_.get_chain(key), &IndexEntry::has_data, &StoredVersion::entry);
    EVAC_TRY(check_limit(1, uses_hold ? SpaceClass::lost_copy : space_class));
  }
  ++charged_count_;
  return {};
}

void SpaceAccount::set_quota(ExtentId extent, uint32_t block_count) {
  if (block_count == 0 && !holds_.contains(extent)) return;
  holds_[extent].quota_count = block_count;
  update_hold(extent);
  if (block_count == 0) holds_.erase(extent);
}

void SpaceAccount::update_hold(ExtentId extent) {
  const auto found = holds_.find(extent);
  if (found == holds_.end()) return;
  Hold& hold = found->second;
  total_held_count_ -= hold.held_count;
  const uint32_t stored_count = index_.get_summary(extent).data_block_count +
                                index_.get_layers().get_covering_trim_count(extent);
  hold.held_count = hold.quota_count - std::min(hold.quota_count, stored_count);
  total_held_count_ += hold.held_count;
}

uint32_t SpaceAccount::get_held_count(ExtentId extent) const {
  const auto found = holds_.find(extent);
  return found != holds_.end() ? found->second.held_count : 0;
}

Result<void> SpaceAccount::check_limit(uint32_t block_count, SpaceClass space_class) const {
  const StoreUsage usage = get_usage();
  const uint64_t pending_bytes = (charged_count_ + ledger_->total_count) * kBlockSize;
  const uint64_t requested_bytes = block_count * kBlockSize;
  const uint64_t limit_bytes = usage.get_limit(space_class);
  if (usage.get_committed_bytes() + pending_bytes + requested_bytes <= limit_bytes) return {};
  const bool is_held = usage.held_bytes > 0 && space_class != SpaceClass::lost_copy;
  return make_error(ErrorCode::no_space,
                    "the disk is full{}: used_bytes={} held_bytes={} pending_bytes={} "
                    "requested_bytes={} limit_bytes={}",
                    is_held ? ", except for the space of reserved volumes" : "", usage.used_bytes,
                    usage.held_bytes, pending_bytes, requested_bytes, limit_bytes);
}

}  // namespace evac::store
