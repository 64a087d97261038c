#pragma once

#include <functional>

#include "disk/engine/superblock.h"

namespace evac::store {

/// Overwrites the disk with zeros, its superblock last. Until then the superblock marks the disk as
/// partly erased and records where to resume. If pages cannot be written, it overwrites all others,
/// keeps the superblock and fails.
Task<Result<void>> erase_device(Device& device, Superblock superblock,
                                std::function<void(uint64_t erased_bytes)> report_progress);

/// Overwrites a device without a superblock with zeros. It stays blank if that is interrupted.
Task<Result<void>> erase_blank_device(Device& device);

}  // namespace evac::store
