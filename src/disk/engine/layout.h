#pragma once

#include "disk/engine/block_store.h"

namespace evac::store {

inline constexpr uint32_t kFormatVersion = 1;
inline constexpr uint64_t kMinimumDeviceSize = 8 * kMiB;
inline constexpr uint32_t kMaximumExtentBlocks = 1U << 24U;
/// A header page followed by the data of one block.
inline constexpr size_t kSlotSize = kPageSize + kBlockSize;
/// The superblock and every journal page are stored twice, back to back.
inline constexpr size_t kPagePairSize = 2 * kPageSize;

/// Written once, when the disk is formatted.
struct Superblock {
  uint32_t format_version = kFormatVersion;
  Uuid cluster_id;
  Uuid uuid;
  uint64_t size_bytes = 0;
  uint32_t extent_blocks = 0;
};

/// The position of everything on a disk: superblock, two journal halves, slots.
struct Layout : Superblock {
  explicit Layout(const Superblock& superblock);

  uint64_t get_journal_offset(uint32_t half, uint32_t page_index) const {
    return (1 + uint64_t{half} * half_page_count + page_index) * kPagePairSize;
  }
  uint64_t get_slot_offset(uint32_t slot) const {
    return get_journal_offset(2, 0) + uint64_t{slot} * kSlotSize;
  }

  uint32_t half_page_count;
  uint32_t slot_count;
};

/// Reads and validates the superblock, or writes a new one if the device is blank.
Task<Result<Layout>> load_layout(Device& device, StoreOptions options);

}  // namespace evac::store
