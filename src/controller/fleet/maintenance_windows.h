#pragma once

#include <functional>
#include <map>

#include "map/map_state.h"

namespace evac {

/// Adds the removal of the windows that `is_selected` to `transaction`, each with an event that
/// starts with `verb`.
void close_windows(const MapState& state, std::string_view verb, Transaction& transaction,
                   const std::function<bool(const MaintenanceWindow&)>& is_selected);

Duration get_time_left(const MaintenanceWindow& window);

/// Expires the maintenance windows by the monotonic clock of one leader.
class WindowCountdown {
 public:
  /// Adds the removal of expired windows, or now and then the time that is left of the others.
  void add_changes(const MapState& state, Transaction& transaction);

 private:
  /// By the encoding of a window, without its `time_left`.
  std::map<std::string, TimePoint> deadlines_;
};

}  // namespace evac
