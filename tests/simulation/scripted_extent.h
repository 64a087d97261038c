#pragma once

#include "protocol/storage_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation {

/// A ScriptedClusterTest with the volume "volume" of one extent, whose replicas a script can
/// address, restart and damage one by one.
class ScriptedExtentTest : public ScriptedClusterTest {
 protected:
  using ScriptedClusterTest::ScriptedClusterTest;

  Task<Result<void>> create_extent(VolumeClient& client) {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume")).id, 0};
    entry = *map.find_entry(extent);
    co_await sleep_for(kStartTime);
    co_return {};
  }

  template <typename Request>
  Task<Result<typename Request::Response>> call_replica(VolumeClient& client, DiskId disk,
                                                        Generation generation, Request request) {
    request.header = {disk,       extent, map.find_entry(extent)->epoch, map.get_revision(),
                      generation, {},     request.header.limit};
    RpcClient& connection = client.get_connections().get_client(map.find_disk(disk)->address);
    co_return co_await connection.call(request);
  }

  /// Fills block 0 of one replica with `value`, at the version (`generation`, `counter`).
  Task<Result<WriteBlockRequest::Response>> write_block(VolumeClient& client, DiskId disk,
                                                        Generation generation, uint8_t value = 0,
                                                        uint64_t counter = 1) {
    const Buffer data = make_block(value);
    const Block block{
        0, {std::to_underlying(generation), counter}, compute_crc32c(data.get_span()), data};
    return call_replica(client, disk, generation, WriteBlockRequest{.block = block});
  }

  /// Like write_block for each of `disks`.
  Task<Result<void>> write_replicas(VolumeClient& client, ReplicaSet disks, Generation generation,
                                    uint8_t value, uint64_t counter = 1) {
    for (const DiskId disk : disks) {
      EVAC_CO_TRY(co_await write_block(client, disk, generation, value, counter));
    }
    co_return {};
  }

  Task<Result<ReadBlockRequest::Response>> read_replica(VolumeClient& client, DiskId disk) {
    return call_replica(client, disk, Generation::none, ReadBlockRequest{});
  }

  /// Returns the last byte of a block of the volume.
  static Task<Result<uint8_t>> read_value(VolumeClient& client, uint64_t block_number = 0) {
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume", {.is_read_only = true}));
    const auto data = EVAC_CO_TRY(co_await volume->read(block_number * kBlockSize, kBlockSize));
    co_return std::to_integer<uint8_t>(data[0].get_span().back());
  }

  /// If `old_image` is given, the disk returns with those contents.
  Task<void> restart_server(VolumeClient& client, DiskId disk,
                            std::optional<MemoryDisk> old_image = std::nullopt) {
    get_server(disk).stop_process(StopKind::kill);
    if (old_image) get_image(disk) = std::move(*old_image);
    get_server(disk).start_process();
    co_await sleep_for(kStartTime);
    co_await wait_until_serving(client, disk);
  }

  Task<void> wait_until_replaced(DiskId disk) {
    while (map.find_entry(extent)->has_member(disk)) co_await sleep_for(100ms);
  }

  Task<void> wait_until_serving(VolumeClient& client, DiskId disk) {
    RpcClient& connection = client.get_connections().get_client(map.find_disk(disk)->address);
    while (!co_await connection.call(ProbeShardRequest{})) co_await sleep_for(100ms);
  }

  DiskSlot& get_slot(DiskId disk) {
    return *std::ranges::find_if(cluster.get_slots(), [&](const DiskSlot& slot) {
      return &cluster.get_servers()[slot.server_index] == &get_server(disk);
    });
  }

  MemoryDisk& get_image(DiskId disk) { return *get_slot(disk).image; }

  /// Returns the indices of the pages of `disk` that are filled with `value`.
  std::set<uint64_t> find_pages(DiskId disk, uint8_t value) {
    const Buffer expected = make_block(value).slice(0, kPageSize);
    std::set<uint64_t> indices;
    for (const auto& [index, page] : get_image(disk).pages) {
      if (std::ranges::equal(page.get_span(), expected.get_span())) indices.insert(index);
    }
    return indices;
  }

  /// Damages the stored blocks that are filled with `value`.
  void corrupt_blocks(DiskId disk, uint8_t value) {
    for (const uint64_t index : find_pages(disk, value)) {
      get_image(disk).corrupt_byte(index * kPageSize);
    }
  }

  /// Returns a disk that is no member of `entry`.
  DiskId find_other_disk() const {
    const auto is_member = [&](const auto& disk) { return entry.has_member(disk.first); };
    return std::ranges::find_if_not(map.get_disks(), is_member)->first;
  }

  /// Opens a transition from `entry.current[0]` to another disk, which it returns. The evacuation
  /// is paused, so that no controller completes the transition.
  Task<Result<DiskId>> open_transition(VolumeClient& client) {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await controllers.call(UpdateSettingsRequest{.is_evacuation_paused = true}));
    EVAC_CO_TRY(
        co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    const DiskId target = find_other_disk();
    ExtentEntry moving = entry.start_transition({entry.current[1], entry.current[2], target});
    moving.joins.back().revision = database.get_revision();
    EVAC_CO_TRY(co_await commit_entry(std::move(moving)));
    co_await sleep_for(kStartTime);
    co_return target;
  }

  Task<Result<void>> commit_entry(ExtentEntry new_entry) {
    ExtentPage page = map.decode_page(extent);
    page[0] = std::move(new_entry);
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(co_await store->commit({.changes = {encode_record(make_page_key(extent), page)}}));
    co_return {};
  }

  ExtentId extent;
  /// The first entry of `extent`.
  ExtentEntry entry;
};

}  // namespace evac::simulation
