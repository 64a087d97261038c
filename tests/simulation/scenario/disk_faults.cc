#include "simulation/scenario/disk_faults.h"

#include "protocol/admin_messages.h"
#include "simulation/scenario/short_set_loss.h"
#include "support/journal_damage.h"

namespace evac::simulation {
namespace {

constexpr Duration kDiskPollInterval = 250ms;

}  // namespace

Task<void> DiskFaults::kill_disk() { return kill_targets(draw_targets(1)); }

Task<void> DiskFaults::kill_two_disks() { return kill_targets(draw_targets(2)); }

Task<void> DiskFaults::empty_disk() {
  for (const Target& target : draw_targets(1)) {
    if (target.record.is_log_device && simulator_.get_random().draw_bool(0.5)) {
      co_return co_await delay_flash_device(target);
    }
    log_message(LogLevel::debug, "fault: emptying {}", target.record.id);
    record_data_loss(target);
    co_await restart_server(target, [&] { testbed_.cluster.replace_disk(*target.slot); });
    co_await wait_until_recorded(target, true);
    co_await wait_until_healthy();
  }
}

Task<void> DiskFaults::delay_flash_device(const Target& target) {
  log_message(LogLevel::debug, "fault: unplugging {}", target.record.id);
  record_log_fault(target);
  {
    const ScopeExit plug_in([&] { target.slot->is_unplugged = false; });
    co_await restart_server(target, [&] { target.slot->is_unplugged = true; });
    co_await sleep_for(simulator_.draw_duration(2s, 5s));
  }
  co_await wait_until_recorded(target, false);
  co_await wait_until_healthy();
}

Task<void> DiskFaults::roll_back_disk() {
  if (testbed_.plan.restores_original_disks) co_return co_await roll_back_temporarily();
  for (Target& target : draw_targets(1)) {
    MemoryDisk old_image = *target.slot->image;
    // An image from before a restart has an earlier incarnation.
    if (simulator_.get_random().draw_bool(0.5)) {
      co_await restart_server(target, [] {});
      co_await wait_until_recorded(target, false);
    }
    co_await sleep_for(simulator_.draw_duration(10ms, testbed_.plan.fault_phase / 3));
    co_await wait_for_burst(simulator_, testbed_.plan);
    // The answers that the disk gives now meet their peers' answers only after the rollback.
    TaskScope delay;
    if (simulator_.get_random().draw_bool(0.5)) {
      delay.spawn(process_faults_.delay_other_requests(testbed_.get_server(*target.slot)));
      co_await sleep_for(simulator_.draw_duration(1ms, 50ms));
    }
    log_message(LogLevel::debug, "fault: rolling back {}", target.record.id);
    target.record = testbed_.map.get_disks().at(target.record.id);
    record_data_loss(target);
    // A disk without its journal returns with old blocks too: those that it salvages.
    if (simulator_.get_random().draw_bool(0.25)) {
      log_message(LogLevel::debug, "fault: erasing the journal of {}", target.record.id);
      co_await restart_server(target, [&] { erase_journal(*target.slot->image); });
    } else {
      record_log_fault(target, /*is_altered=*/true);
      co_await restart_server(target, [&] { *target.slot->image = std::move(old_image); });
    }
    co_await wait_until_recorded(target, false);
    co_await wait_until_healthy();
  }
}

Task<void> DiskFaults::roll_back_temporarily() {
  std::vector<Target> targets = draw_targets(SIZE_MAX);
  std::vector<MemoryDisk> images;
  images.reserve(targets.size());
  for (const Target& target : targets) images.push_back(*target.slot->image);
  const BlockAddress address = co_await testbed_.monitor.wait_for_new_write();
  TaskScope outage;
  outage.spawn(process_faults_.stop_clients());
  co_await sleep_for(simulator_.draw_duration(1ms, 200ms));
  const auto holder = std::ranges::max_element(targets, {}, [&](const Target& target) {
    return testbed_.monitor.get_durable_version(target.record.uuid, address);
  });
  MemoryDisk& other_image = images[holder - targets.begin()];
  co_await exchange_image(*holder, other_image);
  // An earlier read would find the disk absent, and outrank the write with a ballot.
  outage.cancel_all();
  co_await wait_until_healthy();
  co_await sleep_for(simulator_.draw_duration(10ms, testbed_.plan.fault_phase / 6));
  co_await exchange_image(*holder, other_image);
  co_await wait_until_healthy();
}

Task<void> DiskFaults::exchange_image(Target target, MemoryDisk& other_image) {
  log_message(LogLevel::debug, "fault: exchanging the image of {}", target.record.id);
  target.record = testbed_.map.get_disks().at(target.record.id);
  record_data_loss(target);
  co_await restart_server(target, [&] { std::swap(*target.slot->image, other_image); });
  co_await wait_until_recorded(target, false);
}

Task<void> DiskFaults::swap_disks() {
  const std::vector<Target> targets = draw_targets(2);
  if (targets.size() < 2) co_return;
  log_message(LogLevel::debug, "fault: swapping {} and {}", targets[0].record.id,
              targets[1].record.id);
  for (const Target& target : targets) record_log_fault(target);
  TaskScope restarts;
  restarts.spawn(restart_server(targets[0], [] {}));
  restarts.spawn(restart_server(targets[1], [&] {
    std::swap(targets[0].slot->image, targets[1].slot->image);
    std::swap(targets[0].slot->faults.telemetry_seed, targets[1].slot->faults.telemetry_seed);
  }));
  co_await restarts.join();
  for (const Target& target : targets) co_await wait_until_recorded(target, false);
  co_await wait_until_healthy();
}

Task<void> DiskFaults::confirm_disk_failure() {
  const std::vector<Target> targets = draw_targets(1 + simulator_.get_random().draw_below(2));
  TaskScope outages;
  for (const Target& target : targets) outages.spawn(hold_confirmed_failure(target));
  co_await outages.join();
  co_await wait_until_healthy();
}

Task<void> DiskFaults::hold_confirmed_failure(const Target& target) {
  log_message(LogLevel::debug, "fault: confirming the failure of {}", target.record.id);
  Machine& server = testbed_.get_server(*target.slot);
  server.stop_process(StopKind::power_loss);
  const ScopeExit start([&] { server.start_process(); });
  co_await sleep_for(1s);
  std::ignore = co_await controllers_.call(
      ChangeDisksRequest{DiskAction::mark_failed, {target.record.id}, /*is_forced=*/true}, 1s);
  co_await process_faults_.sleep_for_fault();
}

Task<void> DiskFaults::fail_disk_requests() {
  for (const Target& target : draw_targets(1)) {
    constexpr std::array kRates = {0.0, 0.05, 0.5, 1.0};
    co_await hold_injection(target, {.read_error_rate = simulator_.draw_element(kRates),
                                     .write_error_rate = simulator_.draw_element(kRates)});
    co_await wait_until_healthy();
  }
}

Task<void> DiskFaults::corrupt_disk() {
  for (const Target& target : draw_targets(1)) {
    testbed_.damaged_disk = target.record.id;
    MemoryDisk& image = *target.slot->image;
    for (uint64_t count = simulator_.get_random().draw_below(20); count > 0; --count) {
      const uint64_t page_index = simulator_.draw_element(image.pages).first;
      image.corrupt_byte(page_index * kPageSize + simulator_.get_random().draw_below(kPageSize));
    }
    constexpr std::array kRates = {0.0, 0.05, 0.5, 1.0};
    const BadSectors sectors{static_cast<uint32_t>(simulator_.get_random().draw_below(2)),
                             simulator_.draw_element(image.pages).first * kPageSize};
    co_await hold_injection(
        target, {.corruption_rate = simulator_.draw_element(kRates), .bad_sectors = sectors});
    // The damage can stay latent for any time, so only the death of the disk ends this fault.
    co_await sleep_for(simulator_.draw_duration(1s, 60s));
    testbed_.damaged_disk = DiskId::none;
    co_await kill_targets({target});
  }
}

void DiskFaults::record_data_loss(const Target& target) {
  testbed_.monitor.record_data_loss(target.record.uuid);
  record_log_fault(target);
}

void DiskFaults::record_log_fault(const Target& target, bool is_altered) {
  testbed_.monitor.record_log_fault(target.record.uuid, is_altered);
}

std::vector<DiskFaults::Target> DiskFaults::draw_targets(size_t count) {
  std::vector<Target> targets;
  for (DiskSlot& slot : testbed_.cluster.get_slots()) {
    const DiskRecord* record = testbed_.find_record(slot);
    if (record != nullptr && !slot.faults.is_dead) targets.push_back({&slot, *record});
  }
  std::ranges::shuffle(targets, simulator_.get_random());
  targets.resize(std::min(count, targets.size()));
  return targets;
}

Task<void> DiskFaults::kill_targets(std::vector<Target> targets) {
  for (const Target& target : targets) {
    log_message(LogLevel::debug, "fault: killing {}", target.record.id);
    record_data_loss(target);
    testbed_.cluster.inject_faults(*target.slot, {.fail = true});
  }
  for (const Target& target : targets) co_await wait_until_recorded(target, true);
  // Such an extent waits for the operator, who can need one of the disks.
  if (!list_lost_short_sets(testbed_).empty()) targets.clear();
  for (const Target& target : targets) {
    if (simulator_.get_random().draw_bool(0.5)) continue;
    co_await process_faults_.sleep_for_fault();
    log_message(LogLevel::debug, "replacing {}", target.record.id);
    co_await restart_server(target, [&] { testbed_.cluster.replace_disk(*target.slot); });
  }
  co_await wait_until_healthy();
}

Task<void> DiskFaults::restart_server(const Target& target, std::function<void()> change_disk) {
  Machine& server = testbed_.get_server(*target.slot);
  server.stop_process(simulator_.get_random().draw_bool(0.5) ? StopKind::kill
                                                             : StopKind::power_loss);
  const ScopeExit start([&] { server.start_process(); });
  change_disk();
  co_await process_faults_.sleep_for_fault();
}

Task<void> DiskFaults::hold_injection(const Target& target, FaultInjection injection) {
  log_message(LogLevel::debug,
              "fault: {} read_error_rate={} write_error_rate={} corruption_rate={}",
              target.record.id, injection.read_error_rate.value_or(0),
              injection.write_error_rate.value_or(0), injection.corruption_rate.value_or(0));
  testbed_.monitor.exempt_disk(target.record.uuid);
  record_log_fault(target, /*is_altered=*/injection.corruption_rate.has_value());
  testbed_.cluster.inject_faults(*target.slot, injection);
  const ScopeExit heal([&] {
    testbed_.cluster.inject_faults(
        *target.slot, {.read_error_rate = 0, .write_error_rate = 0, .corruption_rate = 0});
  });
  co_await process_faults_.sleep_for_fault();
}

Task<void> DiskFaults::wait_until_recorded(const Target& target, bool is_permanent) {
  while (true) {
    const DiskRecord& record = testbed_.map.get_disks().at(target.record.id);
    const bool is_registered_again =
        record.shard_instance != target.record.shard_instance && target.slot->device != nullptr;
    if (record.is_lost() || (!is_permanent && is_registered_again)) co_return;
    co_await sleep_for(kDiskPollInterval);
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
    co_await sleep_for(kDiskPollInterval);
    const Revision revision = testbed_.database.get_revision();
    const Result<ClusterStatus> status = co_await controllers_.call(GetStatusRequest{});
    const bool is_healthy =
        status && status->health == ClusterHealth::ok && status->revision >= revision;
    healthy_count = is_healthy ? healthy_count + 1 : 0;
  }
  testbed_.monitor.clear_exemptions();
  log_message(LogLevel::debug, "the cluster is healthy again");
}

}  // namespace evac::simulation
