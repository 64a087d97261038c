// How an owner settles blocks; see docs/design/takeover.md.

#include "map/ballot.h"
#include "simulation/scripted_takeover.h"

namespace evac::simulation::settling_test {
namespace {

using SettlingTest = ScriptedTakeoverTest;

TEST_F(SettlingTest, NoReadSpreadsAWriteThatOnlyOneReplicaHolds) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection reader = co_await connect(gateway, "b", true);
    for (int count = 0; count < 100; ++count) {
      EXPECT_EQ(co_await read_block(reader), kAcknowledgedValue);
    }
    co_return {};
  });
}

TEST_F(SettlingTest, OwnerRewritesDivergentBlocksWithoutReadingThem) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "b");
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(2)));
    co_return co_await expect_settled(gateway);
  });
}

TEST_F(SettlingTest, OwnerRewritesTheDivergentBlockOfAStripedVolume) {
  run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
    const CreateVolumeRequest request{
        .name = "volume", .size_bytes = 4 * kBlockSize, .stripe_width = 2, .stripe_unit_blocks = 1};
    extent = {EVAC_CO_TRY(co_await gateway.get_controllers().call(request)).id, 0};
    entry = *map.find_entry(extent);
    co_await sleep_for(kStartTime);
    const Connection former_owner = co_await connect(gateway, "a");
    // Block 2 of the volume has index 1 in extent 0.
    EVAC_CO_TRY(co_await former_owner->write(2 * kBlockSize, make_block(kAcknowledgedValue)));
    const Generation generation = get_record().generation;
    const Buffer data = make_block(kAbandonedValue);
    const Block block{
        1, {std::to_underlying(generation), 2}, compute_crc32c(data.get_span()), data};
    EVAC_CO_TRY(co_await call_replica(gateway, entry.current[0], generation,
                                      WriteBlockRequest{.block = block}));
    co_await fence_volume(gateway);

    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(3 * kBlockSize, make_block(2)));
    co_await sleep_for(3 * kStartTime);
    EXPECT_TRUE(get_record().is_settled());
    for (const DiskId disk : entry.current) {
      const auto read = EVAC_CO_TRY(
          co_await call_replica(gateway, disk, Generation::none, ReadBlockRequest{.index = 1}));
      const Version rewrite_version{std::to_underlying(get_record().generation), 0};
      const Version first_ballot =
          make_first_ballot(Generation{std::to_underlying(generation) + 1}, Revision::none);
      EXPECT_GE(read.block.version, first_ballot);
      EXPECT_LE(read.block.version, rewrite_version);
      EXPECT_EQ(read.block.data.get_span().back(), std::byte{kAcknowledgedValue});
    }
    co_return {};
  });
}

TEST_F(SettlingTest, BlockThatOwnerReadBesideUnreachableReplicaStaysUnchanged) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    get_holder().pause_process();
    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(0, {}));
    EXPECT_EQ(co_await read_block(owner), kAcknowledgedValue);
    get_holder().resume_process();
    co_await spread_abandoned_write();
    for (int count = 0; count < 20; ++count) {
      EXPECT_EQ(co_await read_block(owner), kAcknowledgedValue);
    }
    co_return {};
  });
}

TEST_F(SettlingTest, LateWriteBackIsNotAcknowledgedAfterTheOwnerHasWrittenTheBlock) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const auto abandoned = EVAC_CO_TRY(
        co_await call_replica(gateway, entry.current[0], Generation::none, ReadBlockRequest{}));
    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(0, make_block(9).slice(0, 512)));
    // Its reader would return bytes that the partial write has not kept.
    const auto write_back = co_await call_replica(gateway, entry.current[1], Generation::none,
                                                  AcceptBlockRequest{.block = abandoned.block});
    EXPECT_TRUE(!write_back && write_back.error().code == ErrorCode::fenced);
    co_return {};
  });
}

TEST_F(SettlingTest, BlockThatWasReadBeforeTheFirstWriteStaysUnchanged) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection candidate = co_await connect(gateway, "b");
    get_holder().pause_process();
    EXPECT_EQ(co_await read_block(candidate), kAcknowledgedValue);
    get_holder().resume_process();
    get_server(entry.current[2]).stop_process(StopKind::kill);
    co_await spread_abandoned_write();
    EVAC_CO_TRY(co_await candidate->write(kBlockSize, make_block(2)));
    co_await expect_reads(candidate, kAcknowledgedValue);
    co_return {};
  });
}

TEST_F(SettlingTest, PartialWriteReplacesAWriteThatOnlyOneReplicaHolds) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(0, make_block(9).slice(0, 512)));
    co_await spread_abandoned_write();
    EXPECT_EQ(co_await read_block(owner), kAcknowledgedValue);
    co_return {};
  });
}

TEST_F(SettlingTest, ReportsNoHoleThatAnUnreachableReplicaCanFill) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection candidate = co_await connect(gateway, "b");
    EXPECT_TRUE(EVAC_CO_TRY(co_await candidate->get_allocation(kBlockSize, 1)).at(0).is_hole);
    get_holder().pause_process();
    EXPECT_FALSE(EVAC_CO_TRY(co_await candidate->get_allocation(kBlockSize, 1)).at(0).is_hole);
    co_return {};
  });
}

TEST_F(SettlingTest, DiscardStoresNothingForHolesBesideUnreachableReplica) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    EXPECT_FALSE(co_await owner->write(0, make_block(1)));
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_await sleep_for(3 * kStartTime);
    const ReplicaSet members = map.find_entry(extent)->current;
    get_server(members[0]).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await owner->write_zeroes(0, kExtentSize));
    const auto table = EVAC_CO_TRY(co_await call_replica(
        gateway, members[1], Generation::none, GetTableRequest{.block_count = kExtentBlocks}));
    // Only the failed write needs a version above it.
    EXPECT_THAT(table.blocks, testing::ElementsAre(testing::Field(&BlockInfo::index, 0)));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::settling_test
