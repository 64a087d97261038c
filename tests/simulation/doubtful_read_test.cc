// Reads of versions that are not known to be saved; see "Read" in docs/design/protocol.md.

#include "protocol/access.h"
#include "protocol/loss_messages.h"
#include "simulation/scripted_takeover.h"

namespace evac::simulation::doubtful_read_test {
namespace {

class DoubtfulReadTest : public ScriptedTakeoverTest {
 protected:
  using ScriptedTakeoverTest::ScriptedTakeoverTest;

  /// Runs `script` while the owner's last write is on all members but `get_third()`.
  void run_with_unsaved_write(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await abandon_write(gateway));
      EVAC_CO_TRY(co_await write_block(gateway, entry.current[1], get_record().generation,
                                       kAbandonedValue, 2));
      co_return co_await script(other);
    });
  }

  DiskId get_third() const { return entry.current[2]; }

  Task<Result<void>> expect_stored(VolumeClient& client, DiskList disks, int expected_value) {
    for (const DiskId disk : disks) {
      const Buffer data = EVAC_CO_TRY(co_await read_replica(client, disk)).block.data;
      EXPECT_EQ(data.empty() ? 0 : std::to_integer<int>(data.get_span().back()), expected_value);
    }
    co_return {};
  }

  Task<Result<void>> expect_saved(VolumeClient& client, int expected_value) {
    const ReplicaSet disks = map.find_entry(extent)->get_write_set();
    return expect_stored(client, {disks.begin(), disks.end()}, expected_value);
  }

  Task<Result<ResolveExtentRequest::Response>> resolve_extent(VolumeClient& client) {
    return call_replica(client, entry.current[1], get_record().generation, ResolveExtentRequest{});
  }
};

TEST_F(DoubtfulReadTest, ValueThatWasReadSurvivesTheLossOfItsFirstTwoHolders) {
  run_with_unsaved_write([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection reader = co_await connect(gateway, "b", true);
    EXPECT_EQ(co_await read_block(reader), kAbandonedValue);
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    co_await wait_until_replaced(entry.current[0]);
    co_await expect_reads(reader, kAbandonedValue);
    co_return {};
  });
}

TEST_F(DoubtfulReadTest, ReaderCertificateHasAnUnresponsiveMemberReplaced) {
  run_with_unsaved_write([&](VolumeClient& gateway) -> Task<Result<void>> {
    fabric.set_identity(
        "viewer", {.role = std::string(kReaderRole), .name = "viewer", .volumes = {"volume"}});
    const std::unique_ptr<Network> network = fabric.create_network("viewer");
    VolumeClient viewer(*network, {.controllers = cluster.get_controller_addresses()});
    const Connection reader = EVAC_CO_TRY(co_await viewer.open_volume("volume"));
    EXPECT_TRUE(reader->is_read_only());
    get_server(get_third()).pause_process();
    EXPECT_EQ(co_await read_block(reader), kAbandonedValue);
    co_return co_await expect_saved(gateway, kAbandonedValue);
  });
}

TEST_F(DoubtfulReadTest, ReaderThatAloneMissesAMemberChangesNoEntry) {
  run_with_unsaved_write([&](VolumeClient& gateway) -> Task<Result<void>> {
    const std::unique_ptr<Network> network = fabric.create_network("viewer");
    fabric.block_link("viewer", get_server(get_third()).get_host());
    VolumeClient viewer(*network, {.controllers = cluster.get_controller_addresses()});
    co_await expect_reads(co_await connect(viewer, "b", true), kAbandonedValue);
    EXPECT_EQ(map.find_entry(extent)->epoch, entry.epoch);
    co_return co_await expect_saved(gateway, kAbandonedValue);
  });
}

TEST_F(DoubtfulReadTest, WritesBackToTheTargetOfAMove) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    EVAC_CO_TRY(co_await open_transition(gateway));
    EVAC_CO_TRY(co_await write_replicas(gateway, entry.current, get_record().generation,
                                        kAbandonedValue, 2));
    EXPECT_EQ(co_await read_block(co_await connect(other, "b", true)), kAbandonedValue);
    co_return co_await expect_saved(gateway, kAbandonedValue);
  });
}

