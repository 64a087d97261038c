#include "simulation/scenario/testbed.h"

#include <fmt/ranges.h>

#include <ranges>

#include "support/virtual_runtime.h"

namespace evac::simulation {

namespace {

std::string format_entry(const ExtentEntry& entry) {
  return fmt::format("epoch={} current={} next={} retained={} evicted={}", entry.epoch,
                     entry.current, entry.next.value_or(ReplicaSet{}), entry.retained,
                     entry.evicted);
}

void log_change(const MapState& before, const KeyValue& change, Revision revision) {
  if (change.value && change.key.starts_with(kPagePrefix)) {
    ExtentId extent = *parse_page_key(change.key);
    const ExtentPage page = *decode_record<ExtentPage>(*change.value);
    for (const ExtentEntry& entry : page) {
      if (const FoundEntry old = before.find_entry(extent); old == nullptr || *old != entry) {
        log_message(LogLevel::debug, "revision={} extent={} {}", revision, extent,
                    format_entry(entry));
      }
      ++extent.index;
    }
  } else if (change.value && change.key.starts_with(kDiskPrefix)) {
    const DiskRecord disk = *decode_record<DiskRecord>(*change.value);
    log_message(LogLevel::debug,
                "revision={} {} address={} rack={} path={} presence={} is_slow={} is_flagged={} "
                "instance={}",
                revision, disk.id, disk.address, disk.rack, disk.path,
                std::to_underlying(disk.presence), disk.is_slow, disk.is_flagged(),
                disk.shard_instance);
  } else if (change.value && change.key.starts_with(kVolumePrefix)) {
    const VolumeRecord volume = *decode_record<VolumeRecord>(*change.value);
    log_message(
        LogLevel::debug,
        "revision={} volume={} name={} state={} generation={} settled={} head_layer={} limits={}",
        revision, volume.id, volume.name, std::to_underlying(volume.state), volume.generation,
        volume.settled_generation, volume.layers.head,
        std::views::transform(volume.layers.boundaries, &Boundary::limit));
  } else if (change.key != kLeaderKey) {
    log_message(LogLevel::debug, "revision={} key={} is_deleted={}", revision, change.key,
                !change.value);
  }
}

Task<void> run_client(Testbed& testbed, Network& network, size_t index) {
  TaskScope reader;
  if (testbed.plan.maximum_snapshot_count > 0) reader.spawn(testbed.snapshots.run_reader(network));
  co_await testbed.workload.run_client(network, index);
}

}  // namespace

Testbed::Testbed(uint64_t seed)
    : simulator(seed),
      plan(draw_scenario_plan(simulator, seed)),
      fabric(simulator),
      database(simulator, fabric),
      monitor(simulator, map),
      cluster(simulator, fabric, database, plan.layout,
              [this](DiskSlot& slot, std::unique_ptr<BlockStore> store) {
                image_uuids[slot.image] = store->get_uuid();
                record_possible_replays(slot);
                return create_observed_store(std::move(store), monitor);
              }),
      workload(simulator, plan, map, monitor, cluster.get_controller_addresses()),
      snapshots(simulator, plan, map, monitor, workload, cluster.get_controller_addresses()) {
  database.restore_image({plan.first_revision});
  database.add_observer(std::bind_front(&Testbed::observe_commit, this));
  for (size_t index = 0; index < plan.client_count; ++index) {
    clients.emplace_back(
        simulator, fabric, fmt::format("client-{}", index),
        [this, index](Network& network) { return run_client(*this, network, index); });
  }
}

void Testbed::observe_commit(const std::vector<KeyValue>& changes, Revision revision) {
  std::map<ExtentId, ReplicaSet> moving;
  for (const ExtentId extent : map.get_moving_extents()) {
    moving[extent] = map.find_entry(extent)->current;
  }
  for (const KeyValue& change : changes) {
    if (is_log_enabled(LogLevel::debug)) log_change(map, change, revision);
    EVAC_CHECK(map.apply(change, revision).has_value());
  }
  monitor.check_all_blocks();
  for (const auto& [id, record] : map.get_disks()) {
    if (record.presence == DiskPresence::removed && !map.get_disk_extents(id).empty()) {
      simulator.report_failure(fmt::format("an entry names the removed {}", id));
    }
  }
  workload.observe_commit();
  snapshots.observe_commit();
  map_changed.notify_all();

  DiskList removed_disks;
  for (const auto& [extent, previous] : moving) {
    const FoundEntry entry = map.find_entry(extent);
    for (const DiskId disk : previous) {
      if (entry != nullptr && !entry->has_member(disk)) removed_disks.push_back(disk);
    }
  }
  if (removed_disks.empty()) return;
  former_members = std::move(removed_disks);
  cutover_committed.notify_all();
}

void Testbed::record_possible_replays(const DiskSlot& slot) {
  for (size_t index = 0; index + 1 < slot.openings.size(); ++index) {
    auto [image, options] = slot.openings[index];
    options.write_log = nullptr;
    // A copy opens on its own clock, so the history of the run stays the same.
    VirtualRuntime runtime;
    const auto store = runtime.run(open_block_store(
        std::make_unique<MemoryDevice>(std::make_shared<MemoryDisk>(std::move(image))), options));
    if (!store) continue;
    for (const Uuid host : (*store)->get_log_statistics().opening_hosts) {
      monitor.record_possible_replay((*store)->get_uuid(), host);
    }
  }
}

const DiskRecord* Testbed::find_record(const DiskSlot& slot) const {
  const auto uuid = image_uuids.find(slot.image);
  if (uuid == image_uuids.end()) return nullptr;
  for (const auto& [id, record] : map.get_disks()) {
    if (record.uuid == uuid->second) return &record;
  }
  return nullptr;
}

}  // namespace evac::simulation
