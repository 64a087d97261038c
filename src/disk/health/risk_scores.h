#pragma once

#include <string_view>
#include <vector>

#include "protocol/admin_messages.h"

/// Risk scores from an operator's own health model; see docs/operations/monitoring.md.
namespace evac {

/// Callers of parse_risk_scores refuse larger input.
inline constexpr size_t kMaximumRiskScoreBytes = 4 * kMiB;

/// Parses a number in 0..1, or "none", which withdraws a score.
Result<std::optional<double>> parse_risk(std::string_view text);

/// Parses the JSON document {"risk": 0.9}; null withdraws the score.
Result<std::optional<double>> parse_risk_document(std::string_view text);

/// Parses a JSON array of objects, or CSV with a header, with the fields `id` and `risk`. Other
/// fields are ignored. An error names the element or row.
Result<std::vector<ExternalRisk>> parse_risk_scores(std::string_view text);

}  // namespace evac
