#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "map/health_sample.h"

namespace evac {

/// Limit of the size of one smartctl document. `smartctl --json --xall` writes under 200 KiB.
inline constexpr size_t kMaximumSmartctlBytes = size_t{4} << 20U;

struct SmartctlReport {
  /// The serial number, or else the device name. Empty if the report has neither.
  std::string drive;
  /// Has no telemetry if smartctl could not read any. `time` is not set.
  HealthSample sample;
  /// smartctl's first message, which explains missing telemetry.
  std::string message;
  /// An earlier smartctl than 7.4 fails if it is asked for that log.
  bool supports_farm_log = false;
};

/// Parses the output of `smartctl --json` for an ATA, SCSI or NVMe device. The exit status of
/// smartctl is irrelevant: it is also nonzero for complete data from a healthy disk.
Result<SmartctlReport> parse_smartctl_json(std::string_view text);

/// True if `text` starts like such a report.
bool is_smartctl_json(std::string_view text);

}  // namespace evac
