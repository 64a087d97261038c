#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "disk/health/field_parsers.h"
#include "disk/health/risk.h"

namespace evac {

/// The risk of one drive in a file, as of its last record.
struct DriveScore {
  std::string drive;
  RiskAssessment assessment;
  /// False if no record of the drive has health data.
  bool has_telemetry = false;
  /// The days from the first record at which the drive was flagged to its last record.
  std::optional<int64_t> days_since_first_flag;
};

/// The daily records of one drive, added in any order. Equal records on consecutive days share one
/// entry, so a file in date order needs memory only for the records that change.
class DriveSeries {
 public:
  /// Limit of the magnitude of `day`, within the range of WallTime.
  static constexpr int64_t kMaximumDay = 100000;

  /// Indexed like kMediaCounters.
  using Counters = std::array<std::optional<uint64_t>, kMediaCounterCount>;

  void add_record(RecordTime time, const Counters& counters);
  /// Replays the records through update_history, by time and then by ascending counters.
  DriveScore compute_score(std::string drive) const;

 private:
  struct Run {
    int32_t first_day = 0;
    int32_t last_day = 0;
    int32_t second = 0;
    Counters counters;
  };

  std::vector<Run> runs_;
};

}  // namespace evac
