// An owner that reads while a write of its former connection can still be in progress.

#include "simulation/scripted_gateways.h"

namespace evac::simulation::delayed_write_test {
namespace {

class DelayedWriteTest : public ScriptedGatewaysTest {
 protected:
  static constexpr int kDelayedValue = 7;

  /// Returns while a write to block 0, which is a hole, waits in the queues of all disks.
  Task<Result<void>> start_delayed_write(Volume& volume, TaskScope& writes) {
    EVAC_CO_TRY(co_await volume.write(kBlockSize, make_block(1)));
    for (const DiskId disk : entry.current)
      cluster.inject_faults(get_slot(disk), {.latency = 400ms});
    writes.spawn(write_delayed_value(volume));
    co_await sleep_for(10ms);
    co_return {};
  }

 private:
  static Task<void> write_delayed_value(Volume& volume) {
    std::ignore = co_await volume.write(0, make_block(kDelayedValue));
  }
};

TEST_F(DelayedWriteTest, ReadWaitsForTheWriteOfAClosedConnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    Connection failing = co_await connect(gateway, "a");
    const Connection sibling = co_await connect(gateway, "a");
    TaskScope writes;
    EVAC_CO_TRY(co_await start_delayed_write(*failing, writes));
    writes.cancel_all();
    failing.reset();
    EXPECT_EQ(co_await read_block(sibling), kDelayedValue);
    co_return {};
  });
}

TEST_F(DelayedWriteTest, ReadWaitsForAWriteThatPrecedesItsConnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection half_open = co_await connect(gateway, "a");
    TaskScope writes;
    EVAC_CO_TRY(co_await start_delayed_write(*half_open, writes));
    const Connection reconnected = co_await connect(gateway, "a");
    EXPECT_EQ(co_await read_block(half_open), 0);
    EXPECT_EQ(co_await read_block(reconnected), kDelayedValue);
    co_return {};
  });
}

TEST_F(DelayedWriteTest, WriteAfterAReadRefusesTheReaderOnAnotherGateway) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    for (const bool is_closed : {false, true}) {
      const Connection failing = co_await connect(gateway, "a");
      EVAC_CO_TRY(co_await failing->write(0, make_block(1)));
      const Connection reader = co_await connect(other, "a");
      EXPECT_EQ(co_await read_block(reader), 1);
      EVAC_CO_TRY(co_await failing->write(0, make_block(kDelayedValue)));
      if (is_closed) co_await failing->close();
      EXPECT_THAT(co_await get_refusal(reader), testing::HasSubstr("reconnect"));
    }
    co_return {};
  });
}

TEST_F(DelayedWriteTest, UncleanCloseOfASiblingPreventsNoReleaseAfterALaterWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    for (const bool has_written : {false, true}) {
      const Connection writing = co_await connect(gateway, "a");
      EVAC_CO_TRY(co_await writing->write(0, make_block(1)));
      Connection interrupted = co_await connect(gateway, "a");
      if (has_written) EVAC_CO_TRY(co_await interrupted->write(0, make_block(2)));
      interrupted.reset();
      EVAC_CO_TRY(co_await writing->write(0, make_block(3)));
      co_await writing->close();
      const Connection standby = co_await connect(other, "b");
      EVAC_CO_TRY(co_await standby->write(0, make_block(4)));
      co_await standby->close();
    }
    co_return {};
  });
}

TEST_F(DelayedWriteTest, OpenWithoutControllersAfterAFailedWriteOnlyReads) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection closed = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await closed->write(0, make_block(1)));
    stop_controllers();
    for (Machine& server : cluster.get_servers()) server.pause_process();
    EXPECT_FALSE(co_await closed->write(0, make_block(2)));
    for (Machine& server : cluster.get_servers()) server.resume_process();
    co_await closed->close();
    const Connection reopened = co_await connect(gateway, "a");
    const Generation generation = get_record().generation;
    start_controllers();
    while (get_record().generation == generation) co_await sleep_for(100ms);
    EXPECT_THAT(co_await get_refusal(reopened), testing::HasSubstr("reconnect"));
    co_return co_await (co_await connect(gateway, "a"))->write(0, make_block(3));
  });
}

