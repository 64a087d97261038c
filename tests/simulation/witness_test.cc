// A synchronization needs one witness of each copy set; see docs/design/synchronization.md.

#include <gmock/gmock.h>

#include "protocol/loss_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::witness_test {
namespace {

class WitnessTest : public ScriptedExtentTest {
 protected:
  using ScriptedExtentTest::ScriptedExtentTest;

  static constexpr uint8_t kFirstValue = 1;
  static constexpr uint8_t kSecondValue = 2;

  /// Runs `script` after an owner, which stays connected, has written kFirstValue.
  void run_after_write(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_extent(client));
      const auto owner = EVAC_CO_TRY(co_await client.open_volume("volume"));
      EVAC_CO_TRY(co_await owner->write(0, make_block(kFirstValue)));
      co_return co_await script(client);
    });
  }

  Generation get_generation() const { return map.find_volume(extent.volume)->generation; }

  /// Reads block 0 as another client, which does not know the owner's versions to be saved.
  Task<Result<uint8_t>> read_block() {
    VolumeClient reader(*client_network, {.controllers = cluster.get_controller_addresses()});
    const auto volume = EVAC_CO_TRY(co_await reader.open_volume("volume", {.is_read_only = true}));
    const auto data = EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
    co_return std::to_integer<uint8_t>(data[0].get_span().back());
  }

  /// Returns the check `awaited_disks`, or an empty one.
  static Task<HealthCheck> find_wait_check(VolumeClient& client) {
    const auto status = (co_await client.get_controllers().call(GetStatusRequest{})).value();
    const auto check = std::ranges::find(status.checks, "awaited_disks", &HealthCheck::code);
    co_return check != status.checks.end() ? *check : HealthCheck();
  }

  /// Expects no read, no cutover and a status that names `disk`, and then starts its server.
  Task<void> expect_wait_for_disk(VolumeClient& client, DiskId disk) {
    EXPECT_FALSE(co_await run_with_timeout(20s, read_block()));
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    EXPECT_THAT((co_await find_wait_check(client)).message,
                testing::HasSubstr(fmt::format("{} on", disk)));
    get_server(disk).start_process();
  }
};

TEST_F(WitnessTest, TwoRestartedMembersServeAndRepairWithoutTheThird) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [absent, rolled_back, restarted] = entry.current;
    const MemoryDisk old_image = get_image(rolled_back);
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, get_generation(), kSecondValue, 2));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::power_loss);
    get_image(rolled_back) = old_image;
    for (const DiskId disk : {rolled_back, restarted}) get_server(disk).start_process();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    EXPECT_EQ((co_await find_wait_check(client)).message, "");

    EVAC_CO_TRY(co_await client.get_controllers().call(UpdateSettingsRequest{.grace_period = 1s}));
    co_await wait_until_replaced(absent);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    co_return {};
  });
}

TEST_F(WitnessTest, RepairsASecondLossBesideAnOfflineMemberAndKeepsWhatWasRead) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [offline, failed, survivor] = entry.current;
    for (const DiskId disk : {offline, failed}) {
      EVAC_CO_TRY(co_await write_block(client, disk, get_generation(), kSecondValue, 2));
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    get_server(offline).stop_process(StopKind::power_loss);
    cluster.inject_faults(get_slot(failed), {.fail = true});
    co_await wait_until_replaced(failed);
    EXPECT_FALSE(map.find_entry(extent)->has_member(offline));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    co_return {};
  });
}

TEST_F(WitnessTest, KeepsWhatWasReadAcrossARollbackBesideAnOutage) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [rolled_back, offline, third] = entry.current;
    const MemoryDisk old_image = get_image(rolled_back);
    for (const DiskId disk : {rolled_back, offline}) {
      EVAC_CO_TRY(co_await write_block(client, disk, get_generation(), kSecondValue, 2));
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    get_server(offline).stop_process(StopKind::kill);
    co_await restart_server(client, rolled_back, old_image);
    co_await sleep_for(30s);
    EXPECT_EQ(map.find_disk(offline)->presence, DiskPresence::offline);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);

    get_server(offline).start_process();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    co_return {};
  });
}

TEST_F(WitnessTest, RestartedSurvivorWaitsForTheOfflineMember) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [offline, failed, survivor] = entry.current;
    const MemoryDisk old_image = get_image(survivor);
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, get_generation(), kSecondValue, 2));
    for (const DiskId disk : {offline, survivor}) get_server(disk).stop_process(StopKind::kill);
    cluster.inject_faults(get_slot(failed), {.fail = true});
    get_image(survivor) = old_image;
    get_server(survivor).start_process();
    co_await expect_wait_for_disk(client, offline);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    co_return {};
  });
}

