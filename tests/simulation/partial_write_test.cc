// A partial write decides an earlier failed write of its block, which cannot take effect later.

#include "protocol/loss_messages.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::partial_write_test {
namespace {

class PartialWriteTest : public ScriptedExtentTest {
 protected:
  static Buffer make_patch() { return make_block(9).slice(0, 512); }
  Generation get_generation() const { return map.find_volume(extent.volume)->generation; }

  /// Returns a volume whose write of 7 to block 0 has timed out after `earlier_count` others.
  Task<Result<std::shared_ptr<Volume>>> fail_writes(VolumeClient& client, size_t earlier_count) {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        GrowVolumeRequest{extent.volume, kExtentSize + earlier_count * kBlockSize}));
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

TEST_F(PartialWriteTest, FencesOwnFailedWriteThatNoReplicaHolds) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fail_writes(client, 0));
    const Generation generation = get_generation();
    EVAC_CO_TRY(co_await volume->write(0, make_patch()));
    for (const DiskId disk : auto(map.find_entry(extent)->current)) {
      const auto late_write = co_await write_block(client, disk, generation, 7, 2);
      EXPECT_TRUE(!late_write && late_write.error().code == ErrorCode::fenced);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 1);
    co_return {};
  });
}

TEST_F(PartialWriteTest, KeepsWhatAReaderGetsOfAFailedWriteThatOneReplicaHolds) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fail_writes(client, 0));
    const DiskId holder = map.find_entry(extent)->current[0];
    EVAC_CO_TRY(co_await write_block(client, holder, get_generation(), 7, 2));
    const uint8_t value = EVAC_CO_TRY(co_await read_value(client));
    get_server(holder).pause_process();
    EVAC_CO_TRY(co_await volume->write(0, make_patch()));
    get_server(holder).resume_process();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), value);
    co_return {};
  });
}

TEST_F(PartialWriteTest, OneBarrierFencesTheFailedWritesOfAllBlocks) {
  static constexpr size_t kEarlierCount = 256;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fail_writes(client, kEarlierCount));
    std::set<Generation> generations = {get_generation()};
    for (size_t block = 0; block <= kEarlierCount; block += 32) {
      EVAC_CO_TRY(co_await volume->write(block * kBlockSize, make_patch()));
      generations.insert(get_generation());
    }
    EXPECT_EQ(generations.size(), 2);
    co_return {};
  });
}

TEST_F(PartialWriteTest, OnlyTheBlockOfAFailedWriteNeedsAController) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await fail_writes(client, 0));
    EVAC_CO_TRY(co_await volume->write(kBlockSize, make_block(2)));
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    EXPECT_FALSE(co_await volume->write(0, make_patch()));
    EVAC_CO_TRY(co_await volume->write(kBlockSize, make_patch()));
    EVAC_CO_TRY(co_await volume->write(0, make_block(3)));
    co_return co_await volume->write(0, make_patch());
  });
}

TEST_F(PartialWriteTest, IgnoresOwnFailedWriteThatAnotherWriterHasReplaced) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto first = EVAC_CO_TRY(co_await fail_writes(client, 0));
    co_await first->close();
    VolumeClient other_client(*client_network, {.controllers = cluster.get_controller_addresses()});
    const auto second = EVAC_CO_TRY(co_await other_client.open_volume("volume"));
    EVAC_CO_TRY(co_await second->write(0, make_block(2)));
    co_await second->close();
    const auto third = EVAC_CO_TRY(co_await client.open_volume("volume"));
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
