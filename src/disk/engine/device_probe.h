#pragma once

#include <functional>

#include "disk/engine/layout.h"

namespace evac::store {

/// At any error rate, fewer than 2 reads in a billion fail kMaximumAttempts times and then see this
/// many reads of a probe succeed.
inline constexpr uint32_t kProbeReadCount = 8;

/// What the reads before a probe have returned.
enum class ReadFault : uint8_t {
  /// The same unexpected bytes. The probe then tolerates occasional errors.
  stable,
  /// Only errors or changing bytes, which the probe then does not tolerate.
  unstable,
};

using ReadFunction = std::function<Task<Result<void>>(uint64_t offset, Buffer destination)>;

/// Returns true if one copy of the superblock reads as valid `read_count` times in a row, so that
/// no fault of the whole device is in progress. Such a fault can end, so a failed or unexpected
/// read proves something about the medium only if it happens both before and after a successful
/// probe.
Task<bool> probe_device(ReadFunction read, const Layout& layout, ReadFault fault,
                        uint32_t read_count);

/// probe_device for a disk that is opening. A failed probe is ErrorCode::unavailable, after which
/// the opening is retried.
Task<Result<void>> check_device_reads(Device& device, const Layout& layout, ReadFault fault);

}  // namespace evac::store
