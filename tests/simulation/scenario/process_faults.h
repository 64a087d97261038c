#pragma once

#include "simulation/scenario/testbed.h"

namespace evac::simulation {

/// Faults that cost time but destroy no durable data, so any number may overlap. Each task undoes
/// its fault when it ends or is cancelled.
class ProcessFaults {
 public:
  explicit ProcessFaults(Testbed& testbed) : testbed_(testbed), simulator_(testbed.simulator) {}

  Task<void> stop_machine();
  Task<void> pause_machine();
  Task<void> isolate_machine();
  Task<void> cut_link();
  Task<void> split_network();
  /// Cuts off one client and the disks that the next cutover removes, before they learn of it.
  Task<void> isolate_former_members();
  Task<void> reset_connections();
  Task<void> shift_clock();
  Task<void> stop_map();
  Task<void> compact_map();
  Task<void> lose_all_power();
  Task<void> slow_disk();
  /// Lasts beyond the device deadline, so the held writes complete after they have expired.
  Task<void> hang_disk();

  /// Holds back what the clients send to every server except `server`, but not for so long that
  /// they give up their connections.
  Task<void> delay_other_requests(const Machine& server);
  /// Stops all clients until the task is cancelled, and drops their requests in flight.
  Task<void> stop_clients();
  /// Waits for as long as one fault lasts.
  WaitAwaiter sleep_for_fault() { return sleep_for(draw_fault_duration()); }

 private:
  using HostList = std::vector<std::string>;

  Duration draw_fault_duration();
  Task<void> hold_stopped(Machine& machine, StopKind kind);
  WaitAwaiter sleep_for_outage(const Machine& machine);
  Machine& draw_machine();
  std::vector<Machine*> list_machines();
  HostList list_hosts();
  /// Blocks both directions, or a random one.
  Task<void> hold_partition(HostList first_side, HostList second_side);
  Task<void> block_links(HostList sources, HostList destinations, Duration duration);

  Testbed& testbed_;
  Simulator& simulator_;
};

}  // namespace evac::simulation