TEST_F(DoubtfulReadTest, WaitsWhileAMemberAndTheMapAreDown) {
  run_with_unsaved_write([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection reader = co_await connect(gateway, "b", true);
    stop_controllers();
    get_server(get_third()).stop_process(StopKind::kill);
    std::optional<int> value;
    const auto read_value = [&]() -> Task<void> { value = co_await read_block(reader); };
    TaskScope reads;
    reads.spawn(read_value());
    co_await sleep_for(kStartTime);
    EXPECT_EQ(value, std::nullopt);
    start_controllers();
    co_await reads.join();
    EXPECT_EQ(value, kAbandonedValue);
    co_return co_await expect_saved(gateway, kAbandonedValue);
  });
}

TEST_F(DoubtfulReadTest, OwnAndSettledDataNeedNeitherTheThirdMemberNorTheMap) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection former_owner = co_await connect(other, "a");
    EVAC_CO_TRY(co_await former_owner->write(0, make_block(1)));
    co_await former_owner->close();
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(2)));
    const Connection reader = co_await connect(other, "b", true);
    stop_controllers();
    get_server(get_third()).stop_process(StopKind::kill);
    const auto blocks = EVAC_CO_TRY(co_await owner->read(0, 3 * kBlockSize));
    EXPECT_EQ(blocks[0].get_span().back(), std::byte{1});
    EXPECT_EQ(blocks[1].get_span().back(), std::byte{2});
    EXPECT_EQ(blocks[2].get_span().back(), std::byte{0});
    EXPECT_EQ(co_await read_block(reader), 1);
    co_return {};
  });
}

TEST_F(DoubtfulReadTest, OwnerDoesNotReadItsUnacknowledgedWriteFromTwoMembers) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    stop_controllers();
    get_server(get_third()).pause_process();
    const auto overwrite_block = [&]() -> Task<void> {
      EXPECT_TRUE(co_await owner->write(0, make_block(2)));
    };
    TaskScope writes;
    writes.spawn(overwrite_block());
    co_await sleep_for(1s);
    EVAC_CO_TRY(
        co_await expect_stored(gateway, entry.omit_member(get_third()).get_saving_set(), 2));
    EXPECT_FALSE(co_await run_with_timeout(kStartTime, owner->read(0, kBlockSize)));
    get_server(get_third()).resume_process();
    co_await writes.join();
    EXPECT_EQ(co_await read_block(owner), 2);
    co_return {};
  });
}

TEST_F(DoubtfulReadTest, BlockStatusReportsNoTrimThatOnlyTwoMembersHold) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    const Generation generation = get_record().generation;
    const WriteBlockRequest trim{.block = {0, {std::to_underlying(generation), 2}}};
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      EVAC_CO_TRY(co_await call_replica(gateway, disk, generation, trim));
    }
    const Connection reader = co_await connect(other, "b", true);
    get_server(get_third()).pause_process();
    EXPECT_FALSE(EVAC_CO_TRY(co_await reader->get_allocation(0, 1)).at(0).is_hole);
    get_server(get_third()).resume_process();
    EVAC_CO_TRY(co_await call_replica(gateway, get_third(), generation, trim));
    EXPECT_TRUE(EVAC_CO_TRY(co_await reader->get_allocation(0, 1)).at(0).is_hole);
    co_return {};
  });
}

TEST_F(DoubtfulReadTest, ReadOnlyReaderDecidesAFencedBlockOnceOnTheWholeWriteSet) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    get_holder().stop_process(StopKind::kill);
    co_await fence_volume(other);
    const Connection reader = co_await connect(other, "b", true);
    EXPECT_EQ(co_await read_block(reader), kAcknowledgedValue);
    const Version ballot = EVAC_CO_TRY(co_await read_replica(other, get_third())).block.version;
    EXPECT_TRUE(is_ballot(ballot));
    co_await expect_reads(reader, kAcknowledgedValue);
    for (const DiskId disk : auto(map.find_entry(extent)->get_write_set())) {
      EXPECT_EQ(EVAC_CO_TRY(co_await read_replica(other, disk)).block.version, ballot);
    }
    co_return {};
  });
}

