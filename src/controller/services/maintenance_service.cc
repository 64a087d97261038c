#include "controller/services/maintenance_service.h"

#include <fmt/ranges.h>

#include "config/units.h"
#include "controller/fleet/maintenance_windows.h"
#include "controller/fleet/stop_assessment.h"
#include "controller/moves/placement.h"

namespace evac {
namespace {

/// One transaction holds an event for each window.
constexpr size_t kMaximumWindowCount = Transaction::kMaximumSize / 2;
constexpr size_t kMaximumTargetLength = 255;

Result<void> validate_request(const MapState& state, const StartMaintenanceRequest& request) {
  if (request.duration <= 0s || request.duration > StartMaintenanceRequest::kMaximumDuration) {
    return make_error(ErrorCode::invalid_argument,
                      "duration={} must be positive and at most {}; drain the disks for a longer "
                      "outage",
                      format_exact_duration(request.duration),
                      format_exact_duration(StartMaintenanceRequest::kMaximumDuration));
  }
  if (request.targets.empty() || request.targets.size() > kMaximumWindowCount) {
    return make_error(ErrorCode::invalid_argument, "target_count={} is outside 1..{}",
                      request.targets.size(), kMaximumWindowCount);
  }
  for (const MaintenanceTarget& target : request.targets) {
    const auto is_covered = [&](const auto& element) {
      return element.second.presence != DiskPresence::removed &&
             covers_disk(target, element.second);
    };
    const bool is_host =
        target.scope == MaintenanceScope::host && target.name.size() <= kMaximumTargetLength;
    if (is_host || std::ranges::any_of(state.get_disks(), is_covered)) continue;
    return make_error(ErrorCode::not_found,
                      "the map records no disk with {:.300}; see `evac disk list`",
                      describe_target(target));
  }
  return {};
}

void remove_window(MaintenanceRecord& maintenance, const MaintenanceTarget& target) {
  std::erase_if(maintenance.windows, [&](const auto& window) { return window.target == target; });
}

}  // namespace

MaintenanceService::MaintenanceService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &MaintenanceService::start_maintenance);
  server.add_method(*this, &MaintenanceService::end_maintenance);
  server.add_method(*this, &MaintenanceService::list_maintenance);
}

Task<Result<StartMaintenanceRequest::Response>> MaintenanceService::start_maintenance(
    const StartMaintenanceRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  EVAC_CO_TRY(controller_.check_reconciled());
  EVAC_CO_TRY(check_heartbeats(controller_.fleet));
  EVAC_CO_TRY(validate_request(controller_.get_map(), request));
  const Revision assessed_revision = controller_.get_map().make_condition(kMaintenanceKey).revision;
  StartMaintenanceRequest::Response response = co_await assess_stop(controller_, request);
  if (response.disk_count == 0 && response.processes.empty() && response.hazards.empty()) {
    co_return make_error(ErrorCode::not_found, "no working disk, etcd member or controller has {}",
                         describe_target(request.targets.front()));
  }
  if (request.is_check_only || (!response.hazards.empty() && !request.is_forced))
    co_return response;

  response.end_time = get_wall_time() + request.duration;
  const std::string operator_name = peer->identity ? peer->identity->name : "";
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        if (state.make_condition(kMaintenanceKey).revision != assessed_revision) {
          return make_error(ErrorCode::retry, "another maintenance window has just changed");
        }
        MaintenanceRecord maintenance = state.get_maintenance();
        for (const MaintenanceTarget& target : request.targets) {
          remove_window(maintenance, target);
          maintenance.windows.push_back(
              {target, *response.end_time, operator_name, request.duration});
          transaction.changes.push_back(encode_event(
              "maintenance", DiskId::none,
              fmt::format("started for {} with duration={}{}", describe_target(target),
                          format_exact_duration(request.duration),
                          response.hazards.empty() ? "" : ", although stopping is unsafe")));
        }
        if (maintenance.windows.size() > kMaximumWindowCount) {
          return make_error(ErrorCode::conflict, "at most {} maintenance windows can be open",
                            kMaximumWindowCount);
        }
        add_guarded_change(transaction, state, encode_record(kMaintenanceKey, maintenance));
        return {};
      }));
  co_return response;
}

Task<Result<EmptyResponse>> MaintenanceService::end_maintenance(
    const EndMaintenanceRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        close_windows(state, "ended", transaction, [&](const MaintenanceWindow& window) {
          return std::ranges::count(request.targets, window.target) > 0;
        });
        return {};
      }));
  co_return EmptyResponse{};
}

Task<Result<MaintenanceRecord>> MaintenanceService::list_maintenance(
    const ListMaintenanceRequest& /*request*/) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  co_return controller_.get_map().get_maintenance();
}

void check_maintenance(const MapState& state, std::vector<HealthCheck>& checks) {
  std::vector<std::string> windows;
  for (const MaintenanceWindow& window : state.get_maintenance().windows) {
    windows.push_back(fmt::format("{} for another {}", describe_target(window.target),
                                  format_duration(get_time_left(window))));
  }
  if (windows.empty()) return;
  checks.push_back({"maintenance", CheckSeverity::info,
                    fmt::format("Offline disks are not repaired in {}", fmt::join(windows, ", ")),
                    "Run `evac maintenance end` when the work is done."});
}

}  // namespace evac
