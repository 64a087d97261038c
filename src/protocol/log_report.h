#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace evac {

/// Returns the part of a disk's UUID that is the low half of its stream ids.
inline uint32_t get_disk_tag(Uuid disk) { return static_cast<uint32_t>(disk.low); }

/// A disk's part in the write log of its server; see docs/design/write-log.md. The totals start
/// when the disk is opened.
struct LogReport {
  static constexpr size_t kPositionalFieldCount = 11;

  /// The disk's ring accepts frames.
  bool is_ring_active = false;
  /// The ring is being read or formatted, or is lost and awaits the replay of its disks.
  bool is_ring_starting = false;
  /// No open disk is bound to the ring, and none can bind to it.
  bool is_ring_released = false;
  uint64_t ring_bytes = 0;
  uint64_t ring_used_bytes = 0;
  uint64_t ring_written_bytes = 0;

  /// These describe the client writes to the disk itself.
  uint64_t dirty_block_count = 0;
  uint64_t logged_write_count = 0;
  uint64_t direct_write_count = 0;
  /// The disk has opened without the rings of these hosts, and can still replay them.
  std::vector<Uuid> missing_hosts;
  /// Describes the disk's ring.
  bool has_frames_of_closed_disk = false;
  /// The tags of the open and closed disks that can be bound to the ring.
  /// Absent until the ring has been read, and while further disks can bind to it.
  std::optional<std::vector<uint32_t>> bound_disk_tags;
};

}  // namespace evac
