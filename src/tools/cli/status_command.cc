#include <cmath>
#include <map>

#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr Duration kProbeTimeout = 3s;
constexpr Duration kStatusPollInterval = 500ms;
/// The controllers can still report the state from before a restart that has just begun.
constexpr Duration kStabilityPeriod = 1s;

struct StatusOptions {
  bool is_waiting = false;
  Duration timeout = 1h;
};

std::vector<TableRow> describe_disks(const std::vector<DiskSummary>& disks) {
  std::map<DiskState, size_t> counts;
  uint64_t used_bytes = 0;
  uint64_t held_bytes = 0;
  uint64_t capacity_bytes = 0;
  for (const DiskSummary& disk : disks) {
    ++counts[disk.state];
    if (disk.record.is_lost()) continue;
    used_bytes += disk.used_bytes;
    held_bytes += disk.held_bytes;
    capacity_bytes += disk.record.capacity_bytes;
  }
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [state, count] : counts) {
    parts.push_back(fmt::format("{} {}", count, get_state_name(state)));
  }
  const std::string holds =
      held_bytes == 0 ? ""
                      : fmt::format("; reserved volumes hold {} more", format_size(held_bytes));
  return {{"Disks", disks.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "))},
          {"Space", fmt::format("{} of {} used, counting every copy{}", format_size(used_bytes),
                                format_size(capacity_bytes), holds)}};
}

std::string describe_growth(const CapacityStatus& capacity) {
  if (!capacity.growth_bytes_per_day) return "not measured yet";
  const double daily_bytes = *capacity.growth_bytes_per_day;
  return fmt::format(
      "{}{} a day over the last {}{}", daily_bytes < 0 ? "-" : "",
      format_size(std::llround(std::abs(daily_bytes))), format_duration(capacity.growth_window),
      capacity.time_until_full ? "; full in " + format_duration(*capacity.time_until_full) : "");
}

std::vector<TableRow> describe_capacity(const CapacityStatus& capacity) {
  if (capacity.limit_bytes == 0) return {};
  const auto describe_limit = [&](uint64_t limit_bytes) -> std::string {
    if (limit_bytes == 0) return "no, fewer than 3 servers would remain";
    return fmt::format("{}, up to {} of data", capacity.is_within(limit_bytes) ? "yes" : "no",
                       format_size(limit_bytes));
  };
  return {
      {"Data", fmt::format("{} of at most {}, counting one copy",
                           format_size(capacity.stored_bytes), format_size(capacity.limit_bytes))},
      {"Growth", describe_growth(capacity)},
      {"Room for a storm",
       fmt::format("{} (disks to drain: {})", describe_limit(capacity.storm_limit_bytes),
                   capacity.storm_disk_count)},
      {"Room for a rack loss",
       fmt::format("{} (without {})", describe_limit(capacity.rack_loss_limit_bytes),
                   capacity.largest_rack)}};
}

std::string format_batches(const std::vector<BatchStatus>& batches) {
  std::vector<TableRow> rows = {
      {"MODEL", "FIRMWARE", "DISKS", "FLAGGED", "COPY LIMIT", "LOSS WOULD DESTROY"}};
  for (const BatchStatus& batch : batches) {
    rows.push_back({batch.model, batch.firmware + (batch.is_suspect ? " (suspect)" : ""),
                    fmt::to_string(batch.disk_count), fmt::to_string(batch.flagged_count),
                    fmt::to_string(batch.copy_limit), format_size(batch.bytes_with_all_copies)});
  }
  return format_table(rows);
}

std::string format_classes(const std::vector<ClassStatus>& classes) {
  std::vector<TableRow> rows = {{"CLASS", "DISKS", "DATA", "AT MOST", "BLOCKED", "MISPLACED"}};
  for (const ClassStatus& entry : classes) {
    rows.push_back({std::string(get_kind_name(entry.kind)), fmt::to_string(entry.disk_count),
                    format_size(entry.capacity.stored_bytes),
                    format_size(entry.capacity.limit_bytes), fmt::to_string(entry.extents_blocked),
                    fmt::to_string(entry.extents_misplaced)});
  }
  return format_table(rows);
}

