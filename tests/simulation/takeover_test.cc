// A takeover decides each write of the former writer once; see docs/design/takeover.md.

#include "map/ballot.h"
#include "protocol/resolution_messages.h"
#include "simulation/scripted_takeover.h"
#include "support/journal_damage.h"

namespace evac::simulation::takeover_test {
namespace {

using TakeoverTest = ScriptedTakeoverTest;

/// Whether the new owner writes a part of the block instead of reading it, whether a drain spreads
/// the abandoned write instead of a read, and how many milliseconds later that starts.
using Interleaving = std::tuple<bool, bool, int>;
class TakeoverRaceTest : public ScriptedTakeoverTest,
                         public testing::WithParamInterface<Interleaving> {};

TEST_P(TakeoverRaceTest, NoReadReturnsAWriteThatTheOwnerDiscards) {
  const auto [is_partial_write, is_drain, delay_milliseconds] = GetParam();
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection reader = co_await connect(gateway, "reader", true);
    bool has_started = false;
    std::optional<int> owner_value;
    const Machine host(simulator, fabric, "owner", [&](Network& network) -> Task<void> {
      VolumeClient client(network, {.controllers = cluster.get_controller_addresses()});
      const Connection owner = co_await connect(client, "b");
      fabric.block_link("owner", get_holder().get_host());
      EXPECT_TRUE(co_await owner->write(0, {}));
      fabric.limit_bandwidth("owner", 500'000);
      has_started = true;
      if (is_partial_write) EXPECT_TRUE(co_await owner->write(0, make_block(9).slice(0, 512)));
      owner_value = co_await read_block(owner);
    });
    while (!has_started) co_await sleep_for(1ms);
    co_await sleep_for(delay_milliseconds * 1ms);

    // Without this member, the abandoned write is the floor of every read and synchronization.
    Machine& absent = get_server(entry.current[2]);
    absent.stop_process(StopKind::kill);
    if (is_drain) EVAC_CO_TRY(co_await drain_disk(gateway, entry.current[2]));
    std::vector<int> values = {co_await read_block(reader)};
    absent.start_process();
    while (!owner_value) co_await sleep_for(10ms);
    co_await sleep_for(kStartTime);
    values.push_back(co_await read_block(reader));
    EXPECT_THAT(values, testing::Each(*owner_value));
    EXPECT_THAT(*owner_value, testing::AnyOf(kAcknowledgedValue, kAbandonedValue));
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Interleavings, TakeoverRaceTest,
                         testing::Combine(testing::Bool(), testing::Bool(),
                                          testing::Range(0, 600, 50)));

TEST_F(TakeoverTest, ReplicaStoresOnlyTheBallotThatItHasLastPromised) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const DiskId disk = entry.current[1];
    const Generation generation = get_record().generation;
    const auto accept_ballot = [&](Version ballot) {
      return call_replica(gateway, disk, generation, AcceptBlockRequest{{}, {0, ballot}});
    };
    const auto is_promised = [&](Version ballot) -> Task<bool> {
      const auto response =
          co_await call_replica(gateway, disk, generation, PrepareBlockRequest{{}, 0, ballot});
      co_return response.value().promise < ballot;
    };
    const Version first = *make_next_ballot(make_first_ballot(generation, database.get_revision()));
    const Version second = *make_next_ballot(first);
    EXPECT_FALSE(co_await accept_ballot(first));
    EXPECT_TRUE(co_await is_promised(first));
    EXPECT_FALSE(co_await is_promised(first));
    EXPECT_TRUE(co_await is_promised(second));
    EXPECT_FALSE(co_await accept_ballot(first));
    EXPECT_TRUE(co_await accept_ballot(second));

    // The replica may have promised any ballot that was chosen before its restart.
    co_await restart_server(gateway, disk);
    EXPECT_FALSE(co_await is_promised(*make_next_ballot(second)));
    // The sweep has meanwhile stored a later ballot in block 0, but none in block 1.
    const PrepareBlockRequest earlier_ballot{{}, 1, second};
    EXPECT_GE(EVAC_CO_TRY(co_await call_replica(gateway, disk, generation, earlier_ballot)).promise,
              second);
    co_return {};
  });
}

TEST_F(TakeoverTest, BlockThatAReconnectedOwnerReadsBeforeItsFirstWriteStaysUnchanged) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    // The first read of some round uses the two replicas without the abandoned write.
    for (int round = 0; round < 10; ++round) {
      EVAC_CO_TRY(co_await abandon_write(gateway));
      const Connection reconnected = co_await connect(other, "a");
      const int value = co_await read_block(reconnected);
      co_await spread_abandoned_write();
      EVAC_CO_TRY(co_await reconnected->write(kBlockSize, make_block(2)));
      co_await expect_reads(reconnected, value);
    }
    co_return {};
  });
}

