#include "controller/fleet/disk_risk.h"

#include "runtime/runtime.h"

namespace evac {
namespace {

/// A pushed score must change by this much to reverse a decision, so that noise does not.
constexpr double kSignificantChange = 0.099;

bool is_external_risk_overruled(const DiskRecord& record) {
  return record.external_risk >= kFlagRisk && record.acknowledged_external_risk >= kFlagRisk;
}

}  // namespace

RiskAssessment assess_disk(const DiskRecord& record, const RiskContext& context) {
  RiskAssessment assessment = assess_risk(record.health, context);
  if (!record.external_risk) return assessment;
  const double risk = *record.external_risk;
  const bool is_overruled = is_external_risk_overruled(record);
  const std::string effect =
      is_overruled ? "overruled by `undrain`" : fmt::format("drains at {:.2f}", kFlagRisk);
  assessment.reasons.insert(
      risk > assessment.risk ? assessment.reasons.begin() : assessment.reasons.end(),
      fmt::format("external score {:.2f} ({})", risk, effect));
  assessment.risk = std::max(assessment.risk, risk);
  assessment.is_flagged |= risk >= kFlagRisk && !is_overruled;
  return assessment;
}

bool set_external_risk(DiskRecord& record, std::optional<double> risk) {
  const double previous = std::exchange(record.external_risk, risk).value_or(0);
  double& acknowledged = record.acknowledged_external_risk;
  // No score is worse than 1, so that one always counts as worse.
  const bool is_worse = risk >= std::min(acknowledged + kSignificantChange, 1.0);
  acknowledged = is_worse ? 0 : std::min(acknowledged, risk.value_or(0));
  constexpr double kWithdrawnRisk = kFlagRisk - kSignificantChange;
  return previous >= kWithdrawnRisk && risk < kWithdrawnRisk &&
         record.drain_cause == DrainCause::risk_score && !record.health.is_flagged &&
         !record.is_lost() && cancel_drain(record);
}

bool cancel_drain(DiskRecord& record) {
  record.is_drain_recorded = false;
  record.is_refilled = false;
  record.incident_time.reset();
  return std::exchange(record.drain_cause, DrainCause::none) != DrainCause::none;
}

bool is_telemetry_overruled(const DiskRecord& record) {
  if (record.is_flagged()) return false;
  return is_external_risk_overruled(record) ||
         (record.health.acknowledgement && assess_risk(record.health, {}).risk >= kFlagRisk);
}

void set_firmware(DiskRecord& record, const std::string& firmware) {
  if (!record.firmware.empty() && record.firmware != firmware) {
    record.firmware_change_time = get_wall_time();
  }
  record.firmware = firmware;
}

}  // namespace evac
