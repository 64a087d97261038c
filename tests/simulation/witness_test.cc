// A synchronization needs one witness of each copy set; see docs/synchronization.md.

#include <gmock/gmock.h>

#include "simulation/scripted_extent.h"

namespace evac::simulation::witness_test {
namespace {

class WitnessTest : public ScriptedExtentTest {
 protected:
  static constexpr Generation kGeneration{5};
  static constexpr uint8_t kFirstValue = 1;
  static constexpr uint8_t kSecondValue = 2;

  /// Runs `script` after kFirstValue is on all three members.
  void run_after_write(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_extent(client));
      EVAC_CO_TRY(co_await write_replicas(client, entry.current, kGeneration, kFirstValue));
      co_return co_await script(client);
    });
  }

  /// Returns the message of the check `awaited_disks`, or an empty string.
  static Task<std::string> get_wait_message(VolumeClient& client) {
    const auto status = (co_await client.get_controllers().call(GetStatusRequest{})).value();
    const auto check = std::ranges::find(status.checks, "awaited_disks", &HealthCheck::code);
    co_return check != status.checks.end() ? check->message : "";
  }

  /// Expects no read, no cutover and a status that names `disk`, and then starts its server.
  Task<void> expect_wait_for_disk(VolumeClient& client, DiskId disk) {
    EXPECT_FALSE(co_await run_with_timeout(20s, read_value(client)));
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    EXPECT_THAT(co_await get_wait_message(client), testing::HasSubstr(fmt::format("{} on", disk)));
    get_server(disk).start_process();
  }
};

TEST_F(WitnessTest, TwoRestartedMembersServeAndRepairWithoutTheThird) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [absent, rolled_back, restarted] = entry.current;
    const MemoryDisk old_image = get_image(rolled_back);
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kGeneration, kSecondValue, 2));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::power_loss);
    get_image(rolled_back) = old_image;
    for (const DiskId disk : {rolled_back, restarted}) get_server(disk).start_process();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSecondValue);
    EXPECT_EQ(co_await get_wait_message(client), "");

    EVAC_CO_TRY(co_await client.get_controllers().call(UpdateSettingsRequest{.grace_period = 1s}));
    co_await wait_until_replaced(absent);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSecondValue);
    co_return {};
  });
}

TEST_F(WitnessTest, RepairsASecondLossBesideAnOfflineMemberAndKeepsWhatWasRead) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [offline, failed, survivor] = entry.current;
    for (const DiskId disk : {offline, failed}) {
      EVAC_CO_TRY(co_await write_block(client, disk, kGeneration, kSecondValue, 2));
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSecondValue);
    get_server(offline).stop_process(StopKind::power_loss);
    cluster.inject_faults(get_slot(failed), {.fail = true});
    co_await wait_until_replaced(failed);
    EXPECT_FALSE(map.find_entry(extent)->has_member(offline));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSecondValue);
    co_return {};
  });
}

TEST_F(WitnessTest, RestartedSurvivorWaitsForTheOfflineMember) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    const auto [offline, failed, survivor] = entry.current;
    const MemoryDisk old_image = get_image(survivor);
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kGeneration, kSecondValue, 2));
    for (const DiskId disk : {offline, survivor}) get_server(disk).stop_process(StopKind::kill);
    cluster.inject_faults(get_slot(failed), {.fail = true});
    get_image(survivor) = old_image;
    get_server(survivor).start_process();
    co_await expect_wait_for_disk(client, offline);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSecondValue);
    co_return {};
  });
}

TEST_F(WitnessTest, VerifiedSurvivorWaitsForOneOfTwoOfflineMembers) {
  run_after_write([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await client.get_controllers().call(UpdateSettingsRequest{.grace_period = 1s}));
    for (const size_t index : {0, 1}) get_server(entry.current[index]).stop_process(StopKind::kill);
    co_await expect_wait_for_disk(client, entry.current[1]);
    co_await wait_until_replaced(entry.current[0]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kFirstValue);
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
    EVAC_CO_TRY(
        co_await write_replicas(client, {offline, failed, target}, kGeneration, kSecondValue, 2));
    get_server(offline).stop_process(StopKind::kill);
    cluster.inject_faults(get_slot(failed), {.fail = true});
    if (GetParam()) {
      co_await restart_server(client, target, old_image);
      co_await expect_wait_for_disk(client, offline);
    }
    co_await wait_until_replaced(failed);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSecondValue);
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

}  // namespace
}  // namespace evac::simulation::witness_test