TEST_F(TakeoverTest, UnreachableReplicaCannotChangeTheReadOfAReconnectedOwner) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    const Connection reconnected = co_await connect(other, "a");
    get_holder().pause_process();
    EXPECT_EQ(co_await read_block(reconnected), kAcknowledgedValue);
    get_holder().resume_process();
    co_await spread_abandoned_write();
    EVAC_CO_TRY(co_await reconnected->write(kBlockSize, make_block(2)));
    co_await expect_reads(reconnected, kAcknowledgedValue);
    co_return {};
  });
}

TEST_F(TakeoverTest, NewVersionOfTheSameContentsRefusesNoFirstWrite) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection candidate = co_await connect(gateway, "b");
    get_holder().pause_process();
    EXPECT_EQ(co_await read_block(candidate), kAcknowledgedValue);
    get_holder().resume_process();
    EVAC_CO_TRY(
        co_await call_replica(gateway, entry.current[1], Generation::none, ResolveBlockRequest{}));
    co_return co_await candidate->write(kBlockSize, make_block(2));
  });
}

TEST_F(TakeoverTest, BlockThatTheOwnerHasReadSurvivesTheLossOfAReplica) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    get_holder().pause_process();
    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(0, {}));
    EXPECT_EQ(co_await read_block(owner), kAcknowledgedValue);
    get_server(entry.current[1]).stop_process(StopKind::kill);
    get_holder().resume_process();
    co_await expect_reads(owner, kAcknowledgedValue);
    co_return {};
  });
}

TEST_F(TakeoverTest, ReadSurvivesTheReturnOfAFailedMemberWithAnUndecidedBallot) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const DiskId failed = entry.current[1];
    const DiskId restarted = entry.current[2];
    EVAC_CO_TRY(co_await interrupt_ballot(gateway, failed, restarted));
    // Without a spare server, the failed disk stays a member.
    for (Machine& server : cluster.get_servers()) {
      if (&server != &get_holder() && &server != &get_server(restarted)) {
        server.stop_process(StopKind::kill);
      }
    }
    co_await restart_server(gateway, restarted);
    EVAC_CO_TRY(co_await gateway.get_controllers().call(
        ChangeDisksRequest{DiskAction::mark_failed, {failed}}));
    co_await sleep_for(kStartTime);
    const Connection reader = co_await connect(gateway, "b", true);
    co_await expect_reads(reader, kAbandonedValue);

    get_server(failed).start_process();
    co_await sleep_for(kStartTime);
    get_holder().stop_process(StopKind::kill);
    co_await expect_reads(reader, kAbandonedValue);
    co_return {};
  });
}

/// The parameter tells whether the other servers restart too, so that none is verified.
class SalvagedTakeoverTest : public TakeoverTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, SalvagedTakeoverTest, testing::Bool());

TEST_P(SalvagedTakeoverTest, SalvageRevivesNoWriteOfAFormerMembership) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const DiskId salvaged = entry.current[0];
    MemoryDisk image = get_image(salvaged);
    EVAC_CO_TRY(co_await drain_disk(gateway, salvaged));
    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(2)));
    co_await sleep_for(kStartTime);
    EXPECT_EQ(co_await read_block(owner), kAcknowledgedValue);
    EVAC_CO_TRY(co_await gateway.get_controllers().call(
        ChangeDisksRequest{DiskAction::undrain, {salvaged}}));

    // The disk starts as if it had rejoined without reusing its freed slots, and lost its journal.
    get_server(salvaged).stop_process(StopKind::kill);
    EVAC_CO_TRY(
        co_await commit_entry(map.find_entry(extent)->start_transition(entry.current).cut_over()));
    erase_journal(image);
    for (const DiskId disk : entry.current) {
      if (disk == salvaged || !GetParam()) continue;
      get_server(disk).stop_process(StopKind::kill);
      get_server(disk).start_process();
    }
    get_image(salvaged) = image;
    get_server(salvaged).start_process();
    co_await sleep_for(2 * kStartTime);
    get_server(entry.current[1]).stop_process(StopKind::kill);
    co_await expect_reads(owner, kAcknowledgedValue);
    co_return {};
  });
}

TEST_F(TakeoverTest, SweepLeavesTheDecidedContentsOnAllReplicas) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(2)));
    co_return co_await expect_settled(gateway);
  });
}

}  // namespace
}  // namespace evac::simulation::takeover_test
