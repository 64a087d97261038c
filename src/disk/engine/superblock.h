#pragma once

#include "disk/engine/block_store.h"

namespace evac::store {

inline constexpr uint32_t kFormatVersion = 1;
inline constexpr uint64_t kMinimumDeviceSize = 8 * kMiB;
inline constexpr uint32_t kMaximumExtentBlocks = 1U << 24U;

/// Written once, when the disk is formatted.
struct Superblock {
  uint32_t format_version = kFormatVersion;
  Uuid cluster_id;
  Uuid uuid;
  uint64_t size_bytes = 0;
  uint32_t extent_blocks = 0;
};

/// Reads and validates the superblock, or writes a new one if the device is blank.
Task<Result<Superblock>> load_superblock(Device& device, StoreOptions options);

}  // namespace evac::store
