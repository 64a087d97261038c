#include "disk/health/drive_series.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace evac {

void DriveSeries::add_record(RecordTime time, const Counters& counters) {
  const auto run_day = static_cast<int32_t>(time.day);
  if (!runs_.empty() && runs_.back().second == time.second && runs_.back().counters == counters) {
    Run& run = runs_.back();
    if (run_day >= run.first_day - 1 && run_day <= run.last_day + 1) {
      run.first_day = std::min(run.first_day, run_day);
      run.last_day = std::max(run.last_day, run_day);
      return;
    }
  }
  runs_.push_back({run_day, run_day, time.second, counters});
}

DriveScore DriveSeries::compute_score(std::string drive) const {
  // Pairs of a day and an index into runs_.
  std::vector<std::pair<int32_t, size_t>> records;
  for (size_t index = 0; index < runs_.size(); ++index) {
    for (int32_t day = runs_[index].first_day; day <= runs_[index].last_day; ++day) {
      records.emplace_back(day, index);
    }
  }
  std::ranges::sort(records, {}, [&](const auto& record) {
    const Run& run = runs_[record.second];
    return std::tie(record.first, run.second, run.counters);
  });

  DriveScore score{.drive = std::move(drive)};
  HealthHistory history;
  for (const auto& [day, run_index] : records) {
    HealthSample sample{.time = WallTime(std::chrono::days(day))};
    for (size_t index = 0; index < kMediaCounterCount; ++index) {
      sample.*kMediaCounters[index].field = runs_[run_index].counters[index];
    }
    update_history(history, sample, {});
    if (history.is_flagged && !score.days_since_first_flag) {
      score.days_since_first_flag = records.back().first - day;
    }
  }
  score.assessment = assess_risk(history, {});
  score.has_telemetry = history.latest.has_telemetry();
  return score;
}

}  // namespace evac
