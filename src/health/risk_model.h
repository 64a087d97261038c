#pragma once

#include <array>

#include "health/health_sample.h"

/// Initial parameters, chosen from the published prevalence of each counter.
namespace evac::risk_model {

inline constexpr double kGrowthHalfLifeDays = 14;
inline constexpr double kReallocatedSectorLimit = 260;
inline constexpr std::array<double, kMediaCounterCount> kLevelWeights = {0.08, 0.2, 0.1, 0.05};
inline constexpr std::array<double, kMediaCounterCount> kGrowthWeights = {0.12, 0.3, 0.1, 0.05};

}  // namespace evac::risk_model