TEST_F(WitnessTest, VerifiedSurvivorWaitsForOneOfTwoOfflineMembers) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await client.get_controllers().call(UpdateSettingsRequest{.grace_period = 1s}));
    for (const size_t index : {0, 1}) get_server(entry.current[index]).stop_process(StopKind::kill);
    co_await expect_wait_for_disk(client, entry.current[1]);
    co_await wait_until_replaced(entry.current[0]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kFirstValue);
    co_return {};
  });
}

TEST_F(WitnessTest, MistakenFailureOfAPartitionedServerLetsNoClientReadOldData) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [mistaken, offline, survivor] = entry.current;
    for (const DiskId disk : {mistaken, offline}) {
      for (std::deque<Machine>* machines : {&cluster.get_servers(), &cluster.get_controllers()}) {
        for (const Machine& machine : *machines) {
          if (&machine == &get_server(mistaken) || &machine == &get_server(offline)) continue;
          fabric.block_link(get_server(disk).get_host(), machine.get_host());
          fabric.block_link(machine.get_host(), get_server(disk).get_host());
        }
      }
    }
    co_await sleep_for(kStartTime);
    ChangeDisksRequest request{DiskAction::mark_failed, {mistaken}, /*is_forced=*/true};
    EVAC_CO_TRY(co_await client.get_controllers().call(request));
    co_await sleep_for(30s);
    // The two still form a read quorum of the first entry, so no other set may take writes.
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    EXPECT_THAT((co_await find_wait_check(client)).message,
                testing::HasSubstr(fmt::format("{} on", offline)));

    for (const DiskId disk : {mistaken, offline}) get_server(disk).stop_process(StopKind::kill);
    request.disks = {offline};
    EVAC_CO_TRY(co_await client.get_controllers().call(request));
    co_await wait_until_replaced(mistaken);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kFirstValue);
    co_return {};
  });
}

/// The parameter tells whether the target of the move is rolled back.
class TargetWitnessTest : public WitnessTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, TargetWitnessTest, testing::Bool());

TEST_P(TargetWitnessTest, TargetIsTheWitnessOfNextUnlessItHasRestarted) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [leaving, offline, failed] = entry.current;
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    const MemoryDisk old_image = get_image(target);
    EVAC_CO_TRY(co_await write_replicas(client, {offline, failed, target}, get_generation(),
                                        kSecondValue, 2));
    get_server(offline).stop_process(StopKind::kill);
    cluster.inject_faults(get_slot(failed), {.fail = true});
    if (GetParam()) {
      co_await restart_server(client, target, old_image);
      co_await expect_wait_for_disk(client, offline);
    }
    co_await wait_until_replaced(failed);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    co_return {};
  });
}

TEST_F(WitnessTest, SynchronizationTakesTheStartRevisionOfItsSources) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    co_await restart_server(client, entry.current[1]);
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    EVAC_CO_TRY(co_await call_replica(client, target, Generation::none,
                                      SynchronizeRequest{.priority = IoPriority::repair}));
    const auto source = EVAC_CO_TRY(co_await read_replica(client, entry.current[1]));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_replica(client, target)).status.peer_start_revision,
              source.status.peer_start_revision);
    co_return {};
  });
}

TEST_F(WitnessTest, StatusAsksForTwoOfThreeOfflineMembers) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::power_loss);
    co_await sleep_for(kStartTime);
    const HealthCheck check = co_await find_wait_check(client);
    EXPECT_THAT(check.message, testing::HasSubstr("volume (0)"));
    size_t started_count = 0;
    for (const DiskId disk : entry.current) {
      if (!check.action.contains(map.find_disk(disk)->server)) continue;
      get_server(disk).start_process();
      ++started_count;
    }
    EXPECT_EQ(started_count, kMajority);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kFirstValue);
    co_return {};
  });
}

/// The first two members are a short set that has served a read of kSecondValue.
class ShortSetLossTest : public WitnessTest {
 protected:
  ShortSetLossTest()
      : WitnessTest({.server_count = kReplicaCount,
                     .maximum_disk_latency = 5ms,
                     .extent_blocks = kExtentBlocks}) {}

