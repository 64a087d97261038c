#include "simulation/scenario/operator_actions.h"

#include "protocol/storage_messages.h"
#include "simulation/scenario/short_set_loss.h"

namespace evac::simulation {
namespace {

constexpr Duration kRequestTimeout = 2s;
/// The first volumes are never deleted.
constexpr size_t kPermanentVolumeCount = 2;

bool is_usable(const DiskRecord& disk) { return disk.is_online() && !disk.is_flagged(); }

}  // namespace

Task<Result<void>> OperatorActions::create_volume(bool is_shared) {
  const CreateVolumeRequest request{.name = fmt::format("volume-{}", ++volume_count_),
                                    .size_bytes = testbed_.plan.volume_block_count * kBlockSize,
                                    .is_shared = is_shared,
                                    .creation_id = simulator_.get_random().draw_uuid(),
                                    .stripe_width = testbed_.plan.stripe_width,
                                    .stripe_unit_blocks = testbed_.plan.stripe_unit_blocks,
                                    .extent_blocks = testbed_.plan.extent_blocks};
  testbed_.workload.add_volume(EVAC_CO_TRY(co_await controllers_.call(request)));
  co_return {};
}

Task<Result<void>> OperatorActions::fill_disks(Network& network) {
  const uint64_t size = testbed_.plan.filler_block_count * kBlockSize;
  if (size == 0) co_return {};
  const CreateVolumeRequest request{.name = "filler",
                                    .size_bytes = size,
                                    .creation_id = get_random().draw_uuid(),
                                    .extent_blocks = testbed_.plan.extent_blocks};
  filler_volume_ = EVAC_CO_TRY(co_await controllers_.call(request)).id;
  testbed_.monitor.remove_volume(filler_volume_);
  VolumeClient client(network, {.controllers = testbed_.cluster.get_controller_addresses()});
  const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await client.open_volume(request.name));
  const Result<void> result = co_await volume->write(0, Buffer::allocate_zeroed(size));
  if (result || result.error().code == ErrorCode::no_space) co_return {};
  co_return is_space_error(result.error()) ? Result<void>() : result;
}

Task<void> OperatorActions::run_random_actions() {
  TaskScope actions;
  while (true) {
    const Duration interval = testbed_.plan.operator_interval;
    co_await sleep_for(simulator_.draw_duration(interval / 10, 2 * interval));
    if (simulator_.get_random().draw_bool(0.5)) co_await wait_for_burst(simulator_, testbed_.plan);
    actions.spawn(run_random_action());
  }
}

Task<void> OperatorActions::run_random_action() {
  Random& random = simulator_.get_random();
  std::deque<TestVolume>& volumes = testbed_.workload.get_volumes();
  const uint64_t percentile = random.draw_below(100);
  if (percentile < 35) {
    std::vector<DiskId> disks(testbed_.plan.disks_per_drain);
    std::ranges::generate(disks, [&] { return draw_disk(is_usable); });
    co_await change_disks(DiskAction::drain, disks);
    if (random.draw_bool(0.2)) co_return;
    co_await sleep_for(simulator_.draw_duration(1ms, 2s));
    co_await change_disks(DiskAction::undrain, disks);
  } else if (percentile < 45) {
    co_await change_disks(DiskAction::undrain, {draw_disk(&DiskRecord::is_flagged)});
  } else if (percentile < 50) {
    DiskSlot& slot = simulator_.draw_element(testbed_.cluster.get_slots());
    log_message(LogLevel::debug, "operator: degrading server={} path={}", slot.server_index,
                slot.path);
    testbed_.cluster.inject_faults(slot, {.degrade = true});
  } else if (percentile < 54) {
    co_await set_evacuation_paused(true);
    co_await sleep_for(simulator_.draw_duration(10ms, 3s));
    co_await set_evacuation_paused(false);
  } else if (percentile < 57) {
    co_await change_disks(DiskAction::remove, {draw_disk(std::not_fn(is_usable))});
  } else if (percentile < 60) {
    co_await add_disk(simulator_.draw_element(testbed_.map.get_disks()).second.address);
  } else if (percentile < 70 && volumes.size() > kPermanentVolumeCount &&
             !volumes.back().is_deleted) {
    co_await delete_volume(volumes.back());
  } else if (percentile < 70 && !is_creating_volume_) {
    is_creating_volume_ = true;
    std::ignore = co_await create_volume(random.draw_bool(0.5));
    is_creating_volume_ = false;
  } else {
    simulator_.draw_element(volumes).writer_index = random.draw_below(testbed_.clients.size());
  }
}

