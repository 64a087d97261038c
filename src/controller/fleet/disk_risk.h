#pragma once

#include "disk/health/risk.h"
#include "map/records.h"

namespace evac {

/// Combines the built-in score of a disk with the one that the operator's own model has pushed.
RiskAssessment assess_disk(const DiskRecord& record, const RiskContext& context);

}  // namespace evac