  /// Damages the short set with `inject_faults`, starts the omitted member, and then reads.
  Task<Result<uint8_t>> read_after_faults(VolumeClient& client,
                                          std::function<void(DiskId, DiskId)> inject_faults) {
    const auto [first, second, omitted] = entry.current;
    get_server(omitted).stop_process(StopKind::power_loss);
    old_image = get_image(first);
    for (const DiskId disk : {first, second}) {
      EXPECT_TRUE(co_await write_block(client, disk, get_generation(), kSecondValue, 2));
    }
    EXPECT_EQ((co_await read_block()).value_or(0), kSecondValue);
    EXPECT_EQ(map.find_entry(extent)->omitted_member, omitted);
    inject_faults(first, second);
    co_await sleep_for(kStartTime);
    get_server(omitted).start_process();
    co_await sleep_for(4 * kStartTime);
    co_return co_await run_with_timeout(20s, read_block());
  }

  std::optional<MemoryDisk> old_image;
};

TEST_F(ShortSetLossTest, OmittedMemberServesNoOlderValueAfterBothDisksFail) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    EXPECT_FALSE(co_await read_after_faults(client, [&](DiskId first, DiskId second) {
      for (const DiskId disk : {first, second})
        cluster.inject_faults(get_slot(disk), {.fail = true});
    }));
    ControllerClient& controllers = client.get_controllers();
    EXPECT_THAT(EVAC_CO_TRY(co_await controllers.call(GetStatusRequest{})).checks,
                testing::Contains(testing::Field(&HealthCheck::code, "lost_extents")));
    const DiskId returning = entry.current[0];
    get_slot(returning).faults.is_dead = false;
    co_await restart_server(client, returning);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    co_return {};
  });
}

TEST_F(ShortSetLossTest, OmittedMemberServesNoOlderValueAfterBothCopiesAreCorrupt) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    EXPECT_FALSE(co_await read_after_faults(client, [&](DiskId first, DiskId second) {
      for (const DiskId disk : {first, second}) corrupt_blocks(disk, kSecondValue);
    }));
    co_return {};
  });
}

TEST_F(ShortSetLossTest, OmittedMemberServesNoOlderValueAfterAFailureBesideACorruptCopy) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    EXPECT_FALSE(co_await read_after_faults(client, [&](DiskId first, DiskId second) {
      cluster.inject_faults(get_slot(first), {.fail = true});
      corrupt_blocks(second, kSecondValue);
    }));
    co_return {};
  });
}

TEST_F(ShortSetLossTest, AcceptedLossKeepsTheAcknowledgedWriteOfTheOmittedMember) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    EXPECT_FALSE(co_await read_after_faults(client, [&](DiskId first, DiskId second) {
      for (const DiskId disk : {first, second}) {
        get_server(disk).stop_process(StopKind::power_loss);
        cluster.replace_disk(get_slot(disk));
        get_server(disk).start_process();
      }
    }));
    EVAC_CO_TRY(co_await client.get_controllers().call(AcceptLossRequest{extent.volume, {0}}));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kFirstValue);
    co_return {};
  });
}

TEST_F(ShortSetLossTest, OmittedMemberAndARestartedOneWaitForTheOfflineMember) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    EXPECT_FALSE(co_await read_after_faults(client, [&](DiskId first, DiskId second) {
      for (const DiskId disk : {first, second}) get_server(disk).stop_process(StopKind::power_loss);
      get_image(first) = *old_image;
      get_server(first).start_process();
    }));
    co_await expect_wait_for_disk(client, entry.current[1]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kSecondValue);
    co_return {};
  });
}

TEST_F(ShortSetLossTest, TwoOldClonesServeNoOlderValueUntilOneIsAccepted) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const MemoryDisk second_image = get_image(entry.current[1]);
    EXPECT_FALSE(co_await read_after_faults(client, [&](DiskId first, DiskId second) {
      for (const DiskId disk : {first, second}) get_server(disk).stop_process(StopKind::power_loss);
      get_image(first) = second_image;
      get_image(second) = *old_image;
      for (const DiskId disk : {first, second}) get_server(disk).start_process();
    }));
    co_await wait_until_serving(client, entry.current[0]);
    EVAC_CO_TRY(
        co_await call_replica(client, entry.current[0], Generation::none, AcceptSalvageRequest{}));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_block()), kFirstValue);
    co_return {};
  });
}

TEST_F(ShortSetLossTest, KeepsTheValueAcrossAPowerLossWithOneRollback) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto restart_servers = [&](DiskId first, DiskId second) {
      for (const DiskId disk : {first, second}) get_server(disk).stop_process(StopKind::power_loss);
      get_image(first) = *old_image;
      for (const DiskId disk : {first, second}) get_server(disk).start_process();
    };
    EXPECT_EQ(EVAC_CO_TRY(co_await read_after_faults(client, restart_servers)), kSecondValue);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::witness_test
