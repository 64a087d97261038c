#include "controller/fleet/maintenance_windows.h"

#include "controller/map/map_cache.h"
#include "protocol/maintenance_messages.h"

namespace evac {
namespace {

/// A change of the leader extends a window by up to this much, besides the time without a leader.
constexpr Duration kCountdownStep = 10s;

std::string make_window_key(MaintenanceWindow window) {
  window.time_left.reset();
  return encode_value(window);
}

}  // namespace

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

Duration get_time_left(const MaintenanceWindow& window) {
  return window.time_left.value_or(std::clamp<Duration>(window.end_time - get_wall_time(), 0s,
                                                        StartMaintenanceRequest::kMaximumDuration));
}

void WindowCountdown::add_changes(const MapState& state, Transaction& transaction) {
  const auto previous_deadlines = std::exchange(deadlines_, {});
  MaintenanceRecord maintenance = state.get_maintenance();
  bool is_step_due = false;
  for (MaintenanceWindow& window : maintenance.windows) {
    const std::string key = make_window_key(window);
    const Duration recorded = get_time_left(window);
    const auto previous = previous_deadlines.find(key);
    deadlines_[key] =
        previous != previous_deadlines.end() ? previous->second : get_now() + recorded;
    window.time_left = std::max<Duration>(deadlines_[key] - get_now(), 0s);
    is_step_due |= recorded - *window.time_left >= kCountdownStep;
  }
  const size_t change_count = transaction.changes.size();
  close_windows(state, "expired", transaction, [&](const MaintenanceWindow& window) {
    return get_now() >= deadlines_.at(make_window_key(window));
  });
  if (is_step_due && transaction.changes.size() == change_count) {
    add_guarded_change(transaction, state, encode_record(kMaintenanceKey, maintenance));
  }
}

}  // namespace evac
