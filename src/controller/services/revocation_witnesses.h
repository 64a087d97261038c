#pragma once

#include "map/map_state.h"

namespace evac {

/// Returns the addresses of up to nine online storage servers. The racks take turns, so a rack
/// that is cut off has a minority of them.
std::vector<std::string> select_revocation_witnesses(const MapState& state);

}  // namespace evac
