#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/method.h"

/// Requests to controllers whose map has the format of an earlier release; see
/// docs/operations/upgrading.md.
namespace evac {

inline constexpr Duration kDiskCheckReportInterval = 200ms;
/// The time in which a server that has just started finds its disks and reports them.
inline constexpr Duration kFirstDiskCheckTimeout = 3s;

struct MapFormatResponse {
  static constexpr size_t kPositionalFieldCount = 1;

  uint8_t format_version = 0;
};

enum class DiskCheckState : uint8_t { running = 0, passed = 1, failed = 2 };

/// Tells whether this release can read a disk. The check writes nothing.
struct DiskCheck {
  static constexpr size_t kPositionalFieldCount = 3;

  DiskId disk = DiskId::none;
  DiskCheckState state = DiskCheckState::running;
  std::string failure_cause;
};

/// Each shard sends this to every controller until one responds with kMapFormatVersion.
struct ReportDiskChecksRequest {
  static constexpr Method kMethod = Method::report_disk_checks;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = MapFormatResponse;

  std::vector<DiskCheck> checks;
};

/// Raises the map to kMapFormatVersion, after which the servers migrate their disks. Idempotent.
/// ErrorCode::retry while a disk check runs, and ErrorCode::conflict if one has failed.
struct FinishUpgradeRequest {
  static constexpr Method kMethod = Method::finish_upgrade;
  static constexpr size_t kPositionalFieldCount = 0;
  using Response = MapFormatResponse;

  /// Ignores the disk checks.
  bool is_forced = false;
};

}  // namespace evac
