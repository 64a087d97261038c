#pragma once

#include <functional>

#include "map/map_state.h"

namespace evac {

/// Adds the removal of the windows that `is_selected` to `transaction`, each with an event that
/// starts with `verb`.
void close_windows(const MapState& state, std::string_view verb, Transaction& transaction,
                   const std::function<bool(const MaintenanceWindow&)>& is_selected);

}  // namespace evac
