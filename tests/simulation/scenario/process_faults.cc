#include "simulation/scenario/process_faults.h"

#include <fmt/ranges.h>

namespace evac::simulation {

Task<void> ProcessFaults::stop_machine() {
  return hold_stopped(draw_machine(), simulator_.get_random().draw_bool(0.5)
                                          ? StopKind::kill
                                          : StopKind::power_loss);
}

Task<void> ProcessFaults::pause_machine() {
  Machine& machine = draw_machine();
  log_message(LogLevel::debug, "fault: pausing host={}", machine.get_host());
  testbed_.workload.record_fault(machine.get_host());
  machine.pause_process();
  const ScopeExit resume([&] { machine.resume_process(); });
  co_await sleep_for_outage(machine);
}

Task<void> ProcessFaults::isolate_machine() {
  const std::string host = draw_machine().get_host();
  HostList others = list_hosts();
  std::erase(others, host);
  // A host that loses only its controllers keeps serving with an outdated map.
  if (simulator_.get_random().draw_bool(0.5)) {
    std::erase_if(others,
                  [](const std::string& other) { return !other.starts_with("controller"); });
  }
  return hold_partition({host}, std::move(others));
}

Task<void> ProcessFaults::cut_link() {
  const HostList hosts = list_hosts();
  const std::string& host = draw_machine().get_host();
  return hold_partition({host}, {simulator_.draw_element(hosts)});
}

Task<void> ProcessFaults::split_network() {
  std::array<HostList, 2> sides;
  for (const std::string& host : list_hosts()) simulator_.draw_element(sides).push_back(host);
  return hold_partition(sides[0], sides[1]);
}

Task<void> ProcessFaults::isolate_former_members() {
  co_await testbed_.cutover_committed.wait();
  HostList island = {simulator_.draw_element(testbed_.clients).get_host()};
  for (const DiskId disk : testbed_.former_members) {
    island.push_back(testbed_.map.find_disk(disk)->server);
  }
  HostList others = list_hosts();
  std::erase_if(others, [&](const std::string& host) { return std::ranges::count(island, host); });
  co_await hold_partition(std::move(island), std::move(others));
}

Task<void> ProcessFaults::reset_connections() {
  const std::string& host = draw_machine().get_host();
  log_message(LogLevel::debug, "fault: resetting connections of host={}", host);
  testbed_.workload.record_fault(host);
  testbed_.workload.get_outage_log().record_host_fault(host, 0s);
  testbed_.fabric.reset_connections(host, 0.5);
  co_return;
}

Task<void> ProcessFaults::shift_clock() {
  const Duration magnitude = simulator_.draw_duration(10ms, 1000h);
  const Duration offset = simulator_.get_random().draw_bool(0.5) ? magnitude : -magnitude;
  Machine& machine = draw_machine();
  log_message(LogLevel::debug, "fault: shifting the clock of host={} by offset={}s",
              machine.get_host(), to_seconds(offset));
  machine.shift_wall_clock(offset);
  co_return;
}

Task<void> ProcessFaults::stop_map() {
  HostList controllers;
  for (const Machine& controller : testbed_.cluster.get_controllers()) {
    if (simulator_.get_random().draw_bool(0.7)) controllers.push_back(controller.get_host());
  }
  return hold_partition({MapDatabase::kHost}, std::move(controllers));
}

Task<void> ProcessFaults::compact_map() {
  log_message(LogLevel::debug, "fault: compacting the map");
  testbed_.database.compact_history();
  co_return;
}

Task<void> ProcessFaults::lose_all_power() {
  TaskScope outages;
  const bool includes_clients = simulator_.get_random().draw_bool(0.5);
  for (Machine* machine : list_machines()) {
    if (!includes_clients && machine->get_host().starts_with("client")) continue;
    outages.spawn(hold_stopped(*machine, StopKind::power_loss));
  }
  outages.spawn(stop_map());
  co_await outages.join();
}

Task<void> ProcessFaults::slow_disk() {
  DiskSlot& slot = simulator_.draw_element(testbed_.cluster.get_slots());
  const Duration latency = simulator_.draw_duration(10ms, 2s);
  log_message(LogLevel::debug, "fault: slowing server={} path={} latency={}s", slot.server_index,
              slot.path, to_seconds(latency));
  testbed_.cluster.inject_faults(slot, {.latency = latency});
  const ScopeExit heal([&] { testbed_.cluster.inject_faults(slot, {.latency = 0s}); });
  co_await sleep_for_fault();
}

Task<void> ProcessFaults::hang_disk() {
  DiskSlot& slot = simulator_.draw_element(testbed_.cluster.get_slots());
  const Duration duration = kDeviceDeadline + draw_fault_duration() / 2;
  log_message(LogLevel::debug, "fault: hanging server={} path={} duration={}s", slot.server_index,
              slot.path, to_seconds(duration));
  testbed_.cluster.inject_faults(slot, {.hang = Hang{}});
  const ScopeExit heal([&] { testbed_.cluster.inject_faults(slot, {.heal = true}); });
  co_await sleep_for(duration);
}

Task<void> ProcessFaults::delay_other_requests(const Machine& server) {
  HostList clients;
  HostList servers;
  for (const Machine& client : testbed_.clients) clients.push_back(client.get_host());
  for (const Machine& other : testbed_.cluster.get_servers()) {
    if (&other != &server) servers.push_back(other.get_host());
  }
  return block_links(std::move(clients), std::move(servers),
                     simulator_.draw_duration(100ms, 400ms));
}

Task<void> ProcessFaults::stop_clients() {
  log_message(LogLevel::debug, "fault: stopping all clients");
  for (Machine& client : testbed_.clients) {
    testbed_.workload.record_fault(client.get_host());
    testbed_.fabric.reset_connections(client.get_host(), 1);
    client.stop_process(StopKind::power_loss);
  }
  const ScopeExit start([&] {
    for (Machine& client : testbed_.clients) client.start_process();
  });
  co_await sleep_for(testbed_.plan.fault_phase);
}

Duration ProcessFaults::draw_fault_duration() {
  const Duration maximum = testbed_.plan.maximum_fault_duration;
  return simulator_.draw_duration(maximum / 100, maximum);
}

Task<void> ProcessFaults::hold_stopped(Machine& machine, StopKind kind) {
  testbed_.workload.record_fault(machine.get_host());
  log_message(LogLevel::debug, "fault: stopping host={} is_power_loss={}", machine.get_host(),
              kind == StopKind::power_loss);
  machine.stop_process(kind);
  const ScopeExit start([&] { machine.start_process(); });
  co_await sleep_for_outage(machine);
}

WaitAwaiter ProcessFaults::sleep_for_outage(const Machine& machine) {
  const Duration duration = draw_fault_duration();
  testbed_.workload.get_outage_log().record_host_fault(machine.get_host(), duration);
  return sleep_for(duration);
}

Machine& ProcessFaults::draw_machine() {
  const std::array groups = {&testbed_.cluster.get_servers(), &testbed_.cluster.get_servers(),
                             &testbed_.cluster.get_controllers(), &testbed_.clients};
  return simulator_.draw_element(*simulator_.draw_element(groups));
}

std::vector<Machine*> ProcessFaults::list_machines() {
  std::vector<Machine*> machines;
  for (auto* group :
       {&testbed_.cluster.get_servers(), &testbed_.cluster.get_controllers(), &testbed_.clients}) {
    for (Machine& machine : *group) machines.push_back(&machine);
  }
  return machines;
}

ProcessFaults::HostList ProcessFaults::list_hosts() {
  HostList hosts = {MapDatabase::kHost};
  for (const Machine* machine : list_machines()) hosts.push_back(machine->get_host());
  return hosts;
}

Task<void> ProcessFaults::hold_partition(HostList first_side, HostList second_side) {
  for (const std::string& host : first_side) testbed_.workload.record_fault(host);
  const uint64_t direction = simulator_.get_random().draw_below(4);
  const Duration duration = draw_fault_duration();
  TaskScope directions;
  if (direction != 0) directions.spawn(block_links(first_side, second_side, duration));
  if (direction != 1) directions.spawn(block_links(second_side, first_side, duration));
  co_await directions.join();
}

Task<void> ProcessFaults::block_links(HostList sources, HostList destinations, Duration duration) {
  log_message(LogLevel::debug, "fault: blocking sources={} destinations={} duration={}s",
              fmt::join(sources, ","), fmt::join(destinations, ","), to_seconds(duration));
  const auto change_links = [&](auto change_link) {
    for (const std::string& source : sources) {
      for (const std::string& destination : destinations) {
        (testbed_.fabric.*change_link)(source, destination);
      }
    }
  };
  change_links(&NetworkFabric::block_link);
  for (const std::string& source : sources) {
    for (const std::string& destination : destinations) {
      testbed_.workload.get_outage_log().record_link_fault(source, destination, duration);
    }
  }
  const ScopeExit heal([&] { change_links(&NetworkFabric::unblock_link); });
  co_await sleep_for(duration);
}

}  // namespace evac::simulation
