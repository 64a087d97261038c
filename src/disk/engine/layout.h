#pragma once

#include "disk/engine/block_store.h"

namespace evac::store {

/// A header page followed by the data of one block.
inline constexpr size_t kSlotSize = kPageSize + kBlockSize;
/// Every journal page is stored twice.
inline constexpr size_t kPagePairSize = 2 * kPageSize;
/// The fewest slots of a ring of the write log.
inline constexpr uint32_t kMinimumRingSize = 16;

/// The position of everything on a disk: superblock, two journal halves, slots.
struct Layout : Superblock {
  explicit Layout(const Superblock& superblock);

  uint64_t get_journal_offset(uint32_t half, uint32_t page_index) const {
    return (1 + uint64_t{half} * half_page_count + page_index) * kPagePairSize;
  }
  uint64_t get_slot_offset(uint32_t slot) const {
    return get_journal_offset(2, 0) + uint64_t{slot} * kSlotSize;
  }
  SlotRange get_ring() const { return log_ring.value_or(SlotRange()); }

  uint32_t half_page_count;
  uint32_t slot_count;
  /// Of a superblock copy that was valid when the disk was opened.
  uint64_t valid_copy_offset = 0;
};

}  // namespace evac::store
