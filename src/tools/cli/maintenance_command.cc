#include <fmt/ranges.h>

#include "protocol/maintenance_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr Duration kMaintenanceProbeTimeout = 2s;
constexpr Duration kAssessmentTimeout = 30s;
constexpr Duration kMaintenancePollInterval = 500ms;

struct MaintenanceOptions {
  std::vector<std::string> servers;
  std::vector<std::string> racks;
  std::vector<std::string> hosts;
  Duration duration = StartMaintenanceRequest().duration;
  bool is_forced = false;
  bool is_waiting = false;
};

Result<std::vector<MaintenanceTarget>> list_targets(Invocation& invocation,
                                                    const MaintenanceOptions& options) {
  std::vector<MaintenanceTarget> targets;
  targets.reserve(options.servers.size() + options.racks.size() + options.hosts.size());
  for (const auto& name : options.servers) targets.push_back({MaintenanceScope::server, name});
  for (const auto& name : options.racks) targets.push_back({MaintenanceScope::rack, name});
  for (const auto& name : options.hosts) targets.push_back({MaintenanceScope::host, name});
  if (targets.empty()) return invocation.make_usage_error("pass --server, --rack or --host");
  return targets;
}

std::string describe_targets(const std::vector<MaintenanceTarget>& targets) {
  std::vector<std::string> texts(targets.size());
  std::ranges::transform(targets, texts.begin(), describe_target);
  return fmt::to_string(fmt::join(texts, " "));
}

Task<std::vector<std::string>> list_responsive_controllers(ClusterSession& session) {
  const std::vector<RpcClient*>& connections = session.get_controllers().get_connections();
  const ListMaintenanceRequest request;
  std::vector<Task<Result<MaintenanceRecord>>> probes;
  probes.reserve(connections.size());
  for (RpcClient* connection : connections) {
    probes.push_back(run_with_timeout(kMaintenanceProbeTimeout, connection->call(request)));
  }
  const auto answers = co_await wait_for_all(std::move(probes));
  std::vector<std::string> addresses;
  for (size_t index = 0; index < answers.size(); ++index) {
    if (answers[index]) addresses.push_back(connections[index]->get_address());
  }
  co_return addresses;
}

Result<StartMaintenanceRequest::Response> request_assessment(ClusterSession& session,
                                                             StartMaintenanceRequest request,
                                                             bool is_waiting) {
  for (std::vector<std::string> printed_hazards;; session.wait_for(kMaintenancePollInterval)) {
    request.controllers = session.get_loop().run(list_responsive_controllers(session));
    auto response = EVAC_TRY(session.call_controller(request, kAssessmentTimeout));
    if (!is_waiting || response.hazards.empty() || response.end_time) return response;
    if (std::exchange(printed_hazards, response.hazards) != response.hazards) {
      print_diagnostic("Waiting: {}\n", response.hazards.front());
    }
  }
}

Result<void> start_maintenance(Invocation& invocation, ClusterSession& session,
                               const MaintenanceOptions& options, bool is_check_only) {
  const std::vector<MaintenanceTarget> targets = EVAC_TRY(list_targets(invocation, options));
  const auto response = EVAC_TRY(request_assessment(
      session, {targets, options.duration, is_check_only, options.is_forced}, options.is_waiting));
  const bool is_safe = response.hazards.empty();
  std::string text = fmt::format("{} to stop {}: {} disks", is_safe ? "Safe" : "Not safe",
                                 describe_targets(targets), response.disk_count);
  for (const std::string& process : response.processes) text += ", the " + process;
  for (const std::string& hazard : response.hazards) text += "\n  " + hazard;
  Json end_time;
  if (response.end_time) {
    end_time = format_utc_time(*response.end_time);
    text += "\nUnder maintenance until " + format_utc_time(*response.end_time);
  }
  print_result(invocation,
               {{"is_safe", is_safe},
                {"hazards", response.hazards},
                {"disk_count", response.disk_count},
                {"processes", response.processes},
                {"end_time", end_time}},
               text);
  if (is_safe || response.end_time) return {};
  return make_error(ErrorCode::conflict, "do not stop {} now; --wait waits until it is safe",
                    describe_targets(targets));
}

Result<void> end_maintenance(Invocation& invocation, ClusterSession& session,
                             const MaintenanceOptions& options) {
  const std::vector<MaintenanceTarget> targets = EVAC_TRY(list_targets(invocation, options));
  const MaintenanceRecord before = EVAC_TRY(session.call_controller(ListMaintenanceRequest{}));
  EVAC_TRY(session.call_controller(EndMaintenanceRequest{targets}));
  std::vector<MaintenanceTarget> ended;
  for (const MaintenanceTarget& target : targets) {
    if (std::ranges::count(before.windows, target, &MaintenanceWindow::target) > 0) {
      ended.push_back(target);
    } else {
      print_diagnostic("Warning: {} was not under maintenance; see `evac maintenance list`\n",
                       describe_target(target));
    }
  }
  print_result(invocation, {{"ended_count", ended.size()}},
               ended.empty() ? "" : "Ended the maintenance of " + describe_targets(ended));
  return {};
}

Result<void> list_maintenance(Invocation& invocation, ClusterSession& session) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"SCOPE", "NAME", "UNTIL", "OPERATOR"}};
  for (const auto& window : EVAC_TRY(session.call_controller(ListMaintenanceRequest{})).windows) {
    const TableRow& row = rows.emplace_back(
        TableRow{std::string(get_scope_name(window.target.scope)), window.target.name,
                 format_utc_time(window.end_time), window.operator_name});
    document.push_back(
        {{"scope", row[0]}, {"name", row[1]}, {"end_time", row[2]}, {"operator", row[3]}});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_maintenance_commands(Command root) {
  const auto options = std::make_shared<MaintenanceOptions>();
  Command group = root.add_group("maintenance", "Stop servers or racks safely, without a repair");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto function) {
    return group
        .add_command(name, description,
                     {fmt::format("evac maintenance {} --server storage-0", name),
                      fmt::format("evac maintenance {} --rack rack-3 --host 10.0.0.2", name)},
                     make_cluster_action(function, options))
        .add_list({"--server", "NAME", "Storage servers, with all else on their machines"},
                  options->servers)
        .add_list({"--rack", "NAME", "Racks, with all storage servers in them"}, options->racks)
        .add_list({"--host", "HOST", "Machines by address, such as one that runs only etcd"},
                  options->hosts);
  };
  const auto make_start_function = [](bool is_check_only) {
    return [=](Invocation& invocation, ClusterSession& session, const MaintenanceOptions& values) {
      return start_maintenance(invocation, session, values, is_check_only);
    };
  };
  add_command("check", "Exit with status 0 if stopping is safe now", make_start_function(true))
      .add_flag("--wait", "Wait until it is safe", options->is_waiting);
  add_command("start", "If stopping is safe now, reserve it and postpone the repair of the disks",
              make_start_function(false))
      .add_option({"--for", "DURATION", "Length of the window, at most 24h (default: 1h)"},
                  options->duration, parse_positive_duration)
      .add_flag("--wait", "Wait until it is safe", options->is_waiting)
      .add_flag("--force", "Start the window even if stopping is unsafe", options->is_forced);
  add_command("end", "End maintenance windows", end_maintenance);
  group.add_command("list", "List the open maintenance windows", {"evac maintenance list"},
                    make_cluster_action(list_maintenance));
}

}  // namespace evac
