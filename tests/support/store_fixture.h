#pragma once

#include "base/checksum.h"
#include "disk/device/simulated_device.h"
#include "disk/engine/layout.h"
#include "support/format_store.h"
#include "support/memory_device.h"
#include "support/virtual_runtime.h"

namespace evac {

inline constexpr Uuid kTestClusterId{1, 2};

inline ExtentId make_extent(uint32_t index) { return {VolumeId{1}, index}; }

/// Returns a data block whose contents follow from its index and version. The buffers are shared,
/// so a MemoryDisk of any size needs memory only for its headers.
inline Block make_data_block(uint32_t index, uint64_t counter) {
  static const std::vector<Block> patterns = [] {
    std::vector<Block> blocks(251);
    Random random(0);
    for (Block& block : blocks) {
      block.data = Buffer::allocate(kBlockSize);
      std::ranges::generate(block.data.get_span(), [&] { return std::byte(random()); });
      block.checksum = compute_crc32c(block.data.get_span());
    }
    return blocks;
  }();
  const Block& pattern = patterns[mix_bits(mix_bits(counter) + index) % patterns.size()];
  return {index, {1, counter}, pattern.checksum, pattern.data};
}

inline Block make_zero_block(uint32_t index, uint64_t counter) { return {index, {1, counter}}; }

inline std::vector<Block> make_data_blocks(uint32_t first_index, uint32_t count, uint64_t counter) {
  std::vector<Block> blocks;
  blocks.reserve(count);
  for (uint32_t index = first_index; index < first_index + count; ++index) {
    blocks.push_back(make_data_block(index, counter));
  }
  return blocks;
}

/// True if `block` has the contents that make_data_block gives its index and version.
inline bool has_expected_data(const Block& block) {
  const Block expected = make_data_block(block.index, block.version.minor);
  return block.checksum == expected.checksum && block.data.size() == kBlockSize &&
         std::memcmp(block.data.data(), expected.data.data(), kBlockSize) == 0;
}

/// A store on a simulated in-memory disk, in virtual time.
struct StoreFixture {
  StoreFixture(uint64_t disk_size, uint32_t extent_blocks, DiskModel disk_model = DiskModel::none,
               uint64_t seed = 0)
      : runtime(seed),
        disk(std::make_shared<MemoryDisk>(disk_size)),
        options{kTestClusterId, extent_blocks},
        model(disk_model) {}

  /// Cuts the power of the open store, if any, and opens it again.
  Result<void> reopen() {
    store.reset();
    device_options.seed = get_random()();
    auto memory = std::make_unique<MemoryDevice>(disk, device_options);
    memory_device = memory.get();
    memory->intercept_request = [this](bool is_write, uint64_t offset, uint64_t size) {
      ++(is_write ? write_request_count : read_request_count);
      if (!is_write) read_byte_count += size;
      return intercept_request ? intercept_request(is_write, offset, size) : Result<void>();
    };
    auto device = std::make_unique<SimulatedDevice>(std::move(memory), model, faults);
    store = EVAC_TRY(runtime.run(format_and_open_store(std::move(device), options)));
    return {};
  }

  Result<void> write(ExtentId extent, Block block, SpaceClass space_class = SpaceClass::client) {
    return runtime.run(
        store->write_block(extent, std::move(block), IoPriority::client, space_class));
  }
  Result<void> write_batch(ExtentId extent, std::vector<Block> blocks,
                           SpaceClass space_class = SpaceClass::client) {
    return runtime.run(
        store->write_blocks(extent, std::move(blocks), IoPriority::evacuation, space_class));
  }
  Result<Block> read(ExtentId extent, uint32_t index) {
    return runtime.run(store->read_block(extent, index, IoPriority::client));
  }

  /// Commits until the journal has changed halves, so that the next opening replays a checkpoint.
  Result<void> write_checkpoint() {
    RecordStore& records = store->get_records();
    for (uint32_t count = store::Layout(store->get_superblock()).half_page_count; count > 0;
         --count) {
      EVAC_TRY(records.put_record("counter", std::to_string(count)));
      EVAC_TRY(runtime.run(records.commit_records()));
    }
    runtime.run_for(1min);
    return {};
  }

  VirtualRuntime runtime;
  std::shared_ptr<MemoryDisk> disk;
  StoreOptions options;
  DiskModel model;
  MemoryDeviceOptions device_options;
  /// In effect from the next reopen().
  SimulatedFaults faults;
  decltype(MemoryDevice::intercept_request) intercept_request;
  uint64_t read_request_count = 0;
  uint64_t write_request_count = 0;
  uint64_t read_byte_count = 0;
  /// Belongs to `store`.
  MemoryDevice* memory_device = nullptr;
  std::unique_ptr<BlockStore> store;
};

}  // namespace evac
