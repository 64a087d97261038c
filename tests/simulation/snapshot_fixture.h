#pragma once

#include "client/volume_transfer.h"
#include "map/snapshots.h"
#include "protocol/snapshot_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation {

/// A MapRecoveryTest with writers whose order of writes a snapshot must respect.
class SnapshotFixture : public MapRecoveryTest {
 protected:
  static constexpr uint64_t kVolumeBlocks = uint64_t{4} * kExtentBlocks;
  /// For each block, the number of the write that it holds, or 0.
  using Contents = std::vector<uint64_t>;

  static Buffer make_numbered_block(uint64_t number) {
    Buffer data = Buffer::allocate_zeroed(kBlockSize);
    std::memcpy(data.data(), &number, sizeof number);
    return data;
  }

  Task<Result<void>> create_volumes(std::vector<std::string> names) {
    for (const std::string& name : names) {
      EVAC_CO_TRY(co_await call_controller(
          CreateVolumeRequest{name, kVolumeBlocks * kBlockSize, false, get_random().draw_uuid()}));
    }
    co_return {};
  }

  /// Starts a host that writes the numbers from 1 on, each after the previous one is acknowledged,
  /// to the blocks of the volumes in turn. Each volume has a client of its own.
  Machine& start_writer(const std::vector<std::string>& names) {
    return writers_.emplace_back(
        simulator, fabric, "writer", [this, names](Network& network) -> Task<void> {
          std::deque<VolumeClient> clients;
          std::vector<std::shared_ptr<Volume>> volumes;
          for (const std::string& name : names) {
            clients.emplace_back(network,
                                 VolumeClientOptions{cluster.get_controller_addresses(), 1h});
            volumes.push_back((co_await clients.back().open_volume(name)).value());
          }
          for (uint64_t number = 1;; ++number) {
            const uint64_t offset = number / names.size() % kVolumeBlocks * kBlockSize;
            const TimePoint start_time = get_now();
            const Result<void> result =
                co_await volumes[number % names.size()]->write(offset, make_numbered_block(number));
            EXPECT_TRUE(result) << result.error().message;
            if (!result) break;
            longest_write = std::max(longest_write, get_now() - start_time);
            acknowledged_count = number;
          }
        });
  }

  Task<void> wait_for_writes(uint64_t count) {
    for (const uint64_t expected = acknowledged_count + count; acknowledged_count < expected;) {
      co_await sleep_for(1ms);
    }
  }

  Task<Result<CreateSnapshotRequest::Response>> take_snapshot(std::string target, std::string name,
                                                              SnapshotOptions options = {}) {
    return call_controller(CreateSnapshotRequest{std::move(target), std::move(name),
                                                 get_random().draw_uuid(), options},
                           2min);
  }

  VolumeRecord load_record(const std::string& name) const { return *load_map().find_volume(name); }

  std::vector<SnapshotReference> refer_to_snapshot(const std::string& volume_name,
                                                   const std::string& name) const {
    const VolumeRecord volume = load_record(volume_name);
    return {{volume.id, find_ready_snapshot(volume, name).value().uuid}};
  }

  std::vector<std::string> list_snapshot_names(const std::string& volume_name) const {
    std::vector<std::string> names;
    for (const SnapshotRecord& snapshot : load_record(volume_name).snapshots.records) {
      names.push_back(snapshot.name);
    }
    return names;
  }

  Task<Result<Contents>> read_contents(std::string path) {
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume(path, {.is_read_only = true}));
    Contents contents;
    for (const Buffer& block : EVAC_CO_TRY(co_await volume->read(0, volume->get_size()))) {
      std::memcpy(&contents.emplace_back(), block.data(), sizeof(uint64_t));
    }
    co_return contents;
  }

  /// Expects the snapshots `name` of `volume_names` to hold the writes of start_writer up to some
  /// number in [lowest, highest], and no other.
  Task<Result<void>> expect_write_prefix(std::vector<std::string> volume_names, std::string name,
                                         uint64_t lowest, uint64_t highest) {
    std::vector<Contents> actual;
    uint64_t last_number = 0;
    for (const std::string& volume_name : volume_names) {
      actual.push_back(
          EVAC_CO_TRY(co_await read_contents(fmt::format("{}/{}", volume_name, name))));
      last_number = std::max(last_number, std::ranges::max(actual.back()));
    }
    std::vector<Contents> expected(actual.size(), Contents(kVolumeBlocks));
    for (uint64_t number = 1; number <= last_number; ++number) {
      expected[number % actual.size()][number / actual.size() % kVolumeBlocks] = number;
    }
    EXPECT_EQ(actual, expected) << name;
    EXPECT_GE(last_number, lowest) << name;
    EXPECT_LE(last_number, highest) << name;
    co_return {};
  }

  uint64_t acknowledged_count = 0;
  Duration longest_write{};

 private:
  std::deque<Machine> writers_;
};

}  // namespace evac::simulation
