// Reads that are queued on several hard disks. All times are virtual.

#include "protocol/tie_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::tied_read_test {
namespace {

class TiedReadTest : public ScriptedExtentTest {
 protected:
  static constexpr Duration kServiceTime = 8500us;

  TiedReadTest() : ScriptedExtentTest({.disk_model = DiskModel::hdd}) {}

  /// Block 0 has the value 1, and the client has learned that the disks are rotational.
  Task<Result<std::shared_ptr<Volume>>> open_written_volume(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
    co_await sleep_for(kStartTime);
    co_return volume;
  }

  Task<void> read_replica(VolumeClient& client, DiskId disk) {
    EXPECT_TRUE(co_await call_replica(client, disk, Generation::none, ReadBlockRequest{}));
  }

  /// Queues reads of which the client's choice of a replica knows nothing.
  void occupy_disk(TaskScope& tasks, VolumeClient& client, DiskId disk, int read_count) {
    for (; read_count > 0; --read_count) tasks.spawn(read_replica(client, disk));
  }
};

TEST_F(TiedReadTest, IdleReplicaServesReadAndBusyOnesDropIt) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_written_volume(client));
    for (size_t round = 0; round < 12; ++round) {
      TaskScope load;
      occupy_disk(load, client, entry.current[round % 3], 5);
      occupy_disk(load, client, entry.current[(round + 1) % 3], 5);
      co_await sleep_for(1ms);
      TimePoint start_time = get_now();
      EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
      EXPECT_LT(get_now() - start_time, kServiceTime + 3ms);

      co_await load.join();
      start_time = get_now();
      for (const DiskId disk : entry.current) occupy_disk(load, client, disk, 1);
      co_await load.join();
      EXPECT_LT(get_now() - start_time, kServiceTime + 1ms);
      co_await sleep_for(100ms);
    }
    co_return {};
  });
}

TEST_F(TiedReadTest, AsksCancelledReplicaAgainIfFirstToStartIsOutdated) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_written_volume(client));
    const Generation generation = map.get_volumes().at(extent.volume).generation;
    for (uint8_t value = 2; value < 12; ++value) {
      TaskScope load;
      for (const DiskId disk : {entry.current[0], entry.current[1]}) {
        EVAC_CO_TRY(co_await write_block(client, disk, generation, value, value));
      }
      occupy_disk(load, client, entry.current[0], 3);
      occupy_disk(load, client, entry.current[1], 3);
      co_await sleep_for(1ms);
      const auto data = EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
      EXPECT_EQ(data[0].get_span().back(), std::byte{value});
    }
    co_return {};
  });
}

TEST_F(TiedReadTest, CancelledReadReportsItsVersion) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_written_volume(client));
    const DiskId disk = entry.current[0];
    const auto cancel_read = [&]() -> Task<void> {
      co_await sleep_for(2ms);
      EXPECT_TRUE(
          co_await call_replica(client, disk, Generation::none, CancelReadRequest{.tie_id = 1}));
    };
    TaskScope tasks;
    occupy_disk(tasks, client, disk, 3);
    tasks.spawn(cancel_read());
    co_await sleep_for(1ms);
    const auto response = EVAC_CO_TRY(
        co_await call_replica(client, disk, Generation::none, ReadBlockRequest{.tie_id = 1}));
    EXPECT_TRUE(response.is_cancelled);
    EXPECT_FALSE(response.has_content);
    EXPECT_GT(response.block.version, Version{});
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::tied_read_test
