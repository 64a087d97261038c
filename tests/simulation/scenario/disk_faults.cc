#include "simulation/scenario/disk_faults.h"

#include "protocol/admin_messages.h"

namespace evac::simulation {
namespace {

constexpr Duration kPollInterval = 250ms;

}  // namespace

Task<void> DiskFaults::kill_disk() { return kill_victims(draw_victims(1)); }

Task<void> DiskFaults::kill_two_disks() {
  std::vector<Victim> victims = draw_victims(2);
  if (victims.size() == 2) testbed_.workload.record_double_loss();
  co_await kill_victims(std::move(victims));
}

Task<void> DiskFaults::empty_disk() {
  for (const Victim& victim : draw_victims(1)) {
    log_message(LogLevel::debug, "fault: emptying {}", victim.record.id);
    testbed_.monitor.record_data_loss(victim.record.uuid);
    co_await restart_server(victim, [&] { testbed_.cluster.replace_disk(*victim.slot); });
    co_await wait_until_recorded(victim, true);
    co_await wait_until_healthy();
  }
}

Task<void> DiskFaults::roll_back_disk() {
  for (Victim& victim : draw_victims(1)) {
    MemoryDisk old_image = *victim.slot->image;
    co_await sleep_for(simulator_.draw_duration(10ms, testbed_.plan.fault_phase / 3));
    co_await wait_for_burst(simulator_, testbed_.plan);
    // The answers that the disk gives now meet their peers' answers only after the rollback.
    TaskScope delay;
    if (simulator_.get_random().draw_bool(0.5)) {
      delay.spawn(process_faults_.delay_other_requests(testbed_.get_server(*victim.slot)));
      co_await sleep_for(simulator_.draw_duration(1ms, 50ms));
    }
    log_message(LogLevel::debug, "fault: rolling back {}", victim.record.id);
    victim.record = testbed_.map.get_disks().at(victim.record.id);
    testbed_.monitor.record_data_loss(victim.record.uuid);
    co_await restart_server(victim, [&] { *victim.slot->image = std::move(old_image); });
    co_await wait_until_recorded(victim, false);
    co_await wait_until_healthy();
  }
}

Task<void> DiskFaults::swap_disks() {
  const std::vector<Victim> victims = draw_victims(2);
  if (victims.size() < 2) co_return;
  log_message(LogLevel::debug, "fault: swapping {} and {}", victims[0].record.id,
              victims[1].record.id);
  TaskScope restarts;
  restarts.spawn(restart_server(victims[0], [] {}));
  restarts.spawn(restart_server(victims[1], [&] {
    std::swap(victims[0].slot->image, victims[1].slot->image);
    std::swap(victims[0].slot->faults.telemetry_seed, victims[1].slot->faults.telemetry_seed);
  }));
  co_await restarts.join();
  for (const Victim& victim : victims) co_await wait_until_recorded(victim, false);
  co_await wait_until_healthy();
}

Task<void> DiskFaults::confirm_disk_failure() {
  const std::vector<Victim> victims = draw_victims(1 + simulator_.get_random().draw_below(2));
  if (victims.size() == 2) testbed_.workload.record_double_loss();
  TaskScope outages;
  for (const Victim& victim : victims) outages.spawn(hold_confirmed_failure(victim));
  co_await outages.join();
  co_await wait_until_healthy();
}

Task<void> DiskFaults::hold_confirmed_failure(const Victim& victim) {
  log_message(LogLevel::debug, "fault: confirming the failure of {}", victim.record.id);
  Machine& server = testbed_.get_server(*victim.slot);
  server.stop_process(StopKind::power_loss);
  const ScopeExit start([&] { server.start_process(); });
  co_await sleep_for(1s);
  std::ignore = co_await controllers_.call(
      ChangeDisksRequest{DiskAction::mark_failed, {victim.record.id}}, 1s);
  co_await process_faults_.sleep_for_fault();
}

Task<void> DiskFaults::fail_disk_requests() {
  for (const Victim& victim : draw_victims(1)) {
    constexpr std::array kRates = {0.0, 0.05, 0.5, 1.0};
    co_await hold_injection(victim, {.read_error_rate = simulator_.draw_element(kRates),
                                     .write_error_rate = simulator_.draw_element(kRates)});
    co_await wait_until_healthy();
  }
}

Task<void> DiskFaults::corrupt_disk() {
  for (const Victim& victim : draw_victims(1)) {
    MemoryDisk& image = *victim.slot->image;
    for (uint64_t count = simulator_.get_random().draw_below(20); count > 0; --count) {
      const uint64_t page_index = simulator_.draw_element(image.pages).first;
      image.corrupt_byte(page_index * kPageSize + simulator_.get_random().draw_below(kPageSize));
    }
    constexpr std::array kRates = {0.0, 0.05, 0.5, 1.0};
    co_await hold_injection(victim, {.corruption_rate = simulator_.draw_element(kRates)});
    // The damage can stay latent for any time, so only the death of the disk ends this fault.
    co_await sleep_for(simulator_.draw_duration(1s, 60s));
    co_await kill_victims({victim});
  }
}

std::vector<DiskFaults::Victim> DiskFaults::draw_victims(size_t count) {
  std::vector<Victim> victims;
  for (DiskSlot& slot : testbed_.cluster.get_slots()) {
    const DiskRecord* record = testbed_.find_record(slot);
    if (record != nullptr && !slot.faults.is_dead) victims.push_back({&slot, *record});
  }
  std::ranges::shuffle(victims, simulator_.get_random());
  victims.resize(std::min(count, victims.size()));
  return victims;
}

Task<void> DiskFaults::kill_victims(std::vector<Victim> victims) {
  for (const Victim& victim : victims) {
    log_message(LogLevel::debug, "fault: killing {}", victim.record.id);
    testbed_.monitor.record_data_loss(victim.record.uuid);
    testbed_.cluster.inject_faults(*victim.slot, {.fail = true});
  }
  for (const Victim& victim : victims) {
    co_await wait_until_recorded(victim, true);
    if (simulator_.get_random().draw_bool(0.5)) continue;
    co_await process_faults_.sleep_for_fault();
    log_message(LogLevel::debug, "replacing {}", victim.record.id);
    co_await restart_server(victim, [&] { testbed_.cluster.replace_disk(*victim.slot); });
  }
  co_await wait_until_healthy();
}

Task<void> DiskFaults::restart_server(const Victim& victim, std::function<void()> change_disk) {
  Machine& server = testbed_.get_server(*victim.slot);
  server.stop_process(simulator_.get_random().draw_bool(0.5) ? StopKind::kill
                                                             : StopKind::power_loss);
  const ScopeExit start([&] { server.start_process(); });
  change_disk();
  co_await process_faults_.sleep_for_fault();
}

Task<void> DiskFaults::hold_injection(const Victim& victim, FaultInjection injection) {
  log_message(LogLevel::debug,
              "fault: {} read_error_rate={} write_error_rate={} corruption_rate={}",
              victim.record.id, injection.read_error_rate.value_or(0),
              injection.write_error_rate.value_or(0), injection.corruption_rate.value_or(0));
  testbed_.monitor.excuse_disk(victim.record.uuid);
  testbed_.cluster.inject_faults(*victim.slot, injection);
  const ScopeExit heal([&] {
    testbed_.cluster.inject_faults(
        *victim.slot, {.read_error_rate = 0, .write_error_rate = 0, .corruption_rate = 0});
  });
  co_await process_faults_.sleep_for_fault();
}

Task<void> DiskFaults::wait_until_recorded(const Victim& victim, bool is_permanent) {
  while (true) {
    const DiskRecord& record = testbed_.map.get_disks().at(victim.record.id);
    const bool is_registered_again =
        record.shard_instance != victim.record.shard_instance && victim.slot->device != nullptr;
    if (record.is_lost() || (!is_permanent && is_registered_again)) co_return;
    co_await sleep_for(kPollInterval);
  }
}

Task<void> DiskFaults::wait_until_healthy() {
  // A status rests on heartbeats, so a single one can predate the fault.
  constexpr int kRequiredCount = 3;
  constexpr int kToleratedCount = 6;
  for (int healthy_count = 0;
       healthy_count < kRequiredCount || !testbed_.monitor.is_fully_replicated();) {
    if (healthy_count > kToleratedCount) {
      simulator_.report_failure("health stays ok although an acknowledged write lacks a copy");
    }
    co_await sleep_for(kPollInterval);
    const Revision revision = testbed_.database.get_revision();
    const Result<ClusterStatus> status = co_await controllers_.call(GetStatusRequest{});
    const bool is_healthy =
        status && status->health == ClusterHealth::ok && status->revision >= revision;
    healthy_count = is_healthy ? healthy_count + 1 : 0;
  }
  testbed_.monitor.end_excuses();
  log_message(LogLevel::debug, "the cluster is healthy again");
}

}  // namespace evac::simulation