TEST_F(DoubtfulReadTest, BallotWritesNoDataOnTheHoldersOfItsContents) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    stop_controllers();
    const Generation generation{std::to_underlying(get_record().generation) + 1};
    const std::set<uint64_t> pages = find_pages(get_third(), kAcknowledgedValue);
    const auto resolution =
        EVAC_CO_TRY(co_await call_replica(other, get_third(), generation, ResolveBlockRequest{}));
    EXPECT_TRUE(is_ballot(resolution.block.version));
    EXPECT_EQ(find_pages(get_third(), kAcknowledgedValue), pages);
    co_return co_await expect_saved(gateway, kAcknowledgedValue);
  });
}

TEST_F(DoubtfulReadTest, ConcurrentResolutionAdoptsTheBallotThatIsBeingStored) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    stop_controllers();
    for (const DiskId disk : entry.current)
      cluster.inject_faults(get_slot(disk), {.latency = 30ms});
    const Generation generation{std::to_underlying(get_record().generation) + 1};
    std::set<Version> ballots;
    EVAC_CO_TRY(co_await run_concurrently(2, 2, [&](size_t index) -> Task<Result<void>> {
      co_await sleep_for(index * 60ms);
      ballots.insert(EVAC_CO_TRY(co_await call_replica(other, entry.current[1 + index], generation,
                                                       ResolveBlockRequest{}))
                         .block.version);
      co_return {};
    }));
    EXPECT_EQ(ballots.size(), 1);
    co_return {};
  });
}

TEST_F(DoubtfulReadTest, SlowFetchDoesNotUndoABallotThatWasDecidedMeanwhile) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    stop_controllers();
    const Generation generation{std::to_underlying(get_record().generation) + 1};
    co_await sleep_for(1s);
    const auto read = EVAC_CO_TRY(co_await read_replica(other, get_third()));
    // The resolver's own ballot would be the next higher one.
    Block decided = read.block;
    decided.version = make_first_ballot(generation, read.status.map_revision);
    const auto decide_ballot = [&]() -> Task<void> {
      co_await sleep_for(10ms);
      cluster.inject_faults(get_slot(get_third()), {.heal = true});
      for (const DiskId disk : entry.current) {
        EXPECT_TRUE(co_await call_replica(gateway, disk, generation,
                                          PrepareBlockRequest{.ballot = decided.version}));
      }
      for (const DiskId disk : entry.current) {
        EXPECT_TRUE(
            co_await call_replica(gateway, disk, generation, AcceptBlockRequest{.block = decided}));
      }
    };
    cluster.inject_faults(get_slot(get_third()), {.latency = 45ms});
    TaskScope ballot;
    ballot.spawn(decide_ballot());
    const auto resolution =
        co_await call_replica(other, get_third(), generation, ResolveBlockRequest{});
    co_await ballot.join();
    EXPECT_EQ(EVAC_CO_TRY(resolution).block.version, decided.version);
    co_return {};
  });
}

TEST_F(DoubtfulReadTest, ResolvedExtentAcceptsNoBallotThatWasPromisedBefore) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await resolve_extent(gateway));
    EVAC_CO_TRY(co_await expect_saved(gateway, kAcknowledgedValue));
    const Generation generation = get_record().generation;
    const Version ballot =
        EVAC_CO_TRY(make_next_ballot(make_first_ballot(generation, database.get_revision())));
    EVAC_CO_TRY(co_await call_replica(gateway, get_third(), generation,
                                      PrepareBlockRequest{.index = 1, .ballot = ballot}));
    EVAC_CO_TRY(co_await resolve_extent(gateway));
    const AcceptBlockRequest delayed_ballot{.block = {1, ballot}};
    EXPECT_FALSE(co_await call_replica(gateway, get_third(), generation, delayed_ballot));
    co_return {};
  });
}

