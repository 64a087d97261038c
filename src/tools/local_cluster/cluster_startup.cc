#include "tools/local_cluster/cluster_startup.h"

#include "protocol/storage_messages.h"
#include "tools/local_cluster/process_control.h"

namespace evac {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kRequestTimeout = 500ms;
/// The kernel closes the sockets of a process shortly after it releases its lock.
constexpr Duration kPortReleaseTimeout = 500ms;
constexpr Duration kListenTimeout = 60s;
constexpr Duration kEtcdJoinTimeout = 3s;
/// Applies to each shard, and includes the time to write new disk files in full.
constexpr Duration kRegistrationTimeout = 5min;
/// The controllers learn within this time that the disks belong to a lost map.
constexpr Duration kForeignDiskReportTime = 1s;
constexpr Duration kStalledRecoveryTimeout = 2s;
/// A long repair continues in the background.
constexpr Duration kRecoveryTimeout = 15s;

/// Calls `attempt` until it succeeds, fails permanently or `timeout` has passed.
Result<void> retry_while_transient(Duration timeout, const std::function<Result<void>()>& attempt) {
  const TimePoint deadline = get_now() + timeout;
  while (true) {
    Result<void> result = attempt();
    if (result || !is_transient(result.error().code) || get_now() >= deadline) return result;
    // The loop has to run meanwhile, because failed connections are reopened in the background.
    EventLoop::get_current().run([]() -> Task<void> { co_await sleep_for(kPollInterval); }());
  }
}

Result<void> check_running(std::span<const LocalProcess> processes) {
  for (const LocalProcess& process : processes) {
    if (find_process_id(process)) continue;
    return make_error(ErrorCode::io_error, "{} exited during start-up; {}", process.name,
                      format_log_tail(process));
  }
  return {};
}

/// Repeats `probe` until it succeeds. Fails at once if one of `watched_processes` exits.
Result<void> wait_for_process(const LocalProcess& process,
                              std::span<const LocalProcess> watched_processes, Duration timeout,
                              const std::function<Result<void>()>& probe) {
  Result<void> result = retry_while_transient(timeout, [&]() -> Result<void> {
    Result<void> probe_result = probe();
    if (!probe_result) EVAC_TRY(check_running(watched_processes));
    return probe_result;
  });
  if (result || !is_transient(result.error().code)) return result;
  return make_error(ErrorCode::timeout, "{} is not ready after {}: {}; {}", process.name,
                    format_duration(timeout), result.error().message, format_log_tail(process));
}

Result<void> probe_listeners(ClusterSession& session, const LocalProcess& process,
                             TimePoint start_time) {
  TcpNetwork network;
  Result<void> status;
  for (const std::string& address : process.addresses) {
    const auto stream =
        session.get_loop().run(run_with_timeout(kRequestTimeout, network.connect(address)));
    // An etcd member that waits for its peers may listen on only one of its addresses.
    if (stream && process.role == "etcd" && get_now() > start_time + kEtcdJoinTimeout) return {};
    if (!stream) status = std::unexpected(stream.error());
  }
  return status;
}

Result<void> probe_shard(ClusterSession& session, const std::string& address) {
  EVAC_TRY(session.get_loop().run(run_with_timeout(
      kRequestTimeout, session.get_connections().get_client(address).call(ProbeShardRequest{}))));
  return {};
}

/// Fails if the cluster cannot serve until an operator has reconciled its map.
Result<void> check_map(ClusterSession& session) {
  const std::optional<std::string> loss = session.describe_map_loss(kRequestTimeout);
  if (loss) return make_error(ErrorCode::conflict, "{}", *loss);
  return {};
}

/// Each controller has its own view of the other processes.
bool is_any_process_missed(ClusterSession& session) {
  const auto is_outage = [](const HealthCheck& check) {
    return check.code.ends_with("_down") || check.code == "no_leader";
  };
  return std::ranges::any_of(
      session.get_controllers().get_connections(), [&](RpcClient* controller) {
        const Result<ClusterStatus> status = session.get_loop().run(
            run_with_timeout(kRequestTimeout, controller->call(GetStatusRequest{})));
        return !status || std::ranges::any_of(status->checks, is_outage);
      });
}

/// Restarted replicas count as degraded until they have compared versions with their peers, and
/// the controllers take a moment to notice that the other processes have started.
Result<void> wait_for_recovery(ClusterSession& session) {
  const TimePoint deadline = get_now() + kRecoveryTimeout;
  uint64_t lowest_count = UINT64_MAX;
  TimePoint improvement_time;
  while (true) {
    const ClusterStatus status = EVAC_TRY(session.call_controller(GetStatusRequest{}, 60s));
    const bool is_starting = is_any_process_missed(session);
    if (status.extents_degraded == 0 && !status.leader.empty() && !is_starting) return {};
    if (status.extents_degraded < lowest_count || is_starting) improvement_time = get_now();
    lowest_count = std::min(lowest_count, status.extents_degraded);
    if (get_now() > std::min(deadline, improvement_time + kStalledRecoveryTimeout)) return {};
    session.wait_for(kPollInterval);
  }
}

/// A ring that awaits a missing disk starts in the background.
Result<void> wait_for_flash_devices(ClusterSession& session) {
  const TimePoint deadline = get_now() + kRecoveryTimeout;
  while (get_now() < deadline &&
         std::ranges::count(EVAC_TRY(session.list_flash_devices()), FlashCondition::starting,
                            &DiskSummary::flash_condition) > 0) {
    session.wait_for(kPollInterval);
  }
  return {};
}

}  // namespace

