#pragma once

#include "map/maintenance.h"
#include "protocol/method.h"

/// Requests about planned outages, which controllers serve; see docs/operations/maintenance.md.
namespace evac {

/// Starts or extends a window for each target, if stopping them all is safe now.
struct StartMaintenanceRequest {
  static constexpr Method kMethod = Method::start_maintenance;
  static constexpr size_t kPositionalFieldCount = 5;
  static constexpr Duration kMaximumDuration = 24h;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 4;

    /// Why stopping is unsafe; empty if it is safe.
    std::vector<std::string> hazards;
    uint32_t disk_count = 0;
    /// The etcd members and controllers on the machines of the targets.
    std::vector<std::string> processes;
    /// Absent if no window was started.
    std::optional<WallTime> end_time;
  };

  std::vector<MaintenanceTarget> targets;
  Duration duration = 1h;
  bool is_check_only = false;
  /// Starts the windows in spite of hazards.
  bool is_forced = false;
  /// The addresses of the controllers that answer the sender.
  std::vector<std::string> controllers;
};

/// A target without a window is no error, because its window may have expired.
struct EndMaintenanceRequest {
  static constexpr Method kMethod = Method::end_maintenance;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = EmptyResponse;

  std::vector<MaintenanceTarget> targets;
};

struct ListMaintenanceRequest {
  static constexpr Method kMethod = Method::list_maintenance;
  static constexpr size_t kPositionalFieldCount = 0;
  using Response = MaintenanceRecord;
};

}  // namespace evac