TEST_F(DelayedWriteTest, OpenWithoutControllersNeverWritesFromAnOutdatedRecord) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    for (const std::vector<std::string>& hosts :
         {std::vector<std::string>{}, {"a"}, {"b"}, {"b", "a"}}) {
      // The record that this caches is not updated before the next report.
      co_await (co_await connect(gateway, "a"))->close();
      co_await sleep_for(100ms);
      for (const std::string& host : hosts) {
        const Connection writer = co_await connect(other, host);
        EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
        co_await writer->close();
      }
      stop_controllers();
      const Connection first = co_await connect(gateway, "a");
      const Connection second = co_await connect(gateway, "a");
      start_controllers();
      co_await sleep_for(2 * kStartTime);
      for (const Connection& connection : {first, second, first}) {
        EXPECT_THAT(co_await get_refusal(connection), testing::HasSubstr("reconnect"));
      }
      co_await first->close();
      co_await second->close();
    }
    co_return {};
  });
}

TEST_F(DelayedWriteTest, WriteThatHasTimedOutChangesNoLaterRead) {
  run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
    VolumeClient gateway(*client_network,
                         {.controllers = cluster.get_controller_addresses(), .io_timeout = 200ms});
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(1)));
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.latency = 2s});
    EXPECT_FALSE(co_await owner->write(0, make_block(kDelayedValue)));
    int first_value = co_await read_block(owner);
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.heal = true});
    // A read times out for as long as it cannot decide the write.
    while (first_value == -1) first_value = co_await read_block(owner);
    co_await sleep_for(10s);
    EXPECT_THAT(first_value, testing::AnyOf(0, kDelayedValue));
    EXPECT_EQ(co_await read_block(owner), first_value);
    co_return {};
  });
}

/// Its volume has more than 1,048,576 blocks.
class LargeVolumeTest : public ScriptedGatewaysTest {
 protected:
  static constexpr uint64_t kSize = kMiB * 1024 * 65;

  LargeVolumeTest() : ScriptedGatewaysTest({.maximum_disk_latency = 5ms, .extent_blocks = 16384}) {
    script_timeout = 10min;
  }

  Task<Result<void>> grow_volume(VolumeClient& client) {
    EVAC_CO_TRY(co_await client.get_controllers().call(GrowVolumeRequest{extent.volume, kSize}));
    co_await sleep_for(kStartTime);
    co_return {};
  }
};

TEST_F(LargeVolumeTest, UnchangedReadsRefuseNoWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await grow_volume(gateway));
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    const Connection reader = co_await connect(other, "a");
    for (uint64_t offset = 32 * kMiB; offset < kSize; offset += 32 * kMiB) {
      EVAC_CO_TRY(co_await reader->read(offset, 32 * kMiB));
    }
    co_return co_await reader->write(0, make_block(2));
  });
}

TEST_F(LargeVolumeTest, FirstWriteBesideASilentMemberStoresNoRecordForHoles) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await grow_volume(gateway));
    Connection former = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await former->write(0, make_block(1)));
    former.reset();
    const Connection reader = co_await connect(other, "a");
    EVAC_CO_TRY(co_await reader->get_allocation(0, kSize));
    Machine& server = get_server(entry.current[0]);
    server.stop_process(StopKind::kill);
    const auto start_server_later = [&]() -> Task<void> {
      co_await sleep_for(kStartTime);
      server.start_process();
    };
    TaskScope tasks;
    tasks.spawn(start_server_later());
    EVAC_CO_TRY(co_await reader->write(0, make_block(2)));
    const auto table = EVAC_CO_TRY(co_await call_replica(other, entry.current[1], Generation::none,
                                                         GetTableRequest{.block_count = 16384}));
    EXPECT_EQ(table.blocks.size(), 1);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::delayed_write_test
