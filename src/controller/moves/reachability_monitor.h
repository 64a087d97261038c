#pragma once

#include "controller/controller_state.h"

namespace evac {

/// Finds the shards that send heartbeats but cannot take part in a copy, as behind a firewall.
class ReachabilityMonitor {
 public:
  explicit ReachabilityMonitor(ControllerState& controller) : controller_(controller) {}

  /// Examines the write set of `extent`, whose move has failed `failure_count` times in a row.
  void report_failure(ExtentId extent, const Error& error, uint32_t failure_count);
  /// In ascending order.
  std::vector<DiskId> list_unreachable_disks() const;

 private:
  Task<void> probe_shard(DiskId disk, std::string address);

  ControllerState& controller_;
  /// By address: the consecutive failures of the probes in progress.
  std::map<std::string, uint32_t> probe_failure_counts_;
  /// By address: until when a shard that answers probes, but cannot reach its sources, is avoided.
  std::map<std::string, TimePoint> exclusion_ends_;
  TaskScope probes_;
};

}  // namespace evac
