// The journal records of a failed commit stay queued, and take effect later.

#include "map/ballot.h"
#include "protocol/range_messages.h"
#include "protocol/resolution_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::failed_commit_test {
namespace {

using FailedCommitTest = ScriptedExtentTest;

constexpr Generation kFormerWriter{5};
constexpr Generation kLaterWriter{6};

TEST_F(FailedCommitTest, QueuedTrimIsNotHiddenFromALaterWriter) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kFormerWriter, 1));
    // The write errors must not move the extent.
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    const DiskId disk = entry.current[0];
    cluster.inject_faults(get_slot(disk), {.write_error_rate = 1});
    const WriteBlockRequest trim{.block = {0, {std::to_underlying(kFormerWriter), 2}}};
    EXPECT_FALSE(co_await call_replica(client, disk, kFormerWriter, trim));
    EXPECT_TRUE(co_await call_replica(client, disk, kFormerWriter, ReadBlockRequest{}));
    for (const bool is_committed : {false, true}) {
      const auto read = co_await call_replica(client, disk, kLaterWriter, ReadBlockRequest{});
      const auto table = co_await call_replica(client, disk, kLaterWriter, GetTableRequest{});
      const auto promise = co_await call_replica(client, disk, kLaterWriter, PrepareBlockRequest{});
      EXPECT_EQ(read.has_value(), is_committed);
      EXPECT_EQ(table.has_value(), is_committed);
      EXPECT_EQ(promise.has_value(), is_committed);
      const Version version = EVAC_CO_TRY(co_await read_replica(client, disk)).block.version;
      EXPECT_EQ(version == trim.block.version, is_committed);
      cluster.inject_faults(get_slot(disk), {.heal = true});
      co_await sleep_for(kStartTime);
    }
    co_return {};
  });
}

TEST_F(FailedCommitTest, QueuedTrimDoesNotAffectOtherBlocks) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kFormerWriter, 1));
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    const DiskId disk = entry.current[0];
    cluster.inject_faults(get_slot(disk), {.write_error_rate = 1});
    const WriteBlockRequest trim{.block = {1, {std::to_underlying(kFormerWriter), 2}}};
    EXPECT_FALSE(co_await call_replica(client, disk, kFormerWriter, trim));
    const auto unconditional =
        EVAC_CO_TRY(co_await call_replica(client, disk, kLaterWriter, PrepareBlockRequest{}));
    const Version ballot = EVAC_CO_TRY(make_next_ballot(unconditional.promise));
    for (const uint32_t index : {0, 1, 2}) {
      const auto read =
          co_await call_replica(client, disk, kLaterWriter, ReadBlockRequest{.index = index});
      const auto promise =
          co_await call_replica(client, disk, kLaterWriter, PrepareBlockRequest{{}, index, ballot});
      EXPECT_EQ(read.has_value(), index != trim.block.index);
      EXPECT_EQ(promise.has_value(), index != trim.block.index);
    }
    const ReadRangeRequest range{.range = BlockRange::cover_blocks(2)};
    EXPECT_FALSE(co_await call_replica(client, disk, kLaterWriter, range));
    co_return {};
  });
}

TEST_F(FailedCommitTest, CommandFailsUntilADiskHasCommittedItsChange) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    ControllerClient& controllers = client.get_controllers();
    const UpdateSettingsRequest request{.grace_period = 1h};
    for (DiskSlot& slot : cluster.get_slots()) cluster.inject_faults(slot, {.write_error_rate = 1});
    const auto result = co_await controllers.call(request, 1min);
    EXPECT_TRUE(!result && result.error().code == ErrorCode::io_error);
    for (DiskSlot& slot : cluster.get_slots()) cluster.inject_faults(slot, {.heal = true});
    EVAC_CO_TRY(co_await controllers.call(request));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::failed_commit_test