TEST_F(DoubtfulReadTest, ExtentIsResolvedOnlyWithAllMembersAlsoIfOneHasMissedARestart) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    get_holder().stop_process(StopKind::kill);
    EXPECT_FALSE(co_await resolve_extent(gateway));
    fabric.block_link(get_holder().get_host(), get_server(get_third()).get_host());
    get_holder().start_process();
    co_await sleep_for(4 * kStartTime);
    EVAC_CO_TRY(co_await resolve_extent(gateway));
    co_return co_await expect_saved(gateway, kAcknowledgedValue);
  });
}

class SlowDoubtfulReadTest : public DoubtfulReadTest {
 protected:
  SlowDoubtfulReadTest()
      : DoubtfulReadTest({.server_count = kReplicaCount,
                          .disk_model = DiskModel::hdd,
                          .extent_blocks = kExtentBlocks}) {}
};

TEST_F(SlowDoubtfulReadTest, QueuedRequestForDataDoesNotDelayTheThirdConfirmation) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    // Only one of the members gets the first request for data.
    for (const DiskId slow_disk : entry.current) {
      VolumeClient client(*client_network, {.controllers = cluster.get_controller_addresses()});
      const Connection reader = co_await connect(client, "b", true);
      // These reads raise the hedge delay to 400 ms.
      for (const DiskId disk : entry.current) {
        cluster.inject_faults(get_slot(disk), {.latency = 100ms});
      }
      co_await expect_reads(reader, kAcknowledgedValue);
      cluster.inject_faults(get_slot(slow_disk), {.latency = 1500ms});
      const TimePoint start_time = get_now();
      EXPECT_EQ(co_await read_block(reader), kAcknowledgedValue);
      EXPECT_LT((get_now() - start_time) / 1ms, 400);
      co_await sleep_for(kStartTime);
    }
    co_return {};
  });
}

class ShortSetTest : public DoubtfulReadTest {
 protected:
  ShortSetTest()
      : DoubtfulReadTest({.server_count = kReplicaCount,
                          .maximum_disk_latency = 5ms,
                          .extent_blocks = kExtentBlocks}) {}
};

TEST_F(ShortSetTest, ServesReadsWithoutASpareDiskAndEndsWhenTheMemberReturns) {
  run_with_unsaved_write([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection reader = co_await connect(gateway, "b", true);
    get_server(get_third()).pause_process();
    co_await expect_reads(reader, kAbandonedValue);
    const ExtentEntry short_entry = *map.find_entry(extent);
    EXPECT_EQ(short_entry.omitted_member, get_third());
    co_await sleep_for(kStartTime);
    EXPECT_EQ(*map.find_entry(extent), short_entry);
    get_server(get_third()).resume_process();
    while (map.find_entry(extent)->is_moving()) co_await sleep_for(100ms);
    co_return co_await expect_saved(gateway, kAbandonedValue);
  });
}

TEST_F(ShortSetTest, ReadsWaitAfterTheLossOfBothDisksUntilItIsAccepted) {
  run_with_unsaved_write([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection reader = co_await connect(gateway, "b", true);
    get_server(get_third()).stop_process(StopKind::kill);
    co_await expect_reads(reader, kAbandonedValue);
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    co_await sleep_for(kStartTime);
    get_server(get_third()).start_process();
    co_await sleep_for(kStartTime);
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      get_server(disk).stop_process(StopKind::kill);
      cluster.replace_disk(get_slot(disk));
      get_server(disk).start_process();
    }
    co_await sleep_for(2 * kStartTime);
    EXPECT_FALSE(co_await run_with_timeout(kStartTime, reader->read(0, kBlockSize)));
    ControllerClient& controllers = gateway.get_controllers();
    const ClusterStatus status = EVAC_CO_TRY(co_await controllers.call(GetStatusRequest{}));
    EXPECT_EQ(status.health, ClusterHealth::critical);
    EXPECT_EQ(std::ranges::count(status.checks, "lost_extents", &HealthCheck::code), 1);

    EVAC_CO_TRY(co_await controllers.call(AcceptLossRequest{extent.volume, {0}}));
    co_await wait_until_replaced(entry.current[0]);
    co_await wait_until_replaced(entry.current[1]);
    co_await expect_reads(reader, kAcknowledgedValue);
    co_return co_await expect_saved(gateway, kAcknowledgedValue);
  });
}