Task<void> OperatorActions::restore_cluster_health() {
  co_await set_evacuation_paused(false);
  if (filler_volume_ != VolumeId::none) {
    std::ignore = co_await controllers_.call(
        DeleteVolumeRequest{.volume = filler_volume_, .is_forced = true, .is_purge = true},
        kRequestTimeout);
  }
  for (TestVolume& volume : testbed_.workload.get_volumes()) {
    if (volume.is_deleted) co_await delete_volume(volume);
  }
  co_await resolve_lost_short_sets(testbed_, controllers_);
  co_await resolve_unconfirmed_short_sets(testbed_, controllers_, connections_);
  std::set<std::string> usable_racks;
  for (const auto& [id, disk] : testbed_.map.get_disks()) {
    // An offline disk returns by itself.
    if (is_data_disk(disk) && !disk.is_lost() && !disk.is_flagged()) usable_racks.insert(disk.rack);
  }
  for (const AddedDisk& disk : std::vector(unconfirmed_disks_)) co_await send_addition(disk);
  if (usable_racks.size() >= kReplicaCount) co_return;
  const DiskId id = draw_disk(
      [&](const auto& disk) { return is_data_disk(disk) && !usable_racks.contains(disk.rack); });
  if (id == DiskId::none) co_return co_await add_disk_to_empty_rack(usable_racks);
  const DiskRecord& disk = testbed_.map.get_disks().at(id);
  co_await (disk.is_lost() || simulator_.get_random().draw_bool(0.3)
                ? add_disk(disk.address)
                : change_disks(DiskAction::undrain, {id}));
}

/// A rack has no record if its disks were swapped for removed or dead ones. After any other cause,
/// such as a disk that does not register, nothing is added and the recovery times out.
Task<void> OperatorActions::add_disk_to_empty_rack(std::set<std::string> usable_racks) {
  std::set<std::string> excluded_racks = std::move(usable_racks);
  for (const DiskSlot& slot : testbed_.cluster.get_slots()) {
    const DiskRecord* record = testbed_.find_record(slot);
    const bool is_removed = record != nullptr && record->presence == DiskPresence::removed;
    if (!is_removed && !slot.faults.is_dead && (record == nullptr || is_data_disk(*record)))
      excluded_racks.insert(testbed_.cluster.get_rack(slot.server_index));
  }
  for (const DiskSlot& slot : testbed_.cluster.get_slots()) {
    if (excluded_racks.contains(testbed_.cluster.get_rack(slot.server_index))) continue;
    co_return co_await add_disk(
        SimulatedCluster::get_shard_address(testbed_.get_server(slot).get_host(), 0));
  }
}

bool OperatorActions::is_data_disk(const DiskRecord& disk) const {
  return !disk.is_log_device && (!testbed_.plan.layout.has_flash || disk.kind == DiskKind::hdd);
}

Task<void> OperatorActions::change_disks(DiskAction action, std::vector<DiskId> disks) {
  if (disks.front() == DiskId::none) co_return;
  log_message(LogLevel::debug, "operator: action={} disks={}", std::to_underlying(action),
              fmt::join(disks, ","));
  std::ignore = co_await controllers_.call(ChangeDisksRequest{action, disks}, kRequestTimeout);
}

Task<void> OperatorActions::set_evacuation_paused(bool is_paused) {
  log_message(LogLevel::debug, "operator: is_evacuation_paused={}", is_paused);
  std::ignore = co_await controllers_.call(UpdateSettingsRequest{.is_evacuation_paused = is_paused},
                                           kRequestTimeout);
}

Task<void> OperatorActions::add_disk(std::string address) {
  unconfirmed_disks_.emplace_back(address, fmt::format("/dev/added{}", ++added_disk_count_));
  co_await send_addition(unconfirmed_disks_.back());
}

Task<void> OperatorActions::send_addition(AddedDisk disk) {
  const auto& [address, path] = disk;
  log_message(LogLevel::debug, "operator: adding path={} address={}", path, address);
  const auto response = co_await connections_.get_client(address).call(
      AddDiskRequest{.path = path, .size_bytes = testbed_.plan.layout.disk_size});
  if (response || !is_transient(response.error().code)) std::erase(unconfirmed_disks_, disk);
}

Task<void> OperatorActions::delete_volume(TestVolume& volume) {
  log_message(LogLevel::debug, "operator: deleting volume={}", volume.record.id);
  volume.is_deleted = true;
  testbed_.monitor.remove_volume(volume.record.id);
  std::ignore = co_await controllers_.call(
      DeleteVolumeRequest{.volume = volume.record.id, .is_forced = true, .is_purge = true},
      kRequestTimeout);
}

DiskId OperatorActions::draw_disk(const std::function<bool(const DiskRecord&)>& is_eligible) {
  std::vector<DiskId> disks;
  for (const auto& [id, disk] : testbed_.map.get_disks()) {
    if (is_eligible(disk)) disks.push_back(id);
  }
  return disks.empty() ? DiskId::none : simulator_.draw_element(disks);
}

}  // namespace evac::simulation
