#pragma once

#include "map/map_state.h"

namespace evac {

/// Returns the addresses of up to nine online storage servers. The racks take turns, so a rack
/// that is cut off has a minority of them.
std::vector<std::string> select_revocation_witnesses(const MapState& state);

/// Caches the witnesses, because their selection visits every disk.
class RevocationWitnessCache {
 public:
  const std::vector<std::string>& list_witnesses(const MapState& state, TimePoint now);

 private:
  std::vector<std::string> witnesses_;
  TimePoint expiry_time_;
};

}  // namespace evac
