#include "disk/health/risk.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "disk/health/evidence.h"

namespace evac {
namespace {

/// Disks also fail without warning, so clean telemetry does not mean zero risk.
constexpr double kBaselineRisk = 0.01;
/// Low enough that placement still uses disks that have no SMART interface.
constexpr double kUnknownRisk = 0.05;
constexpr double kSlowRisk = 0.2;
constexpr double kMaximumUnflaggedRisk = 0.49;

constexpr double kMaximumBatchRisk = 0.4;
/// The fraction of a normal batch that is failed or flagged at any time.
constexpr double kNormalBatchFailureFraction = 0.02;
/// The fraction above normal at which a batch has kMaximumBatchRisk.
constexpr double kSevereBatchExcessFraction = 0.1;

constexpr std::array<std::pair<DeviceAlarm, const char*>, 5> kAlarmDescriptions = {{
    {kSelfAssessmentFailed, "SMART self-assessment failed"},
    {kSpareExhausted, "spare capacity is below its threshold"},
    {kReliabilityDegraded, "reliability is degraded"},
    {kReadOnly, "media is read-only"},
    {kMemoryBackupFailed, "volatile memory backup failed"},
}};

/// Maps evidence 0 to risk 0 and evidence 1 to kFlagRisk.
double convert_to_risk(double evidence) { return 1 - std::exp2(-evidence * evidence); }

/// Combines sources of risk as independent probabilities, and collects their explanations.
class RiskAccumulator {
 public:
  void add_risk(double risk) { complement_ *= 1 - risk; }
  /// Reasons are sorted by descending `weight`.
  void add_reason(double weight, std::string text) {
    reasons_.emplace_back(weight, std::move(text));
  }
  void add_explained_risk(double risk, std::string text) {
    add_risk(risk);
    add_reason(risk, std::move(text));
  }

  double get_risk() const { return 1 - complement_; }

  std::vector<std::string> take_reasons() {
    std::ranges::sort(reasons_, std::greater{});
    std::vector<std::string> texts;
    texts.reserve(reasons_.size());
    for (auto& [weight, text] : reasons_) texts.push_back(std::move(text));
    return texts;
  }

 private:
  double complement_ = 1 - kBaselineRisk;
  std::vector<std::pair<double, std::string>> reasons_;
};

void add_media_risk(const HealthHistory& history, RiskAccumulator& accumulator) {
  const double evidence = compute_media_evidence(history);
  const double risk = convert_to_risk(evidence);
  accumulator.add_risk(risk);
  for (size_t index = 0; index < kMediaCounterCount; ++index) {
    const uint64_t level = (history.latest.*kMediaCounters[index].field).value_or(0);
    const double growth = std::round(history.growth[index]);
    if (level == 0 && growth == 0) continue;
    std::string text = fmt::format("{}: {}", kMediaCounters[index].name, level);
    if (growth > 0) text += fmt::format(" (recent growth: {:.0f})", growth);
    const double share = evidence > 0 ? compute_counter_evidence(history, index) / evidence : 0;
    accumulator.add_reason(risk * share, std::move(text));
  }
  for (size_t index = 0; index < kLevelCounterCount; ++index) {
    const uint64_t level = (history.latest.*kLevelCounters[index].field).value_or(0);
    if (level == 0) continue;
    accumulator.add_reason(convert_to_risk(compute_level_evidence(history, index)),
                           fmt::format("{}: {}", kLevelCounters[index].name, level));
  }
}

void add_alarm_risk(const HealthHistory& history, RiskAccumulator& accumulator) {
  for (const auto& [alarm, description] : kAlarmDescriptions) {
    if ((history.latest.alarms.value_or(0) & alarm) == 0) continue;
    accumulator.add_explained_risk(convert_to_risk(compute_alarm_evidence(history)),
                                   fmt::format("device alarm: {}", description));
  }
}

void add_fault_risk(const FaultHistory& faults, RiskAccumulator& accumulator) {
  if (faults.interval_count < 0.5) return;
  accumulator.add_explained_risk(
      convert_to_risk(compute_fault_evidence(faults)),
      fmt::format("recent I/O and checksum errors: {:.0f}, in {:.0f} one-second intervals (since "
                  "server start: read_errors={} write_errors={} checksum_errors={})",
                  faults.error_count, faults.interval_count, faults.reported.read_errors,
                  faults.reported.write_errors, faults.reported.checksum_errors));
}

void add_batch_risk(const RiskContext& context, RiskAccumulator& accumulator) {
  // One failure shows no correlation, whatever the size of the batch.
  const double excess_count =
      context.batch_failure_count - 1.0 - kNormalBatchFailureFraction * context.batch_size;
  if (excess_count <= 0) return;
  const double excess_fraction = excess_count / (context.batch_size + 1.0);
  accumulator.add_explained_risk(
      kMaximumBatchRisk * std::min(1.0, excess_fraction / kSevereBatchExcessFraction),
      fmt::format("firmware batch: {} of {} other disks are failed or flagged",
                  context.batch_failure_count, context.batch_size));
}

}  // namespace

RiskAssessment assess_risk(const HealthHistory& history, const RiskContext& context) {
  RiskAccumulator accumulator;
  add_media_risk(history, accumulator);
  add_alarm_risk(history, accumulator);
  add_fault_risk(history.faults, accumulator);
  add_batch_risk(context, accumulator);
  if (context.is_slow) accumulator.add_explained_risk(kSlowRisk, "much slower than the fleet");
  if (!history.has_current_telemetry) {
    accumulator.add_explained_risk(kUnknownRisk, "no current SMART data: health is unknown");
  }

  double risk = accumulator.get_risk();
  if (history.is_flagged) {
    if (risk < kFlagRisk) {
      accumulator.add_reason(0, "still flagged: the evidence was higher before");
    }
    risk = std::max(risk, kFlagRisk);
  } else if (!history.acknowledgement) {
    risk = std::min(risk, kMaximumUnflaggedRisk);
  } else if (risk >= kFlagRisk) {
    accumulator.add_reason(0, "acknowledged by undrain: not flagged until telemetry gets worse");
  }
  return {.risk = risk, .is_flagged = history.is_flagged, .reasons = accumulator.take_reasons()};
}

}  // namespace evac
