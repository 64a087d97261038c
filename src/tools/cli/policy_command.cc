#include <fmt/format.h>

#include "tools/cli/commands.h"
#include "tools/cli/snapshot_lookup.h"

namespace evac {
namespace {

/// An unattended snapshot can wait out a guest's pause, instead of making the volume unsettled.
constexpr Duration kPolicyWriterTimeout = 60s;

using PolicyKey = std::pair<std::string, std::string>;

/// Returns the policies by their target and name.
Result<std::map<PolicyKey, SnapshotPolicy>> fetch_policies(ClusterSession& session,
                                                           const std::string& target) {
  std::map<PolicyKey, SnapshotPolicy> policies;
  for (const VolumeRecord& volume :
       EVAC_TRY(session.call_controller(ListSnapshotsRequest{target})).volumes) {
    for (const SnapshotPolicy& policy : volume.snapshots.policies) {
      policies[{policy.is_for_group ? volume.snapshots.group : volume.name, policy.name}] = policy;
    }
  }
  return policies;
}

Result<void> set_policy(Invocation& invocation, ClusterSession& session,
                        const SetSnapshotPolicyRequest& request) {
  EVAC_TRY(session.call_controller(request));
  print_result(invocation, {{"target", request.target}, {"name", request.name}},
               fmt::format("Policy {} takes a snapshot of {} every {}", request.name,
                           request.target, format_exact_duration(request.period)));
  return {};
}

Result<void> remove_policy(Invocation& invocation, ClusterSession& session,
                           const SetSnapshotPolicyRequest& request) {
  if (!EVAC_TRY(fetch_policies(session, request.target)).contains({request.target, request.name})) {
    return make_error(ErrorCode::not_found,
                      "'{}' has no policy '{}'; see `evac snapshot policy list`", request.target,
                      request.name);
  }
  EVAC_TRY(session.call_controller(SetSnapshotPolicyRequest{request.target, request.name}));
  print_result(
      invocation, {{"target", request.target}, {"name", request.name}},
      fmt::format("Removed policy {} of {}; its snapshots stay", request.name, request.target));
  return {};
}

Result<void> list_policies(Invocation& invocation, ClusterSession& session,
                           const SetSnapshotPolicyRequest& request) {
  Json document = Json::array();
  std::vector<TableRow> rows = {
      {"TARGET", "POLICY", "EVERY", "KEEP", "LOCK", "LAST SUCCESS", "ERROR"}};
  for (const auto& [key, policy] : EVAC_TRY(fetch_policies(session, request.target))) {
    const SnapshotOptions& options = policy.options;
    document.push_back({{"target", key.first},
                        {"name", policy.name},
                        {"every_seconds", to_seconds(policy.period)},
                        {"keep_seconds", to_seconds(options.keep_duration)},
                        {"lock_seconds", to_seconds(options.lock_duration)},
                        {"last_success_time", convert_time_to_json(policy.last_success_time)},
                        {"last_error", convert_text_to_json(policy.last_error)}});
    rows.push_back({key.first, policy.name, format_exact_duration(policy.period),
                    format_exact_duration(options.keep_duration),
                    options.lock_duration > 0s ? format_exact_duration(options.lock_duration) : "-",
                    policy.last_success_time ? format_utc_time(*policy.last_success_time) : "-",
                    policy.last_error});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_policy_commands(Command snapshot_group) {
  const auto request = std::make_shared<SetSnapshotPolicyRequest>();
  request->options.writer_timeout = kPolicyWriterTimeout;
  Command group = snapshot_group.add_group("policy", "Take snapshots on a schedule");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::string& example, auto function) {
    return group.add_command(name, description, {example}, make_cluster_action(function, request))
        .add_option({"NAME", "", "Name of the volume or group", Presence::required},
                    request->target, parse_text)
        .add_option({"POLICY", "", "Name of the policy, which starts those of its snapshots",
                     Presence::required},
                    request->name, parse_text);
  };
  add_snapshot_options(
      add_command("set", "Create or change a policy; existing snapshots stay as they are",
                  "evac snapshot policy set scans hourly --every 1h --keep 2d", set_policy)
          .add_option({"--every", "DURATION", "The period", Presence::required}, request->period,
                      parse_positive_duration),
      request->options, Presence::required);
  group
      .add_command("list", "List the policies and their last results",
                   {"evac snapshot policy list"}, make_cluster_action(list_policies, request))
      .add_option({"NAME", "", "Only those of this volume or group"}, request->target, parse_text);
  add_command("remove", "End a policy, and keep its snapshots",
              "evac snapshot policy remove scans hourly", remove_policy);
}

}  // namespace evac
