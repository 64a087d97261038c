#include "simulation/scenario/scenario.h"

#include "simulation/scenario/fault_schedule.h"
#include "simulation/scenario/operator_actions.h"
#include "tools/fsck/cluster_check.h"

namespace evac::simulation {
namespace {

/// Virtual time for the cluster to start, and to recover once the faults have stopped.
constexpr Duration kConvergenceTimeout = 60s;
/// The longest time for which a fault can have delayed a message, commit or disk request.
constexpr Duration kFaultExpiryTime = 5s;
constexpr Duration kRunTimeout = 10min;
/// Far above what any run needs, unless a process spins.
constexpr uint64_t kMaximumEventCount = 10'000'000;
constexpr Duration kPollInterval = 500ms;

/// Drives the phases of a run, from a host that no fault affects.
class Supervisor {
 public:
  Supervisor(Testbed& testbed, Network& network)
      : testbed_(testbed),
        network_(network),
        connections_(network),
        controllers_(connections_, testbed.cluster.get_controller_addresses()),
        actions_(testbed, connections_, controllers_) {}

  Task<Result<void>> run_phases() {
    EVAC_CO_TRY(co_await wait_until_success("start", &Supervisor::check_registration));
    EVAC_CO_TRY(co_await actions_.create_volume(false));
    EVAC_CO_TRY(co_await actions_.create_volume(true));
    EVAC_CO_TRY(co_await actions_.fill_disks(network_));
    EVAC_CO_TRY(co_await testbed_.snapshots.create_initial_snapshots(network_));
    co_await run_fault_phase();
    testbed_.plan.burst_period = kPollInterval;
    co_await sleep_for(kFaultExpiryTime);

    EVAC_CO_TRY(co_await wait_until_success("recovery", &Supervisor::check_recovery));
    TaskScope sampling;
    if (testbed_.plan.io_timeout == SaturationMonitor::kIoTimeout) {
      sampling.spawn(testbed_.workload.get_saturation_monitor().run());
    }
    testbed_.workload.require_success();
    co_await sleep_for(3 * testbed_.plan.burst_period);
    EVAC_CO_TRY(co_await testbed_.snapshots.replace_snapshot(network_));
    EVAC_CO_TRY(co_await wait_until_success("stop of clients", &Supervisor::check_clients_stopped));
    sampling.cancel_all();
    // The verification rewrites every block, which would hide the damage that remains.
    EVAC_CO_TRY(co_await wait_until_success("cleanup", &Supervisor::check_final_state));
    EVAC_CO_TRY(co_await testbed_.snapshots.verify_snapshots(network_));
    co_await testbed_.workload.verify_volumes(network_);
    EVAC_CO_TRY(co_await testbed_.snapshots.verify_snapshots(network_));
    co_return co_await wait_until_success("cleanup", &Supervisor::check_final_state);
  }

 private:
  using Check = Task<Result<void>> (Supervisor::*)();

  Task<Result<void>> wait_until_success(std::string_view phase, Check check) {
    log_message(LogLevel::debug, "waiting for the {}", phase);
    const TimePoint deadline = get_now() + kConvergenceTimeout;
    while (true) {
      const Result<void> result = co_await (this->*check)();
      if (result) co_return {};
      log_message(LogLevel::debug, "{} is incomplete: {}", phase, result.error().message);
      if (get_now() >= deadline) {
        co_return make_error(ErrorCode::timeout, "no {} within timeout={}s: {}", phase,
                             to_seconds(kConvergenceTimeout), result.error().message);
      }
      co_await sleep_for(kPollInterval);
    }
  }

  Task<void> run_fault_phase() {
    TaskScope tasks;
    tasks.spawn(inject_random_faults(testbed_, controllers_));
    tasks.spawn(actions_.run_random_actions());
    tasks.spawn(testbed_.snapshots.run_operator(network_));
    testbed_.monitor.force_reclamation(testbed_.plan.is_reclamation_forced);
    co_await sleep_for(testbed_.plan.fault_phase);
    testbed_.monitor.force_reclamation(false);
  }

  Task<Result<void>> check_registration() {
    const auto list =
        EVAC_CO_TRY(co_await controllers_.call(ListDisksRequest{.includes_log_devices = true}));
    if (list.disks.size() == testbed_.cluster.get_slots().size()) co_return {};
    co_return make_error(ErrorCode::retry, "disk_count={} are registered", list.disks.size());
  }

