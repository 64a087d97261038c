#include "controller/fleet/disk_risk.h"

namespace evac {

RiskAssessment assess_disk(const DiskRecord& record, const RiskContext& context) {
  RiskAssessment assessment = assess_risk(record.health, context);
  if (!record.external_risk) return assessment;
  const double risk = *record.external_risk;
  assessment.reasons.insert(
      risk > assessment.risk ? assessment.reasons.begin() : assessment.reasons.end(),
      fmt::format("external score {:.2f} (drains at {:.2f})", risk, kFlagRisk));
  assessment.risk = std::max(assessment.risk, risk);
  assessment.is_flagged |= risk >= kFlagRisk && risk > record.acknowledged_external_risk;
  return assessment;
}

}  // namespace evac
