#include "disk/engine/armed_slots.h"

#include <algorithm>

namespace evac::store {
namespace {

/// Recovery on a rotational disk pays one seek for each: 35 s for all of them.
constexpr uint32_t kMaximumArmedSlots = 4096;
constexpr uint32_t kBudgetDivisor = 16;
/// A zone gets enough slots for its share of this many writes.
constexpr uint64_t kWritesPerRefill = 128;
/// A zone with fewer extra slots is refilled only by the write that finds none.
constexpr uint32_t kBusyExtraCount = 4;
/// The longest time that a copy usually waits for its next batch.
constexpr Duration kCopyIdleTimeout = 1min;

}  // namespace

ArmedSlots::ArmedSlots(const Layout& layout, SlotAllocator& allocator, JournalWriter& journal)
    : allocator_(allocator),
      journal_(journal),
      budget_(std::clamp(layout.slot_count / kBudgetDivisor, 32U, kMaximumArmedSlots)),
      minimum_per_zone_(std::clamp(budget_ * 3 / 4 / allocator.get_zone_count(), 2U, 6U)),
      is_armed_(layout.slot_count) {}

std::optional<uint32_t> ArmedSlots::find_free_slot(uint32_t zone) const {
  const auto it = zones_.find(zone);
  if (it == zones_.end()) return std::nullopt;
  for (const Slot& armed : it->second.slots) {
    if (allocator_.is_free(armed.slot)) return armed.slot;
  }
  return std::nullopt;
}

void ArmedSlots::begin_write(uint32_t slot, bool is_batch) {
  const uint32_t id = allocator_.get_zone(slot);
  Zone& zone = zones_[id];
  zone.id = id;
  if (is_batch) {
    begin_copy(id);
  } else {
    ++zone.write_count;
    ++write_count_;
  }
  if (is_armed_[slot]) std::ranges::find(zone.slots, slot, &Slot::slot)->is_being_written = true;
}

void ArmedSlots::begin_copy(uint32_t zone) {
  mark_zone_dirty(zone).copy_end_time = get_now() + kCopyIdleTimeout;
}

ArmedSlots::Zone& ArmedSlots::mark_zone_dirty(uint32_t id) {
  Zone& zone = zones_[id];
  zone.id = id;
  zone.is_dirty = true;
  zone.unlink();
  zones_by_use_.push_back(zone);
  return zone;
}

bool ArmedSlots::end_write(uint32_t slot) {
  Zone& zone = mark_zone_dirty(allocator_.get_zone(slot));
  if (!is_armed_[slot]) return false;
  Slot& armed = *std::ranges::find(zone.slots, slot, &Slot::slot);
  armed.is_being_written = false;
  return journal_.is_durable(armed.arm_position);
}

bool ArmedSlots::needs_refill(uint32_t slot) const {
  const Zone& zone = zones_.at(allocator_.get_zone(slot));
  if (zone.extra_count < kBusyExtraCount) return false;
  const uint32_t attainable_count =
      std::min(minimum_per_zone_ + zone.extra_count, allocator_.get_free_count(zone.id));
  return count_free_slots(zone) < divide_rounding_up(attainable_count, 8);
}

uint32_t ArmedSlots::count_free_slots(const Zone& zone) const {
  return static_cast<uint32_t>(std::ranges::count_if(
      zone.slots, [&](const Slot& armed) { return allocator_.is_free(armed.slot); }));
}

void ArmedSlots::refill_zones() {
  std::vector<uint32_t> disarmed;
  for (auto it = zones_by_use_.rbegin(); it != zones_by_use_.rend() && it->is_dirty; ++it) {
    update_share(*it);
    const uint32_t target_count = minimum_per_zone_ + it->extra_count;
    const uint32_t free_count = trim_zone(*it, target_count, disarmed);
    arm_slots(*it, std::min(target_count, allocator_.get_free_count(it->id)) - free_count);
    it->is_dirty = false;
  }
  evict_zones(disarmed);
  journal_.append_slots(RecordType::disarm, disarmed);
}

void ArmedSlots::update_share(Zone& zone) const {
  const uint64_t elapsed_count = std::max<uint64_t>(write_count_ - zone.refill_write_count, 1);
  const uint64_t share_count = kWritesPerRefill * zone.write_count / elapsed_count;
  // A short interval is weak evidence, so it changes the average less.
  const uint64_t weight = std::min(elapsed_count + kWritesPerRefill / 16, kWritesPerRefill / 2);
  const uint64_t average =
      (share_count * weight + zone.extra_count * (kWritesPerRefill - weight)) / kWritesPerRefill;
  zone.extra_count = std::min(static_cast<uint32_t>(average), budget_ / 2);
  zone.write_count = 0;
  zone.refill_write_count = write_count_;
}

uint32_t ArmedSlots::trim_zone(Zone& zone, uint32_t free_limit, std::vector<uint32_t>& disarmed) {
  uint32_t free_count = 0;
  armed_count_ -= std::erase_if(zone.slots, [&](const Slot& armed) {
    if (armed.is_being_written) return false;
    if (allocator_.is_free(armed.slot) && free_count < free_limit) {
      ++free_count;
      return false;
    }
    is_armed_[armed.slot] = false;
    disarmed.push_back(armed.slot);
    return true;
  });
  return free_count;
}

void ArmedSlots::arm_slots(Zone& zone, uint32_t count) {
  if (count == 0) return;
  std::vector<uint32_t> slots;
  if (get_now() < zone.copy_end_time && allocator_.get_zone_count() > 1) {
    for (uint32_t slot = allocator_.get_last_slot(zone.id); slots.size() < count; --slot) {
      if (allocator_.is_free(slot) && !is_armed_[slot]) slots.push_back(slot);
    }
  }
  for (uint32_t slot = allocator_.find_first_free(zone.id); slots.size() < count;
       slot = allocator_.find_next_free(slot)) {
    if (!is_armed_[slot]) slots.push_back(slot);
  }
  const JournalPosition position = journal_.append_slots(RecordType::arm, slots);
  for (const uint32_t slot : slots) {
    is_armed_[slot] = true;
    zone.slots.push_back({slot, position});
  }
  armed_count_ += count;
}

void ArmedSlots::evict_zones(std::vector<uint32_t>& disarmed) {
  while (armed_count_ > budget_ && !zones_by_use_.empty()) {
    Zone& zone = zones_by_use_.front();
    trim_zone(zone, 0, disarmed);
    zone.unlink();
    if (zone.slots.empty()) zones_.erase(uint32_t{zone.id});
  }
}

void ArmedSlots::append_snapshot() {
  std::vector<uint32_t> slots;
  for (const auto& [id, zone] : zones_) {
    for (const Slot& armed : zone.slots) slots.push_back(armed.slot);
  }
  journal_.append_slots(RecordType::arm, slots);
}

}  // namespace evac::store
