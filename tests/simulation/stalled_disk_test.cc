// What a stalled disk answers, and what its expired writes can and cannot do.

#include "server/replica/disk_monitor.h"
#include "simulation/scripted_takeover.h"

namespace evac::simulation::stalled_disk_test {
namespace {

class StalledDiskTest : public ScriptedExtentTest {
 protected:
  void hang_disk(DiskId disk) { cluster.inject_faults(get_slot(disk), {.hang = Hang{}}); }
  void heal_disk(DiskId disk) { cluster.inject_faults(get_slot(disk), {.heal = true}); }

  template <typename T>
  static std::optional<ErrorCode> get_error_code(const Result<T>& result) {
    return result ? std::nullopt : std::optional(result.error().code);
  }
};

TEST_F(StalledDiskTest, ExpiredWriteIsNeverAcknowledgedNorHiddenFromALaterWriter) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId disk = entry.current[0];
    const ReadBlockRequest version_query{.is_version_only = true};
    cluster.inject_faults(get_slot(disk), {.hang = Hang{2 * kDeviceDeadline}});
    EXPECT_EQ(get_error_code(co_await write_block(client, disk, Generation{1}, 1)),
              ErrorCode::timeout);

    const auto table = EVAC_CO_TRY(
        co_await call_replica(client, disk, Generation::none, GetTableRequest{.block_count = 1}));
    EXPECT_TRUE(table.blocks.empty());
    EXPECT_TRUE(table.status.is_verified);
    EXPECT_TRUE(table.status.is_slow);
    EXPECT_TRUE(co_await call_replica(client, disk, Generation{1}, version_query));
    EXPECT_FALSE(co_await call_replica(client, disk, Generation{2}, version_query));
    EXPECT_FALSE(co_await call_replica(client, disk, Generation{2}, GetTableRequest{}));

    co_await sleep_for(2 * kDeviceDeadline);
    const auto read =
        EVAC_CO_TRY(co_await call_replica(client, disk, Generation{2}, ReadBlockRequest{}));
    EXPECT_TRUE(read.has_content);
    EXPECT_EQ(read.block.version, (Version{1, 1}));
    co_return {};
  });
}

TEST_F(StalledDiskTest, FullQueueRefusesWritesAndKeepsTheConnectionOpen) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId disk = entry.current[0];
    hang_disk(disk);
    size_t refusal_count = 0;
    const auto send_trim = [&](uint64_t counter) -> Task<void> {
      const WriteBlockRequest request{.block = {.version = {1, counter}}};
      const auto result = co_await call_replica(client, disk, Generation{1}, request);
      refusal_count += get_error_code(result) == ErrorCode::overloaded ? 1 : 0;
    };
    TaskScope requests;
    for (size_t count = 1; count <= 3 * DiskMonitor::kMaximumRequests; ++count) {
      requests.spawn(send_trim(count));
    }
    co_await sleep_for(kDeviceDeadline / 2);
    EXPECT_EQ(refusal_count, 2 * DiskMonitor::kMaximumRequests);
    co_return {};
  });
}

TEST_F(StalledDiskTest, ThreeHungCopiesBlockTheDrainUntilOneReturns) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(7)));
    for (const DiskId disk : entry.current) hang_disk(disk);
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    co_await sleep_for(10s);
    const Epoch epoch = map.find_entry(extent)->epoch;
    for (const DiskId disk : auto(map.find_entry(extent)->get_write_set())) {
      fabric.limit_bandwidth(get_server(disk).get_host(), 50 * kBlockSize);
    }
    EXPECT_FALSE(co_await volume->write(kBlockSize, make_block(8)));
    EXPECT_EQ(map.find_entry(extent)->epoch, epoch) << "the waiting write replaced a target";
    co_await sleep_for(30s);
    const auto status = EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    EXPECT_EQ(status.min_copies, 0);
    EXPECT_EQ(status.extents_blocked, 1);
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);

    heal_disk(entry.current[2]);
    co_await sleep_for(10s);
    for (const DiskId disk : entry.current) EXPECT_FALSE(map.find_entry(extent)->has_member(disk));
    EXPECT_EQ((co_await read_value(client)).value_or(0), 7);
    co_return {};
  });
}

TEST_F(StalledDiskTest, UnacknowledgedWriteOnAHungDiskDoesNotBlockItsDrain) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    for (const DiskId disk : entry.current) {
      EVAC_CO_TRY(co_await write_block(client, disk, Generation{1}, 7));
    }
    const DiskId disk = entry.current[0];
    EVAC_CO_TRY(co_await write_block(client, disk, Generation{1}, 8, 2));
    hang_disk(disk);
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {disk}}));
    co_await sleep_for(10s);
    EXPECT_FALSE(map.find_entry(extent)->has_member(disk));
    EXPECT_EQ((co_await read_value(client)).value_or(0), 7);
    co_return {};
  });
}

TEST_F(StalledDiskTest, PauseOfTheProcessMakesNoDiskSlow) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId disk = entry.current[0];
    cluster.inject_faults(get_slot(disk), {.latency = 30ms});
    std::optional<Result<WriteBlockRequest::Response>> response;
    TaskScope requests;
    requests.spawn(internal::store_result(write_block(client, disk, Generation{1}), response));
    co_await sleep_for(10ms);
    get_server(disk).pause_process();
    co_await sleep_for(2 * kDeviceDeadline);
    get_server(disk).resume_process();
    for (int count = 0; count < 30; ++count) {
      co_await sleep_for(100ms);
      EXPECT_FALSE(map.find_disk(disk)->is_slow);
    }
    co_return {};
  });
}

/// The parameter has one bit for each member that hangs. The first one has the abandoned write.
class UnsettledStallTest : public ScriptedTakeoverTest, public testing::WithParamInterface<int> {
 protected:
  UnsettledStallTest() { script_timeout = 10min; }

  void inject_member_faults(const FaultInjection& faults) {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if ((GetParam() >> index & 1) != 0)
        cluster.inject_faults(get_slot(entry.current[index]), faults);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(, UnsettledStallTest, testing::Range(1, 7));

TEST_P(UnsettledStallTest, ReadsAreStableAndWaitOnlyForASecondStalledDisk) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    co_await sleep_for(kStartTime);
    inject_member_faults({.hang = Hang{}});
    const Connection session = co_await connect(other, "a");
    EXPECT_FALSE(get_record().is_settled());
    int value = co_await read_block(session);
    if (std::popcount(static_cast<unsigned>(GetParam())) == 1) {
      EXPECT_NE(value, -1);
      co_await expect_reads(session, value);
    }

    inject_member_faults({.heal = true});
    if (value == -1) value = co_await read_block(session);
    EXPECT_THAT(value, testing::AnyOf(kAcknowledgedValue, kAbandonedValue));
    co_await expect_reads(session, value);
    while (!get_record().is_settled()) co_await sleep_for(100ms);
    co_await expect_reads(session, value);
    co_await expect_reads(co_await connect(gateway, "b", true), value);
    co_return co_await session->write(0, make_block(2));
  });
}

}  // namespace
}  // namespace evac::simulation::stalled_disk_test