Result<void> check_ports(std::span<const LocalProcess> processes) {
  EventLoop loop;
  for (const LocalProcess& process : processes) {
    std::vector<std::string> addresses = process.addresses;
    if (!process.http_address.empty()) addresses.push_back(process.http_address);
    for (const std::string& address : addresses) {
      EVAC_TRY(retry_while_transient(kPortReleaseTimeout, [&]() -> Result<void> {
        const auto listener = TcpNetwork().listen(address);
        if (listener) return {};
        return make_error(ErrorCode::unavailable, "the port of {} is not available: {}",
                          process.name, listener.error().message);
      }));
    }
  }
  return {};
}

Result<void> start_processes(ClusterSession& session, std::span<const LocalProcess> processes) {
  for (const LocalProcess& process : processes) EVAC_TRY(spawn_process(process));
  const TimePoint start_time = get_now();
  for (const LocalProcess& process : processes) {
    EVAC_TRY(wait_for_process(process, processes, kListenTimeout,
                              [&] { return probe_listeners(session, process, start_time); }));
  }
  return {};
}

bool is_upgrade_pending(ClusterSession& session) {
  const Result<ClusterStatus> status = session.call_controller(GetStatusRequest{}, kRequestTimeout);
  return status && std::ranges::count(status->checks, "upgrade_pending", &HealthCheck::code) > 0;
}

Result<void> wait_until_serving(ClusterSession& session, const ClusterLayout& layout) {
  bool is_pending = false;
  for (const LocalProcess& process : layout.get_processes()) {
    if (process.role != "storage") continue;
    for (const std::string& address : process.addresses) {
      EVAC_TRY(wait_for_process(process, layout.get_processes(), kRegistrationTimeout,
                                [&]() -> Result<void> {
                                  Result<void> probe = probe_shard(session, address);
                                  if (probe) return {};
                                  is_pending = is_upgrade_pending(session);
                                  if (is_pending) return {};
                                  EVAC_TRY(check_map(session));
                                  return probe;
                                }));
      if (is_pending) return check_running(layout.get_processes());
    }
  }
  EVAC_TRY(wait_for_recovery(session));
  EVAC_TRY(wait_for_flash_devices(session));
  if (EVAC_TRY(session.list_disks()).empty()) session.wait_for(kForeignDiskReportTime);
  EVAC_TRY(check_map(session));
  return check_running(layout.get_processes());
}

Result<void> check_new_disks(ClusterSession& session, const ClusterLayout& layout) {
  const std::vector<DiskSummary> disks =
      EVAC_TRY(session.call_controller(ListDisksRequest{.includes_log_devices = true})).disks;
  const ClusterOptions& options = layout.get_options();
  const uint32_t expected_count =
      options.count_data_disks_per_server() + (options.flash_size > 0 ? 1 : 0);
  for (const LocalProcess& process : layout.get_processes()) {
    const auto disk_count = std::ranges::count_if(
        disks, [&](const DiskSummary& disk) { return disk.record.server == process.name; });
    if (process.role != "storage" || disk_count >= expected_count) continue;
    return make_error(ErrorCode::io_error, "{} opened {} of its {} disks; {}", process.name,
                      disk_count, expected_count, format_log_tail(process));
  }
  return {};
}

}  // namespace evac
