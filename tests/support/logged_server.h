#pragma once

#include <deque>

#include "disk/engine/log/frame_format.h"
#include "disk/engine/log/write_log.h"
#include "support/store_fixture.h"

namespace evac {

/// The stores of one server with their write log, on in-memory disks and in virtual time.
struct LoggedServer {
  static constexpr uint32_t kExtentBlocks = 64;

  struct Disk {
    store::Layout get_layout() const { return store::Layout(store->get_superblock()); }
    void inject_faults(const FaultInjection& faults) const {
      EVAC_CHECK(store->get_device().inject_faults(faults).has_value());
    }

    std::shared_ptr<MemoryDisk> image;
    bool is_flash = false;
    bool is_absent = false;
    SimulatedFaults faults;
    decltype(MemoryDevice::intercept_request) intercept_request;
    std::unique_ptr<BlockStore> store;
  };

  /// A flash device is the last of `disks`.
  LoggedServer(size_t hard_disk_count, bool has_flash, uint64_t seed = 0,
               uint64_t disk_size = 32 * kMiB, uint64_t flash_size = 8 * kMiB)
      : runtime(seed) {
    for (size_t index = 0; index < hard_disk_count; ++index) {
      disks.push_back({.image = std::make_shared<MemoryDisk>(disk_size)});
    }
    if (has_flash) disks.push_back({std::make_shared<MemoryDisk>(flash_size), /*is_flash=*/true});
    options.uses_hard_disks = true;
    options.ring_slot_divisor = 16;
    options.get_ring_timeout = [](Uuid /*host*/) { return 20s; };
  }
  ~LoggedServer() { cut_power(); }

  void cut_power() {
    openings.cancel_all();
    for (Disk& disk : disks) disk.store.reset();
    log.reset();
  }

  Task<void> open_disk(Disk& disk) {
    for (int attempt_count = 0; !disk.store;) {
      auto memory = std::make_unique<MemoryDevice>(
          disk.image,
          MemoryDeviceOptions{.maximum_latency = maximum_latency, .seed = get_random()()});
      memory->intercept_request = [&disk](bool is_write, uint64_t offset, uint64_t size) {
        return disk.intercept_request ? disk.intercept_request(is_write, offset, size)
                                      : Result<void>();
      };
      auto device = std::make_unique<SimulatedDevice>(
          std::move(memory), disk.is_flash ? DiskModel::ssd : DiskModel::nearline, disk.faults);
      // A formatting that a power loss interrupts is not the subject of these tests.
      if (disk.image->pages.empty()) {
        store::Superblock superblock =
            store::make_superblock(kTestClusterId, kExtentBlocks, disk.image->size_bytes);
        if (disk.is_flash) superblock.required_features |= store::kLogDeviceFeature;
        EVAC_CHECK((co_await format_disk(*device, superblock)).has_value());
      }
      auto opened = co_await open_block_store(
          std::move(device),
          {kTestClusterId, kExtentBlocks, /*disk_key=*/"", log.get(), read_cache_bytes});
      EVAC_CHECK(opened || opened.error().code == ErrorCode::unavailable);
      EVAC_CHECK(++attempt_count < 1000);
      if (opened) disk.store = std::move(*opened);
    }
  }

  /// Cuts the power, and starts to open the disks.
  void start_restart() {
    cut_power();
    log = std::make_unique<WriteLog>(options);
    for (Disk& disk : disks) {
      if (!disk.is_absent) openings.spawn(open_disk(disk));
    }
  }
  void restart() {
    start_restart();
    runtime.run(openings.join());
  }

  Result<void> write(size_t disk_index, Block block, ExtentId extent = make_extent(0)) {
    return runtime.run(disks[disk_index].store->write_block(
        extent, std::move(block), IoPriority::client, SpaceClass::client));
  }
  Result<Block> read(size_t disk_index, uint32_t index, ExtentId extent = make_extent(0)) {
    return runtime.run(disks[disk_index].store->read_block(extent, index, IoPriority::client));
  }
  LogStatistics get_statistics(size_t disk_index) const {
    return disks[disk_index].store->get_log_statistics();
  }

  /// Writes the last block of extent 0 until the disk is bound, and leaves nothing to destage.
  void bind_disk(size_t disk_index) {
    const uint64_t logged_count = get_statistics(disk_index).logged_write_count;
    for (int attempt = 0; get_statistics(disk_index).logged_write_count == logged_count;) {
      EVAC_CHECK(++attempt < 100);
      EVAC_CHECK(write(disk_index, make_data_block(kExtentBlocks - 1, ++binding_counter)));
      runtime.run_for(3s);
    }
  }

  /// Returns the offsets and headers of the valid frames on the host's image, by sequence.
  static std::map<uint64_t, std::pair<uint64_t, store::FrameHeader>> list_frames(const Disk& host) {
    std::map<uint64_t, std::pair<uint64_t, store::FrameHeader>> frames;
    for (const auto& [page_index, page] : host.image->pages) {
      if (auto header = store::parse_frame_header(host.store->get_uuid(), page)) {
        frames[header->sequence] = {page_index * kPageSize, *header};
      }
    }
    return frames;
  }

  VirtualRuntime runtime;
  WriteLogOptions options;
  uint64_t read_cache_bytes = 0;
  /// A power loss tears a write only during this part of its service time.
  Duration maximum_latency = 100us;
  std::unique_ptr<WriteLog> log;
  std::deque<Disk> disks;
  uint64_t binding_counter = 0;
  TaskScope openings;
};

}  // namespace evac
