#include "roles/role_config.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

void print_settings(const Invocation& invocation, const Settings& settings) {
  print_result(invocation,
               {{"evacuation_paused", settings.is_evacuation_paused},
                {"rebalancing", settings.is_rebalancing_enabled},
                {"latency_ratio", settings.latency_ratio},
                {"grace_period_seconds", to_seconds(settings.grace_period)},
                {"scrub_period_seconds", to_seconds(settings.scrub_period)}},
               format_table({{"evacuation", settings.is_evacuation_paused ? "paused" : "running"},
                             {"rebalancing", settings.is_rebalancing_enabled ? "on" : "off"},
                             {"latency-ratio", fmt::to_string(settings.latency_ratio)},
                             {"grace-period", format_exact_duration(settings.grace_period)},
                             {"scrub-period", format_exact_duration(settings.scrub_period)}}));
}

Result<void> show_settings(Invocation& invocation, ClusterSession& session) {
  print_settings(
      invocation,
      EVAC_TRY(session.call_controller(GetStatusRequest{.allows_outdated_map = false})).settings);
  return {};
}

Result<void> update_settings(Invocation& invocation, ClusterSession& session,
                             const UpdateSettingsRequest& request) {
  if (!request.is_rebalancing_enabled && !request.latency_ratio && !request.grace_period &&
      !request.scrub_period) {
    return invocation.make_usage_error("expected at least one setting");
  }
  print_settings(invocation, EVAC_TRY(session.call_controller(request)));
  return {};
}

}  // namespace

void register_settings_commands(Command root) {
  Command settings = root.add_command("settings", "Show or change the cluster-wide settings",
                                      {"evac settings", "evac settings set --grace-period 5m"},
                                      make_cluster_action(show_settings));
  settings.add_command("show", "Show the settings", {"evac settings show --json"},
                       make_cluster_action(show_settings));
  const auto request = std::make_shared<UpdateSettingsRequest>();
  settings
      .add_command("set", "Change settings",
                   {"evac settings set --latency-ratio 1.5", "evac settings set --rebalancing off"},
                   make_cluster_action(update_settings, request))
      .add_option({"--latency-ratio", "RATIO",
                   "Limit of client p99 during planned moves, as a multiple of p99 without them"},
                  request->latency_ratio, parse_latency_ratio)
      .add_option({"--grace-period", "DURATION",
                   "Time for which a disk may be offline before its extents are copied elsewhere"},
                  request->grace_period, parse_duration)
      .add_option({"--scrub-period", "DURATION", "Time in which the scrubber reads every block"},
                  request->scrub_period, parse_duration)
      .add_option({"--rebalancing", "on|off", "Move extents from full disks to empty ones"},
                  request->is_rebalancing_enabled, parse_boolean);
}

}  // namespace evac
