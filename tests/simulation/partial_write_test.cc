// A writer's failed write can be read at any time, so its partial write must include it.

#include "protocol/loss_messages.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::partial_write_test {
namespace {

class PartialWriteTest : public ScriptedExtentTest {
 protected:
  static Buffer make_patch() { return make_block(9).slice(0, 512); }

  /// Returns a volume whose write of 7 to block 0 has timed out after `earlier_count` others.
  Task<Result<std::shared_ptr<Volume>>> fail_writes(VolumeClient& client, size_t earlier_count) {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        GrowVolumeRequest{extent.volume, (earlier_count + 1) * kBlockSize}));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await run_concurrently(
        earlier_count, earlier_count, [&](size_t index) -> Task<Result<void>> {
          EXPECT_FALSE(co_await volume->write((index + 1) * kBlockSize, make_block(2)));
          co_return {};
        }));
    EXPECT_FALSE(co_await volume->write(0, make_block(7)));
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_await sleep_for(3 * kStartTime);
    co_return volume;
  }
};

TEST_F(PartialWriteTest, IncludesOwnFailedWriteThatNoReplicaHolds) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    EXPECT_FALSE(co_await volume->write(0, make_block(7)));
    for (Machine& server : cluster.get_servers()) server.start_process();
    EVAC_CO_TRY(co_await volume->write(0, make_patch()));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 7);
    co_return {};
  });
}

TEST_F(PartialWriteTest, IncludesFailedWriteThatOneReplicaHoldsAfterTheWriterHasDroppedItsCopy) {
  static constexpr size_t kFailedBlockCount = 256;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        GrowVolumeRequest{extent.volume, (kFailedBlockCount + 1) * kBlockSize}));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await run_concurrently(
        kFailedBlockCount, kFailedBlockCount, [&](size_t index) -> Task<Result<void>> {
          EXPECT_FALSE(co_await volume->write((index + 1) * kBlockSize, make_block(2)));
          co_return {};
        }));
    EXPECT_FALSE(co_await volume->write(0, make_block(7)));
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_await sleep_for(3 * kStartTime);

    const DiskId holder = map.find_entry(extent)->current[0];
    EVAC_CO_TRY(
        co_await write_block(client, holder, map.find_volume(extent.volume)->generation, 7, 2));
    const auto pause_holder = [&]() -> Task<void> {
      get_server(holder).pause_process();
      co_await sleep_for(60ms);
      get_server(holder).resume_process();
    };
    TaskScope pause;
    pause.spawn(pause_holder());
    co_await sleep_for(1ms);
    EVAC_CO_TRY(co_await volume->write(0, make_patch()));
    co_await pause.join();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 7);
    co_return {};
  });
}

TEST_F(PartialWriteTest, IncludesUnansweredWriteAfter256OtherFailedWrites) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fail_writes(client, 256));
    EVAC_CO_TRY(co_await volume->write(0, make_patch()));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 7);
    co_return {};
  });
}

TEST_F(PartialWriteTest, FailsUntilAnUnansweredWriteWithoutKeptContentsHasArrived) {
  static constexpr size_t kEarlierCount = 4096;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fail_writes(client, kEarlierCount));
    EXPECT_FALSE(co_await volume->write(0, make_patch()));
    EVAC_CO_TRY(co_await write_block(client, map.find_entry(extent)->current[0],
                                     map.find_volume(extent.volume)->generation, 7,
                                     kEarlierCount + 2));
    EVAC_CO_TRY(co_await volume->write(0, make_patch()));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 7);
    co_return {};
  });
}

TEST_F(PartialWriteTest, IgnoresOwnFailedWriteThatAnotherWriterHasReplaced) {
  run_script([&](Network& network) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    const VolumeClientOptions options{.controllers = cluster.get_controller_addresses()};
    VolumeClient client(network, options);
    VolumeClient other_client(network, options);
    EVAC_CO_TRY(co_await create_extent(client));
    const auto first = EVAC_CO_TRY(co_await client.open_volume("volume"));
    const auto second = EVAC_CO_TRY(co_await other_client.open_volume("volume"));
    const auto third = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    EXPECT_FALSE(co_await first->write(0, make_block(7)));
    for (Machine& server : cluster.get_servers()) server.start_process();
    EVAC_CO_TRY(co_await second->write(0, make_block(2)));
    EVAC_CO_TRY(co_await third->write(0, make_patch()));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 2);
    co_return {};
  });
}

TEST_F(PartialWriteTest, StoresNoContentsOfLaterWriterAtLowerVersion) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    // The third replica hears nothing of the later writer, and no read waits for it.
    const DiskId lagging = entry.current[2];
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      EVAC_CO_TRY(co_await write_block(client, disk, Generation{1'000'000}, 7));
    }
    get_server(lagging).pause_process();
    const Result<void> result = co_await volume->write(0, make_patch());
    EXPECT_TRUE(!result && result.error().code == ErrorCode::fenced);
    get_server(lagging).resume_process();
    co_await sleep_for(kStartTime);
    const auto read =
        EVAC_CO_TRY(co_await call_replica(client, lagging, Generation::none, ReadBlockRequest{}));
    EXPECT_EQ(read.block.data.get_span().back() == std::byte{7},
              (read.block.version >= Version{1'000'000, 1}));
    co_return {};
  });
}

TEST_F(PartialWriteTest, OwnerNeedsNoController) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await volume->write(0, make_patch()));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return co_await volume->write(kBlockSize, make_patch());
  });
}

using PartialWriteAfterLossTest = ScriptedGatewaysTest;

TEST_F(PartialWriteAfterLossTest, OmitsTheBaseOfAFailedWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(kBlockSize - 1, make_block(7).slice(0, 1)));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    ControllerClient& controllers = gateway.get_controllers();
    EVAC_CO_TRY(
        co_await controllers.call(ChangeDisksRequest{DiskAction::mark_failed,
                                                     {entry.current.begin(), entry.current.end()},
                                                     /*is_forced=*/true}));
    EXPECT_FALSE(co_await owner->write(1, make_block(8).slice(0, 1)));
    EVAC_CO_TRY(co_await controllers.call(AcceptLossRequest{extent.volume, {0}}));
    EXPECT_EQ(co_await read_block(owner), 0);
    EVAC_CO_TRY(co_await owner->write(0, make_block(9).slice(0, 1)));
    EXPECT_EQ(co_await read_block(owner), 0);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::partial_write_test