TEST_F(ShortSetTest, AcknowledgesNoWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    get_server(get_third()).stop_process(StopKind::kill);
    EXPECT_EQ(co_await read_block(co_await connect(other, "b", true)), kAcknowledgedValue);
    EXPECT_TRUE(map.find_entry(extent)->has_short_set());
    EXPECT_FALSE(co_await run_with_timeout(kStartTime, owner->write(kBlockSize, make_block(2))));
    co_return {};
  });
}

TEST_F(ShortSetTest, DiscardedWriteOfTheOmittedMemberStaysDiscarded) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    get_holder().pause_process();
    co_await fence_volume(other);
    const Connection reader = co_await connect(other, "b", true);
    EXPECT_EQ(co_await read_block(reader), kAcknowledgedValue);
    get_server(get_third()).stop_process(StopKind::kill);
    get_holder().resume_process();
    co_await expect_reads(reader, kAcknowledgedValue);
    EXPECT_THAT(map.find_entry(extent)->omitted_members,
                testing::ElementsAre(entry.current[0], get_third()));
    co_return {};
  });
}

class DoubtfulReadBurstTest : public DoubtfulReadTest {
 protected:
  static constexpr uint32_t kBlockCount = 128;

  DoubtfulReadBurstTest()
      : DoubtfulReadTest({.server_count = kReplicaCount,
                          .disk_model = DiskModel::hdd,
                          .extent_blocks = kBlockCount}) {}
};

TEST_F(DoubtfulReadBurstTest, DelaysNoWriteOfAnotherVolume) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "other"));
    const Connection other = EVAC_CO_TRY(co_await client.open_volume("other"));
    EVAC_CO_TRY(co_await other->write(0, make_block(1)));
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize)).id};
    entry = *map.find_entry(extent);
    const Connection owner = co_await connect(client, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    const Generation generation = get_record().generation;
    const Buffer data = make_block(kAbandonedValue);
    for (uint32_t index = 0; index < kBlockCount; ++index) {
      const Block block{
          index, {std::to_underlying(generation), 2}, compute_crc32c(data.get_span()), data};
      for (const DiskId disk : {entry.current[0], entry.current[1]}) {
        EVAC_CO_TRY(
            co_await call_replica(client, disk, generation, WriteBlockRequest{.block = block}));
      }
    }
    // Each resolution reads one block from the first member, after a seek.
    const auto resolve_block = [&](size_t position) -> Task<Result<void>> {
      const auto index = static_cast<uint32_t>(position * 37 % kBlockCount);
      EVAC_CO_TRY(co_await call_replica(client, entry.current[0], generation,
                                        ResolveBlockRequest{.index = index}));
      co_return {};
    };
    std::optional<Result<void>> result;
    TaskScope resolutions;
    resolutions.spawn(
        internal::store_result(run_concurrently(kBlockCount, 32, resolve_block), result));
    Duration longest_time{};
    while (!result) {
      const TimePoint start_time = get_now();
      EVAC_CO_TRY(co_await other->write(0, make_block(2)));
      longest_time = std::max(longest_time, get_now() - start_time);
      co_await sleep_for(50ms);
    }
    EXPECT_LT(to_seconds(longest_time), 0.15);
    co_return *result;
  });
}

}  // namespace
}  // namespace evac::simulation::doubtful_read_test