std::string format_check(const HealthCheck& check) {
  // The table replaces the control characters in names.
  return '\n' +
         format_table({{fmt::format("{} ({}): {}", check.code, get_severity_name(check.severity),
                                    check.message)},
                       {"  " + check.action}}) +
         '\n';
}

std::string describe_requests(const ClusterStatus& status) {
  if (status.waiting_request_count + status.failed_request_count == 0) return "";
  return fmt::format("; {} requests are waiting and {} have failed", status.waiting_request_count,
                     status.failed_request_count);
}

std::string format_status(const ClusterStatus& status, const std::vector<DiskSummary>& disks) {
  std::vector<TableRow> rows = {{"Health", std::string(get_health_name(status.health))},
                                {"Minimum copies", fmt::to_string(status.min_copies)}};
  std::ranges::move(describe_disks(disks), std::back_inserter(rows));
  std::ranges::move(describe_capacity(status.capacity), std::back_inserter(rows));
  rows.push_back({"Extents", fmt::format("{} in total, {} degraded, {} at risk, {} blocked",
                                         status.extent_count, status.extents_degraded,
                                         status.extents_at_risk, status.extents_blocked)});
  if (status.extents_blocked != 0) rows.push_back({"Blocked", describe_blocked_extents(status)});
  rows.push_back({"Evacuation", status.settings.is_evacuation_paused ? "paused" : "enabled"});
  rows.push_back({"Moves", fmt::format("{} active; {} cutovers and {} moved so far",
                                       status.moves_active, status.cutovers_total,
                                       format_size(status.blocks_moved_total * kBlockSize))});
  rows.push_back({"Client p99", describe_client_latency(status) + describe_requests(status)});
  rows.push_back({"Leader", status.leader.empty() ? "none" : status.leader});
  std::string text = format_table(rows);
  if (status.classes.size() > 1) text += "\n\n" + format_classes(status.classes);
  if (!status.batches.empty()) text += "\n\n" + format_batches(status.batches) + '\n';
  for (const HealthCheck& check : status.checks) text += format_check(check);
  return text;
}

bool is_restart_unsafe(const HealthCheck& check) {
  // Renewing certificates takes restarts, and an etcd member's outage starts as `info`.
  if (check.code == "certificate_expiring") return false;
  return check.severity != CheckSeverity::info || check.code == "etcd_member_down";
}

Task<Result<void>> check_controller(RpcClient& controller) {
  const ClusterStatus status =
      EVAC_CO_TRY(co_await controller.call(GetStatusRequest{.allows_outdated_map = false}));
  const auto check = std::ranges::find_if(status.checks, is_restart_unsafe);
  if (check == status.checks.end()) {
    if (status.leader.empty()) co_return make_error(ErrorCode::retry, "it knows no leader");
    co_return {};
  }
  co_return make_error(ErrorCode::retry, "health={} min_copies={} extents_blocked={} check={}",
                       get_health_name(status.health), status.min_copies, status.extents_blocked,
                       check->code);
}

/// Succeeds if the cluster tolerates the next restart.
Result<void> check_readiness(ClusterSession& session) {
  for (const std::string& address : session.get_config().controllers) {
    const Result<void> result = session.get_loop().run(run_with_timeout(
        kProbeTimeout, check_controller(session.get_connections().get_client(address))));
    if (!result) {
      return make_error(ErrorCode::retry, "controller {}: {}", address, result.error().message);
    }
  }
  for (const DiskSummary& disk : EVAC_TRY(session.list_disks())) {
    if (disk.state != DiskState::offline) continue;
    return make_error(ErrorCode::retry, "{} of server {} is offline", disk.record.id,
                      disk.record.server);
  }
  return {};
}

Result<void> wait_until_ready(ClusterSession& session, Duration timeout) {
  const TimePoint start_time = get_now();
  TimePoint last_failure_time = start_time;
  for (std::string shown_cause;; session.wait_for(kStatusPollInterval)) {
    const Result<void> readiness = check_readiness(session);
    if (readiness) {
      if (get_now() - last_failure_time >= kStabilityPeriod) return {};
      continue;
    }
    last_failure_time = get_now();
    const std::string& cause = readiness.error().message;
    if (last_failure_time - start_time >= timeout) {
      return make_error(ErrorCode::timeout, "the cluster is not ready after --timeout {}: {}",
                        format_exact_duration(timeout), cause);
    }
    if (std::exchange(shown_cause, cause) != cause) print_diagnostic("Waiting: {}\n", cause);
  }
}