  Task<Result<void>> check_recovery() {
    co_await actions_.restore_cluster_health();
    const Revision revision = testbed_.database.get_revision();
    const ClusterStatus status = EVAC_CO_TRY(co_await controllers_.call(GetStatusRequest{}));
    if (status.health != ClusterHealth::ok || status.moves_active != 0 ||
        status.revision < revision) {
      co_return make_error(ErrorCode::retry,
                           "health={} min_copies={} moves_active={} extents_blocked={} {}",
                           std::to_underlying(status.health), status.min_copies,
                           status.moves_active, status.extents_blocked, status.blocked_reason);
    }
    const auto list = EVAC_CO_TRY(co_await controllers_.call(ListDisksRequest{}));
    for (const DiskSummary& disk : list.disks) {
      const bool is_in_service = disk.state == DiskState::active;
      if (disk.state == DiskState::offline || (is_in_service && disk.record.is_slow) ||
          (!is_in_service && disk.extent_count != 0)) {
        co_return make_error(ErrorCode::retry, "{} has state={} is_slow={} extent_count={}",
                             disk.record.id, std::to_underlying(disk.state), disk.record.is_slow,
                             disk.extent_count);
      }
    }
    if (!testbed_.monitor.is_fully_replicated()) {
      co_return make_error(ErrorCode::corrupt, "an acknowledged write lacks its third copy");
    }
    co_return {};
  }

  Task<Result<void>> check_clients_stopped() {
    if (testbed_.workload.try_stopping()) co_return {};
    co_return make_error(ErrorCode::retry, "a request is in progress");
  }

  Task<Result<void>> check_final_state() {
    EVAC_CO_TRY(co_await check_recovery());
    EVAC_CO_TRY(testbed_.monitor.check_space());
    // Like `evac fsck`, it uses no connection from before a server's power loss.
    RpcClientPool connections(network_);
    const auto report = EVAC_CO_TRY(co_await check_cluster(controllers_, connections));
    const bool has_new_damage = has_clean_report_ && report.metadata_pages_repaired > 0;
    if (report.errors.empty() && report.min_copies == kReplicaCount && !has_new_damage) {
      has_clean_report_ = true;
      co_return testbed_.monitor.check_space();
    }
    const auto error = make_error(
        ErrorCode::corrupt, "check_cluster: min_copies={} metadata_pages_repaired={} {}",
        report.min_copies, report.metadata_pages_repaired, fmt::join(report.errors, "; "));
    // The check starts repairs, so a repetition would hide what it has found.
    if (!has_only_injected_damage(report)) testbed_.simulator.report_failure(error.error().message);
    co_return error;
  }

  bool has_only_injected_damage(const ClusterCheckReport& report) const {
    const std::string disk = fmt::format("{} ", testbed_.damaged_disk);
    return testbed_.damaged_disk != DiskId::none && report.min_copies >= kReplicaCount - 1 &&
           std::ranges::all_of(report.errors,
                               [&](const std::string& error) { return error.contains(disk); });
  }

  Testbed& testbed_;
  Network& network_;
  RpcClientPool connections_;
  ControllerClient controllers_;
  OperatorActions actions_;
  bool has_clean_report_ = false;
};

Task<void> supervise_run(Testbed& testbed, Network& network, bool& is_complete) {
  Supervisor supervisor(testbed, network);
  // Each initial snapshot waits for a burst of writes.
  const Duration timeout = kRunTimeout + testbed.plan.burst_period *
                                             static_cast<int>(testbed.plan.initial_snapshot_count);
  const Result<void> result = co_await run_with_timeout(timeout, supervisor.run_phases());
  if (!result) testbed.simulator.report_failure(result.error().message);
  is_complete = true;
}

}  // namespace

ScenarioResult run_scenario(uint64_t seed) {
  Testbed testbed(seed);
  Simulator& simulator = testbed.simulator;
  bool is_complete = false;
  const Machine supervisor(simulator, testbed.fabric, "supervisor", [&](Network& network) {
    return supervise_run(testbed, network, is_complete);
  });
  while (!is_complete && !simulator.get_failure()) {
    EVAC_CHECK(simulator.run_event());
    if (simulator.get_event_count() > kMaximumEventCount) {
      simulator.report_failure(fmt::format("event_count exceeds limit={}", kMaximumEventCount));
    }
  }
  uint64_t cutover_count = 0;
  for (const auto& [key, totals] : testbed.map.get_totals()) cutover_count += totals.cutover_count;
  // A wrong answer is the more informative failure, so it takes precedence.
  const Result<void> histories = testbed.workload.check_histories(testbed.snapshots.list_reads());
  return {.failure = histories ? simulator.get_failure() : histories.error().message,
          .trace_hash = simulator.get_trace_hash(),
          .request_count = testbed.workload.get_successful_count(),
          .cutover_count = cutover_count,
          .floor_count = testbed.monitor.get_floor_count(),
          .migration_count = testbed.workload.get_migration_count(),
          .snapshot_count = testbed.snapshots.count_ready_snapshots(),
          .saturation_timeout_count = testbed.workload.get_saturation_timeout_count(),
          .virtual_milliseconds = static_cast<uint64_t>(simulator.get_elapsed() / 1ms)};
}

}  // namespace evac::simulation
