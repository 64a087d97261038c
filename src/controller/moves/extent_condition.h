#pragma once

#include "controller/fleet/fleet.h"

namespace evac {

/// Why an extent needs a transition, in the order of the probability of losing it.
enum class Urgency : uint8_t {
  last_copy,
  repair,
  /// An open transition that no flagged or missing copy calls for.
  completion,
  three_flagged,
  two_flagged,
  one_flagged,
  rebalance,
};
inline constexpr size_t kUrgencyCount = std::to_underlying(Urgency::rebalance) + 1;

/// True if the move can be paused and throttled, and must leave the reserves of space alone.
constexpr bool is_planned(Urgency urgency) { return urgency >= Urgency::three_flagged; }

/// Returns the lowest number of available, verified and intact copies of any acknowledged write.
uint32_t count_copies(const Fleet& fleet, ExtentId extent, const ExtentEntry& entry);

/// True if two or more of `current` are flagged or lost.
bool is_at_risk(const Fleet& fleet, const ExtentEntry& entry);

/// Returns nothing if the extent is in order, or waits for an absent disk within its grace period.
std::optional<Urgency> classify_extent(const Fleet& fleet, const MapState& state, ExtentId extent,
                                       const ExtentEntry& entry);

}  // namespace evac
