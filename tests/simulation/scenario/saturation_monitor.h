#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "simulation/scenario/copy_monitor.h"

namespace evac::simulation {

/// Finds the bursts that ask a hard disk for more work than it can do within `io_timeout`; see
/// journal/bugs/journal-7-write-timeout-in-burst.md.
class SaturationMonitor {
 public:
  /// The only `io_timeout` that a saturated disk may make a write exceed.
  static constexpr Duration kIoTimeout = 300ms;
  /// The limit of such timeouts in one run: about twice the highest count of the seeds in CI.
  static constexpr uint64_t kMaximumTimeoutCount = 32;

  explicit SaturationMonitor(const CopyMonitor& monitor) : monitor_(monitor) {}

  /// Samples the hard disks until it is cancelled.
  Task<void> run();
  /// True if one of `members`, or the host of one's ring, has been executing requests while it had
  /// client requests, for nearly all of the last kIoTimeout. An idle or hung disk is not saturated.
  bool has_saturated_disk(const std::set<Uuid>& members, bool has_write_log) const;

 private:
  struct Sample {
    /// See MonitoredDevice::get_oldest_request.
    uint64_t device_request = 0;
    uint32_t client_queue_length = 0;
    /// See LogStatistics::bound_disk_tags.
    std::vector<uint32_t> bound_disk_tags;
  };

  const CopyMonitor& monitor_;
  /// By disk, oldest first.
  std::map<Uuid, std::deque<Sample>> samples_;
};

}  // namespace evac::simulation
