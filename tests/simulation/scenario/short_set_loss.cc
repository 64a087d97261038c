#include "simulation/scenario/short_set_loss.h"

#include "protocol/admin_messages.h"
#include "protocol/loss_messages.h"
#include "protocol/storage_messages.h"

namespace evac::simulation {
namespace {

constexpr Duration kAcceptanceTimeout = 5s;

/// Returns null unless the disk is dead, and recorded as lost.
DiskSlot* find_dead_slot(Testbed& testbed, DiskId disk) {
  for (DiskSlot& slot : testbed.cluster.get_slots()) {
    const DiskRecord* const record = slot.faults.is_dead ? testbed.find_record(slot) : nullptr;
    if (record != nullptr && record->id == disk && record->is_lost()) return &slot;
  }
  return nullptr;
}

/// Returns null unless both disks of a short set of `extent` are dead.
DiskSlot* find_slot_of_lost_short_set(Testbed& testbed, ExtentId extent) {
  for (const DiskList& disks : testbed.map.find_entry(extent)->get_saving_sets()) {
    if (disks.size() < kReplicaCount && find_dead_slot(testbed, disks.front()) != nullptr) {
      if (DiskSlot* const slot = find_dead_slot(testbed, disks.back())) return slot;
    }
  }
  return nullptr;
}

std::vector<std::pair<ExtentId, DiskList>> list_short_sets(const Testbed& testbed) {
  std::vector<std::pair<ExtentId, DiskList>> short_sets;
  for (const ExtentId extent : testbed.map.get_moving_extents()) {
    for (const DiskList& disks : testbed.map.find_entry(extent)->get_saving_sets()) {
      if (disks.size() < kReplicaCount) short_sets.emplace_back(extent, disks);
    }
  }
  return short_sets;
}

}  // namespace

std::vector<ExtentId> list_lost_short_sets(Testbed& testbed) {
  std::vector<ExtentId> extents;
  for (const ExtentId extent : testbed.map.get_moving_extents()) {
    const VolumeRecord* const volume = testbed.map.find_volume(extent.volume);
    if (volume != nullptr && volume->state != VolumeState::deleting &&
        find_slot_of_lost_short_set(testbed, extent) != nullptr) {
      extents.push_back(extent);
    }
  }
  return extents;
}

Task<void> resolve_lost_short_sets(Testbed& testbed, ControllerClient& controllers) {
  if (list_lost_short_sets(testbed).empty()) co_return;
  const Revision revision = testbed.database.get_revision();
  const Result<ClusterStatus> status = co_await controllers.call(GetStatusRequest{});
  const std::vector<ExtentId> extents = list_lost_short_sets(testbed);
  if (!status || status->revision < revision || extents.empty()) co_return;
  if (status->health != ClusterHealth::critical) {
    testbed.simulator.report_failure("health is not critical although a short set is lost");
  }
  const ExtentId extent = extents.front();
  if (testbed.simulator.get_random().draw_bool(0.75)) {
    testbed.snapshots.permit_loss(extent);
    for (const BlockAddress address : testbed.monitor.list_diverged_blocks(extent)) {
      testbed.workload.permit_loss(address);
    }
    log_message(LogLevel::debug, "operator: accepting the loss of extent={}", extent);
    std::ignore = co_await controllers.call(AcceptLossRequest{extent.volume, {extent.index}},
                                            kAcceptanceTimeout);
    co_return;
  }
  log_message(LogLevel::debug, "operator: returning a disk of extent={}", extent);
  DiskSlot& slot = *find_slot_of_lost_short_set(testbed, extent);
  testbed.get_server(slot).stop_process(StopKind::kill);
  slot.faults.is_dead = false;
  testbed.get_server(slot).start_process();
}

Task<void> resolve_unconfirmed_short_sets(Testbed& testbed, ControllerClient& controllers,
                                          RpcClientPool& connections) {
  if (list_short_sets(testbed).empty()) co_return;
  const Result<ClusterStatus> status = co_await controllers.call(GetStatusRequest{});
  if (!status) co_return;
  const auto is_unconfirmed = [&](DiskId disk) {
    return std::ranges::any_of(status->checks, [&](const HealthCheck& check) {
      return check.code == "salvaged_disk" && check.message.starts_with(fmt::format("{} ", disk));
    });
  };
  DiskId accepted_disk = DiskId::none;
  for (const auto& [extent, disks] : list_short_sets(testbed)) {
    if (!std::ranges::all_of(disks, is_unconfirmed)) continue;
    if (accepted_disk == DiskId::none) accepted_disk = disks.front();
    // The loss is committed before the response, and also by a request that times out.
    if (contains_disk(disks, accepted_disk)) testbed.snapshots.permit_loss(extent);
  }
  if (accepted_disk == DiskId::none) co_return;
  log_message(LogLevel::debug, "operator: accepting the blocks of {}", accepted_disk);
  RpcClient& server = connections.get_client(testbed.map.find_disk(accepted_disk)->address);
  std::ignore = co_await run_with_timeout(
      kAcceptanceTimeout,
      server.call(AcceptSalvageRequest{.header = {accepted_disk}, .is_forced = true}));
}

}  // namespace evac::simulation
