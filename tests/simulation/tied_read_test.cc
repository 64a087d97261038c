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

TEST_F(TiedReadTest, DelayOfNetworkCausesNoSecondRead) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_written_volume(client));
    // The round trip exceeds the stagger of 1 ms.
    constexpr Duration kRoundTrip = 3ms;
    fabric.set_conditions({.minimum_latency = kRoundTrip / 2, .maximum_latency = kRoundTrip / 2});
    size_t idle_disk_count = 0;
    const auto probe_disk = [&](DiskId disk) -> Task<void> {
      co_await sleep_for(kRoundTrip);
      const TimePoint start_time = get_now();
      co_await read_replica(client, disk);
      if (get_now() - start_time < kRoundTrip + kServiceTime + 1ms) ++idle_disk_count;
    };
    TaskScope probes;
    for (const DiskId disk : entry.current) probes.spawn(probe_disk(disk));
    EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
    co_await probes.join();
    EXPECT_EQ(idle_disk_count, 2);
    co_return {};
  });
}

TEST_F(TiedReadTest, ReplicaSendsSeparateNoticeOnlyForReadThatOutlastsQueueTimeout) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await open_written_volume(client));
    const DiskId disk = entry.current[0];
    const auto send_tied_read = [&]() -> Task<void> {
      EXPECT_TRUE(
          co_await call_replica(client, disk, Generation::none, ReadBlockRequest{.tie_id = 1}));
    };
    for (const bool is_occupied : {false, true}) {
      TaskScope reads;
      occupy_disk(reads, client, disk, is_occupied ? 3 : 0);
      reads.spawn(send_tied_read());
      co_await sleep_for(1us);
      const TimePoint start_time = get_now();
      const auto notice = EVAC_CO_TRY(
          co_await call_replica(client, disk, Generation::none, AwaitReadStartRequest{{}, 1, 2ms}));
      EXPECT_EQ(notice.is_queued, is_occupied);
      EXPECT_NEAR(to_seconds(get_now() - start_time), to_seconds(is_occupied ? 2ms : kServiceTime),
                  0.001);
      co_await reads.join();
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