/// Asks each controller why it gives no status.
HealthCheck diagnose_outage(ClusterSession& session) {
  const std::vector<RpcClient*>& controllers = session.get_controllers().get_connections();
  std::vector<Task<Result<ClusterStatus>>> calls;
  calls.reserve(controllers.size());
  for (RpcClient* controller : controllers) {
    calls.push_back(run_with_timeout(kProbeTimeout, controller->call(GetStatusRequest{})));
  }
  std::vector<std::string> causes;
  bool is_any_running = false;
  for (const auto& status : session.get_loop().run(wait_for_all(std::move(calls)))) {
    const RpcClient& controller = *controllers[causes.size()];
    is_any_running |= !controller.is_down();
    causes.push_back(fmt::format("{} ({})", controller.get_address(),
                                 status ? "it has just answered" : status.error().message));
  }
  const std::string text = fmt::format(
      "so no disk is drained or repaired and no volume is opened: {}", fmt::join(causes, ", "));
  if (is_any_running) {
    return {"controllers_not_ready", CheckSeverity::critical, "No controller is ready, " + text,
            "Start the etcd members, and read the controllers' logs."};
  }
  return {"no_controller", CheckSeverity::critical, "No controller answers, " + text,
          "Start the controllers, or correct `controllers` in the client configuration."};
}

void print_outage(const Invocation& invocation, const HealthCheck& check) {
  Json document = convert_to_json(ClusterStatus{});
  for (Json& unknown_value : document) unknown_value = nullptr;
  document["health"] = get_health_name(ClusterHealth::critical);
  document["checks"] = Json::array({convert_to_json(check)});
  print_result(invocation, document, "Health  critical\n" + format_check(check));
}

Result<void> show_status(Invocation& invocation, ClusterSession& session,
                         const StatusOptions& options) {
  if (options.is_waiting) EVAC_TRY(wait_until_ready(session, options.timeout));
  Result<ClusterStatus> response = session.call_controller(GetStatusRequest{});
  if (!response && is_transient(response.error().code)) {
    print_outage(invocation, diagnose_outage(session));
  }
  const ClusterStatus status = EVAC_TRY(std::move(response));
  std::string text;
  if (!invocation.is_json) {
    const ListDisksRequest request{.allows_outdated_map = true};
    text = format_status(status, EVAC_TRY(session.call_controller(request)).disks);
  }
  print_result(invocation, convert_to_json(status), text);
  return {};
}

Result<void> list_events(Invocation& invocation, ClusterSession& session,
                         const std::optional<DiskId>& selected_disk) {
  Json document = Json::array();
  std::vector<TableRow> rows = {{"TIME", "EVENT", "DISK", "MESSAGE"}};
  for (const EventRecord& event : EVAC_TRY(session.call_controller(ListEventsRequest{})).events) {
    if (selected_disk && event.disk != *selected_disk) continue;
    const Json& row = document.emplace_back(convert_to_json(event));
    rows.push_back({row["time"], event.kind, row["disk"], event.message});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_status_commands(Command root) {
  const auto options = std::make_shared<StatusOptions>();
  root.add_command("status", "Show the health of the cluster",
                   {"evac status", "evac status --json", "evac status --wait --timeout 10m"},
                   make_cluster_action(show_status, options))
      .add_flag("--wait", "First wait until every controller reports ok and no disk is offline",
                options->is_waiting)
      .add_option({"--timeout", "DURATION", "Limit of --wait (default: 1h)"}, options->timeout,
                  parse_positive_duration);
  const auto disk = std::make_shared<std::optional<DiskId>>();
  root.add_command("events", "Show why and when disks changed state, oldest first",
                   {"evac events", "evac events --disk disk-1 --json"},
                   make_cluster_action(list_events, disk))
      .add_option({"--disk", "ID", "Show only the events of this disk"}, *disk, parse_disk_id);
  register_audit_command(root);
  register_process_commands(root);
}

}  // namespace evac
