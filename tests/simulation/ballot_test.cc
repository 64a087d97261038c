// Ballots that overlap each other or a write; see docs/design/takeover.md.

#include "simulation/scripted_takeover.h"

namespace evac::simulation::ballot_test {
namespace {

/// A controller replaces no disk for this latency.
constexpr Duration kDiskLatency = kMinimumSlowServiceTime * 3 / 4;
/// A request reaches its disk within this time.
constexpr Duration kDeliveryTime = 10ms;

class BallotRaceTest : public ScriptedTakeoverTest {
 protected:
  /// Like `run_after_eviction`, after all members have promised `first_ballot`.
  void run_after_promise(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
      // The map does not reach this revision, so a settling replica chooses `second_ballot`.
      const Revision revision{std::to_underlying(database.get_revision()) + 1000};
      first_ballot = make_first_ballot(get_record().generation, revision);
      second_ballot = EVAC_CO_TRY(make_next_ballot(first_ballot));
      EVAC_CO_TRY(co_await prepare_members(gateway, first_ballot));
      co_return co_await script(gateway);
    });
  }

  Task<Result<void>> prepare_members(VolumeClient& gateway, Version ballot) {
    for (const DiskId disk : entry.current) {
      EVAC_CO_TRY(co_await call_replica(gateway, disk, get_record().generation,
                                        PrepareBlockRequest{.ballot = ballot}));
    }
    co_return {};
  }

  Task<void> store_ballot(VolumeClient& gateway, DiskId disk, Version ballot, uint8_t value) {
    const Buffer data = make_block(value);
    const AcceptBlockRequest request{.block = {0, ballot, compute_crc32c(data.get_span()), data}};
    EXPECT_TRUE(co_await call_replica(gateway, disk, get_record().generation, request));
  }

  /// Delays the disks without the abandoned write.
  void delay_other_disks() {
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.latency = kDiskLatency});
    }
  }

  /// Settles block 0, and starts `concurrent_task` while the replica fetches the contents.
  Task<Result<Block>> settle_during(VolumeClient& gateway, Task<void> concurrent_task) {
    delay_other_disks();
    const auto run_delayed_task = [&]() -> Task<void> {
      co_await sleep_for(kDeliveryTime);
      co_await concurrent_task;
    };
    TaskScope tasks;
    tasks.spawn(run_delayed_task());
    const auto settlement = co_await call_replica(gateway, entry.current[1],
                                                  get_record().generation, ResolveBlockRequest{});
    co_await tasks.join();
    co_return EVAC_CO_TRY(settlement).block;
  }

  Version first_ballot;
  Version second_ballot;
};

TEST_F(BallotRaceTest, PromiseReportsALowerBallotThatIsBeingStored) {
  run_after_promise([&](VolumeClient& gateway) -> Task<Result<void>> {
    delay_other_disks();
    TaskScope tasks;
    tasks.spawn(store_ballot(gateway, entry.current[1], first_ballot, kAbandonedValue));
    co_await sleep_for(kDeliveryTime);
    const auto answer = co_await call_replica(gateway, entry.current[1], get_record().generation,
                                              PrepareBlockRequest{.ballot = second_ballot});
    co_await tasks.join();
    EXPECT_EQ(EVAC_CO_TRY(answer).version, first_ballot);
    co_return {};
  });
}

TEST_F(BallotRaceTest, VersionQueryReportsAFencedWriteThatIsBeingStored) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    delay_other_disks();
    const auto write_as_former_writer = [&]() -> Task<void> {
      const auto write =
          co_await write_block(gateway, entry.current[1], Generation{5}, kAbandonedValue);
      EXPECT_TRUE(write && write->is_fenced);
    };
    TaskScope tasks;
    tasks.spawn(write_as_former_writer());
    co_await sleep_for(kDeliveryTime);
    const auto answer =
        co_await call_replica(gateway, entry.current[1], Generation{6}, PrepareBlockRequest{});
    co_await tasks.join();
    EXPECT_EQ(EVAC_CO_TRY(answer).version, (Version{5, 1}));
    co_return {};
  });
}

TEST_F(BallotRaceTest, SettlingUsesNoBallotThatWasPromisedToAnotherReplica) {
  run_after_promise([&](VolumeClient& gateway) -> Task<Result<void>> {
    const auto prepare_second_ballot = [&]() -> Task<void> {
      // The resolver then waits for this member between its last version query and its promises.
      stop_controllers();
      get_server(entry.current[0]).pause_process();
      co_await sleep_for(3 * kDiskLatency);
      for (const DiskId disk : {entry.current[1], entry.current[2]}) {
        EXPECT_TRUE(co_await call_replica(gateway, disk, get_record().generation,
                                          PrepareBlockRequest{.ballot = second_ballot}));
      }
      get_server(entry.current[0]).resume_process();
    };
    const Block block = EVAC_CO_TRY(co_await settle_during(gateway, prepare_second_ballot()));
    EXPECT_GT(block.version, second_ballot);
    co_return {};
  });
}

TEST_F(BallotRaceTest, SettlingKeepsContentsThatWereDecidedDuringItsFetch) {
  run_after_promise([&](VolumeClient& gateway) -> Task<Result<void>> {
    const auto decide_first_ballot = [&]() -> Task<void> {
      for (const DiskId disk : {entry.current[0], entry.current[2]}) {
        co_await store_ballot(gateway, disk, first_ballot, kAbandonedValue);
      }
    };
    const Block block = EVAC_CO_TRY(co_await settle_during(gateway, decide_first_ballot()));
    EXPECT_EQ(block.data.get_span().back(), std::byte{kAbandonedValue});
    co_return {};
  });
}

TEST_F(BallotRaceTest, ReadCountsNoBallotAsACopyOfALowerOne) {
  run_after_promise([&](VolumeClient& gateway) -> Task<Result<void>> {
    co_await store_ballot(gateway, entry.current[0], first_ballot, kAbandonedValue);
    EVAC_CO_TRY(co_await prepare_members(gateway, second_ballot));
    co_await store_ballot(gateway, entry.current[1], second_ballot, kAcknowledgedValue);
    const Connection reader = co_await connect(gateway, "reader", true);
    delay_other_disks();
    const int value = co_await read_block(reader);
    EXPECT_THAT(value, testing::AnyOf(kAcknowledgedValue, kAbandonedValue));
    get_holder().stop_process(StopKind::kill);
    EXPECT_EQ(co_await read_block(reader), value);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::ballot_test
