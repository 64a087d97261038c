#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace evac {

enum class RingState : uint8_t {
  none,
  /// The ring is being read or formatted, or is lost and awaits the replay of its disks.
  starting,
  active,
  /// A request has failed or was late.
  stalled,
};

struct LogStatistics {
  /// These describe the ring that the store hosts.
  RingState ring_state = RingState::none;
  uint64_t ring_bytes = 0;
  uint64_t ring_used_bytes = 0;
  uint64_t ring_written_bytes = 0;
  /// The open disks that are bound to it.
  uint32_t ring_stream_count = 0;
  bool has_frames_of_closed_disk = false;
  /// The get_disk_tag of the open and closed disks that can be bound to it. Absent until the ring
  /// has been read.
  std::optional<std::vector<uint32_t>> bound_disk_tags;

  /// These describe the store's own client writes since its opening.
  uint64_t dirty_block_count = 0;
  uint64_t logged_write_count = 0;
  uint64_t direct_write_count = 0;
  uint32_t binding_count = 0;
  /// The hosts to which the store was bound when it opened.
  std::vector<Uuid> opening_hosts;
  /// The store is salvaged, because it has opened without the rings of these hosts.
  std::vector<Uuid> missing_hosts;
  /// One of them has opened since, and the store's next opening replays that ring.
  bool has_late_ring = false;
};

/// One store's part in the write log of its server; see docs/design/write-log.md.
class LogControl {
 public:
  virtual ~LogControl() = default;

  virtual LogStatistics get_log_statistics() const = 0;
  /// While it is false, no disk binds to this store's ring, and the bound ones leave it.
  virtual void set_log_host_eligible(bool is_eligible) = 0;
  /// Gives up the frames in the rings of LogStatistics::missing_hosts, like a put of a record.
  virtual void abandon_missing_rings() = 0;
};

}  // namespace evac
