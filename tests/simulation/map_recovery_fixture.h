#pragma once

#include "protocol/client_messages.h"
#include "simulation/recovery_fixture.h"

namespace evac::simulation {

/// A RecoveryFixture with volumes whose extents each hold one known block.
class MapRecoveryTest : public RecoveryFixture {
 protected:
  using RecoveryFixture::RecoveryFixture;

  static constexpr size_t kExtentCount = 32;

  /// Writes `value` to the first block of every extent.
  Task<Result<VolumeRecord>> create_filled_volume(std::string name, uint8_t value,
                                                  size_t extent_count = kExtentCount) {
    const VolumeRecord record = EVAC_CO_TRY(co_await call_controller(
        CreateVolumeRequest{name, extent_count * kExtentSize, false, get_random().draw_uuid()}));
    EVAC_CO_TRY(co_await fill_volume(name, value, extent_count));
    co_return record;
  }

  Task<Result<void>> fill_volume(std::string name, uint8_t value, size_t extent_count) {
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume(name));
    for (size_t index = 0; index < extent_count; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kExtentSize, make_block(value)));
    }
    co_return {};
  }

  /// Counts the extents of a volume by their first byte, or under -1 if the read fails.
  using ValueCounts = std::map<int, size_t>;
  Task<Result<ValueCounts>> count_values(std::string name, size_t extent_count = kExtentCount) {
    const auto client = create_client(15s);
    const auto volume = EVAC_CO_TRY(co_await client->open_volume(name));
    ValueCounts counts;
    EVAC_CO_TRY(co_await run_concurrently(
        extent_count, extent_count, [&](size_t index) -> Task<Result<void>> {
          const auto data = co_await volume->read(index * kExtentSize, 1);
          ++counts[data ? std::to_integer<int>((*data)[0].data()[0]) : -1];
          co_return {};
        }));
    co_return counts;
  }

  Task<Result<void>> expect_value(std::string name, int value, size_t extent_count = kExtentCount) {
    const ValueCounts counts = EVAC_CO_TRY(co_await count_values(name, extent_count));
    EXPECT_EQ(counts, (ValueCounts{{value, extent_count}})) << name;
    co_return {};
  }

  Task<Result<void>> expect_check(std::string code) {
    const bool is_reported = EVAC_CO_TRY(co_await has_check(code));
    EXPECT_TRUE(is_reported) << code;
    co_return {};
  }

  std::vector<Machine*> stop_members(ExtentId extent) {
    std::vector<Machine*> servers = list_members(extent);
    for (Machine* server : servers) server->stop_process(StopKind::kill);
    return servers;
  }

  std::vector<Machine*> list_members(ExtentId extent) {
    const MapState state = load_map();
    std::vector<Machine*> servers;
    for (const DiskId disk : auto(state.find_entry(extent)->current)) {
      servers.push_back(&find_server(*state.find_disk(disk)));
    }
    return servers;
  }

  void stop_running_servers() {
    for (Machine& server : cluster.get_servers()) {
      if (server.is_running()) server.stop_process(StopKind::kill);
    }
  }

  static Task<void> start_servers(std::vector<Machine*> servers) {
    for (Machine* server : servers) server->start_process();
    co_await sleep_for(kStartTime);
  }

  std::vector<Machine*> list_other_servers(const std::vector<Machine*>& servers) {
    std::vector<Machine*> others;
    for (Machine& server : cluster.get_servers()) {
      if (std::ranges::count(servers, &server) == 0) others.push_back(&server);
    }
    return others;
  }

  /// Loses the map, and rebuilds it from `servers` alone.
  Task<Result<ReconcileMapRequest::Response>> rebuild_from(std::vector<Machine*> servers) {
    co_await sleep_for(2s);
    stop_running_servers();
    replace_map();
    co_await start_servers(std::move(servers));
    co_return co_await call_controller(ReconcileMapRequest{true});
  }

  Task<Result<void>> change_disks(DiskAction action, std::vector<Machine*> servers) {
    const MapState state = load_map();
    // These tests give up last copies on purpose.
    ChangeDisksRequest request{.action = action, .is_forced = true};
    for (const Machine* server : servers) {
      request.disks.push_back(state.list_server_disks(server->get_host()).back()->id);
    }
    EVAC_CO_TRY(co_await call_controller(request));
    co_await sleep_for(kStartTime);
    co_return {};
  }

  /// Leaves the disks of the stopped `server` without copies of the map, as format 1 did.
  Task<Result<void>> erase_disk_records(const Machine& server) {
    for (const DiskSlot& slot : cluster.get_slots()) {
      if (&cluster.get_servers()[slot.server_index] != &server) continue;
      const auto store =
          EVAC_CO_TRY(co_await open_block_store(std::make_unique<MemoryDevice>(slot.image),
                                                {load_map().get_cluster()->id, kExtentBlocks}));
      for (const auto& [key, value] : auto(store->get_records().list_records())) {
        store->get_records().erase_record(key);
      }
      EVAC_CO_TRY(co_await store->get_records().commit_records());
    }
    co_return {};
  }

  Task<Result<Revision>> commit_change(KeyValue change) {
    const std::unique_ptr<MapStore> store = database.create_store("client");
    co_return co_await store->commit({.changes = {std::move(change)}});
  }

  /// Grows a volume without two members of its first extent, as release 0.4 does. The refused
  /// request creates the entries.
  Task<Result<void>> force_growth(VolumeId id, uint64_t size_bytes) {
    EXPECT_FALSE(co_await call_controller(GrowVolumeRequest{id, size_bytes}, 3s));
    co_await sleep_for(kStartTime);
    VolumeRecord volume = *load_map().find_volume(id);
    volume.size_bytes = size_bytes;
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), volume)));
    co_await sleep_for(kStartTime);
    co_return {};
  }

  Task<Result<EmptyResponse>> purge_volume(VolumeId id) {
    return call_controller(DeleteVolumeRequest{.volume = id, .is_forced = true, .is_purge = true});
  }
};

}  // namespace evac::simulation
