#include "disk/health/evidence.h"

#include <algorithm>
#include <cmath>

#include "disk/health/risk_model.h"

namespace evac {
namespace {

/// 8 errors in 4 intervals flag a disk. The limits are lower by 0.5 because the counts decay.
constexpr double kFaultErrorLimit = 7.5;
constexpr double kFaultIntervalLimit = 3.5;
constexpr double kAlarmEvidence = 2.5;
/// One failed self-test can be one bad sector, which flags no disk.
constexpr double kFailedSelfTestLimit = 3;
constexpr double kUsedSparePercentLimit = 80;

double get_level(const HealthHistory& history, size_t counter_index) {
  return static_cast<double>((history.latest.*kMediaCounters[counter_index].field).value_or(0));
}

}  // namespace

double compute_counter_evidence(const HealthHistory& history, size_t counter_index) {
  const double level = get_level(history, counter_index);
  const double growth = history.growth[counter_index];
  if (level == 0 && growth == 0) return 0;
  return risk_model::kLevelWeights[counter_index] * std::log1p(level) +
         risk_model::kGrowthWeights[counter_index] * std::log1p(growth);
}

double compute_level_evidence(const HealthHistory& history, size_t counter_index) {
  const auto field = kLevelCounters[counter_index].field;
  const auto level = static_cast<double>((history.latest.*field).value_or(0));
  if (field == &HealthSample::failed_self_tests) return level / kFailedSelfTestLimit;
  if (field == &HealthSample::used_spare_percent) return level / kUsedSparePercentLimit;
  // The FARM counters have the indices and the limits of their attributes.
  return std::log1p(level) / std::log1p(risk_model::kLevelLimits.at(counter_index));
}

double compute_media_evidence(const HealthHistory& history) {
  // Pending and offline uncorrectable sectors are often the same sectors, so they do not add up.
  static_assert(kMediaCounters[2].ata_attribute_id == 197 &&
                kMediaCounters[3].ata_attribute_id == 198);
  double evidence =
      compute_counter_evidence(history, 0) + compute_counter_evidence(history, 1) +
      std::max(compute_counter_evidence(history, 2), compute_counter_evidence(history, 3));
  for (size_t index = 0; index < risk_model::kLevelLimits.size(); ++index) {
    const double level = get_level(history, index);
    if (level == 0) continue;
    evidence = std::max(evidence, std::log1p(level) / std::log1p(risk_model::kLevelLimits[index]));
  }
  // They often describe the same defects as the media counters, so they do not add up.
  for (size_t index = 0; index < kLevelCounterCount; ++index) {
    evidence = std::max(evidence, compute_level_evidence(history, index));
  }
  return evidence;
}

double compute_alarm_evidence(const HealthHistory& history) {
  return history.latest.alarms.value_or(0) != 0 ? kAlarmEvidence : 0;
}

double compute_fault_evidence(const FaultHistory& faults) {
  return std::min(faults.error_count / kFaultErrorLimit,
                  faults.interval_count / kFaultIntervalLimit);
}

}  // namespace evac
