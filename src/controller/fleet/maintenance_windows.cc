#include "controller/fleet/maintenance_windows.h"

#include "controller/map/map_cache.h"

namespace evac {

void close_windows(const MapState& state, std::string_view verb, Transaction& transaction,
                   const std::function<bool(const MaintenanceWindow&)>& is_selected) {
  MaintenanceRecord maintenance = state.get_maintenance();
  const auto close_window = [&](const MaintenanceWindow& window) {
    if (!is_selected(window)) return false;
    transaction.changes.push_back(
        encode_event("maintenance", DiskId::none,
                     fmt::format("{} for {}", verb, describe_target(window.target))));
    return true;
  };
  if (std::erase_if(maintenance.windows, close_window) == 0) return;
  add_guarded_change(transaction, state, encode_record(kMaintenanceKey, maintenance));
}

}  // namespace evac
