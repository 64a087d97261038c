#pragma once

#include "disk/health/risk.h"

/// The strength of each source of evidence in a HealthHistory, on a common scale: 0 is none and 1
/// flags the disk. See docs/reference/risk-score.md.
namespace evac {

/// Returns the evidence from the level and growth of kMediaCounters[`counter_index`] alone.
double compute_counter_evidence(const HealthHistory& history, size_t counter_index);
double compute_media_evidence(const HealthHistory& history);
double compute_alarm_evidence(const HealthHistory& history);
/// Reaches 1 only if errors are both numerous and spread over time, so a single burst does not.
double compute_fault_evidence(const FaultHistory& faults);
/// The evidence of one element of kLevelCounters, which compute_media_evidence includes.
double compute_level_evidence(const HealthHistory& history, size_t counter_index);

}  // namespace evac
