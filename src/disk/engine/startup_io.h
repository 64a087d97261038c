#pragma once

#include <functional>

#include "disk/device/device.h"

namespace evac::store {

/// Attempts after which an error counts as persistent. At an error rate of 0.5, one request in
/// four billion fails them all.
inline constexpr uint32_t kMaximumAttempts = 32;

/// Reads for start-up, which must not mistake a transient fault for the contents of the disk.
/// Repeats the read until `is_valid` accepts the bytes, the same bytes are returned twice in a row,
/// or the attempts are exhausted. Fails only if no attempt returned bytes.
Task<Result<Buffer>> read_until_stable(Device& device, uint64_t offset, size_t size,
                                       std::function<bool(const Buffer&)> is_valid);

}  // namespace evac::store
