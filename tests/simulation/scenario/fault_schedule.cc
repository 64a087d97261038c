#include "simulation/scenario/fault_schedule.h"

#include "simulation/scenario/disk_faults.h"

namespace evac::simulation {
namespace {

Task<void> create_fault(FaultKind kind, ProcessFaults& processes, DiskFaults& disks) {
  switch (kind) {
    case FaultKind::stop_machine:
      return processes.stop_machine();
    case FaultKind::pause_machine:
      return processes.pause_machine();
    case FaultKind::isolate_machine:
      return processes.isolate_machine();
    case FaultKind::cut_link:
      return processes.cut_link();
    case FaultKind::split_network:
      return processes.split_network();
    case FaultKind::isolate_former_members:
      return processes.isolate_former_members();
    case FaultKind::swap_disks:
      return disks.swap_disks();
    case FaultKind::confirm_disk_failure:
      return disks.confirm_disk_failure();
    case FaultKind::reset_connections:
      return processes.reset_connections();
    case FaultKind::shift_clock:
      return processes.shift_clock();
    case FaultKind::stop_map:
      return processes.stop_map();
    case FaultKind::compact_map:
      return processes.compact_map();
    case FaultKind::lose_all_power:
      return processes.lose_all_power();
    case FaultKind::slow_disk:
      return processes.slow_disk();
    case FaultKind::hang_disk:
      return processes.hang_disk();
    case FaultKind::kill_disk:
      return disks.kill_disk();
    case FaultKind::kill_two_disks:
      return disks.kill_two_disks();
    case FaultKind::empty_disk:
      return disks.empty_disk();
    case FaultKind::roll_back_disk:
      return disks.roll_back_disk();
    case FaultKind::fail_disk_requests:
      return disks.fail_disk_requests();
    case FaultKind::corrupt_disk:
      return disks.corrupt_disk();
  }
  std::unreachable();
}

Task<void> run_fault(Testbed& testbed, Task<void> fault) {
  co_await fault;
  testbed.snapshots.record_fault_end();
}

/// Most of virtual time is idle, so faults are aimed at bursts of requests and at map changes.
Task<void> wait_for_next_fault(Testbed& testbed) {
  Simulator& simulator = testbed.simulator;
  const Duration interval = testbed.plan.fault_interval;
  co_await sleep_for(simulator.draw_duration(interval / 20, 2 * interval));
  const uint64_t trigger = simulator.get_random().draw_below(3);
  if (trigger == 0) co_await wait_for_burst(simulator, testbed.plan);
  if (trigger == 1) co_await testbed.map_changed.wait(get_now() + interval);
  co_await sleep_for_jitter(simulator, testbed.plan);
}

}  // namespace

Task<void> inject_random_faults(Testbed& testbed, ControllerClient& controllers) {
  testbed.fabric.set_conditions(testbed.plan.network);
  testbed.database.set_conditions(testbed.plan.map);
  if (testbed.plan.network.spike_probability > 0 || testbed.plan.map.fault_probability > 0 ||
      testbed.plan.map.watch_lag_probability > 0) {
    testbed.workload.get_outage_log().record_host_fault(MapDatabase::kHost,
                                                        testbed.plan.fault_phase);
  }
  const ScopeExit restore_conditions([&] {
    testbed.fabric.set_conditions({.maximum_latency = testbed.plan.network.maximum_latency});
    testbed.database.set_conditions({});
  });
  ProcessFaults processes(testbed);
  DiskFaults disks(testbed, processes, controllers);
  TaskScope process_tasks;
  TaskScope disk_task;
  while (true) {
    co_await wait_for_next_fault(testbed);
    const FaultKind kind = testbed.simulator.draw_element(testbed.plan.fault_kinds);
    if (kind < FaultKind::kill_disk) {
      process_tasks.spawn(run_fault(testbed, create_fault(kind, processes, disks)));
    } else if (disk_task.is_empty()) {
      disk_task.spawn(run_fault(testbed, create_fault(kind, processes, disks)));
    }
  }
}

}  // namespace evac::simulation
