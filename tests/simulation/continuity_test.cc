// A journal position outside the disk tells a restart from a rollback; see
// docs/design/synchronization.md.

#include "map/incarnation.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::continuity_test {
namespace {

constexpr Generation kWriter{5};
constexpr uint8_t kSavedValue = 1;
constexpr uint8_t kLatestValue = 2;

class ContinuityTest : public ScriptedExtentTest {
 protected:
  ContinuityTest()
      : ScriptedExtentTest({.maximum_disk_latency = 5ms, .keeps_runtime_files = true}) {}

  /// Runs `script` after a write that `restarted`, a stopped server and a failed disk hold. The
  /// members below have the state from before that write.
  void run_beside_outage(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_extent(client));
      EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kSavedValue));
      restarted = entry.current[0];
      old_image = get_image(restarted);
      old_files = get_server(restarted).get_runtime_files();
      EVAC_CO_TRY(co_await lose_peers_after_write(client));
      co_return co_await script(client);
    });
  }

  Task<Result<void>> lose_peers_after_write(VolumeClient& client) {
    EVAC_CO_TRY(
        co_await write_replicas(client, map.find_entry(extent)->current, kWriter, kLatestValue, 2));
    get_server(entry.current[1]).stop_process(StopKind::power_loss);
    fail_third_member();
    co_return {};
  }

  void fail_third_member() { cluster.inject_faults(get_slot(entry.current[2]), {.fail = true}); }

  static Task<Result<void>> expect_latest_value(VolumeClient& client) {
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kLatestValue);
    co_return {};
  }

  Task<Result<void>> expect_wait_for_offline_member(VolumeClient& client) {
    EXPECT_FALSE(co_await run_with_timeout(30s, read_value(client)));
    get_server(entry.current[1]).start_process();
    co_return co_await expect_latest_value(client);
  }

  /// Drains a member. Kills its replacement, `restarted`, and a member that stays, as soon as the
  /// map has the cutover.
  Task<Result<void>> kill_servers_at_cutover(VolumeClient& client) {
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    while (map.find_entry(extent)->has_member(entry.current[0])) co_await sleep_for(50us);
    restarted = *std::ranges::find_if(map.find_entry(extent)->current,
                                      [&](DiskId disk) { return !entry.has_member(disk); });
    for (const DiskId disk : {entry.current[1], restarted})
      get_server(disk).stop_process(StopKind::kill);
    co_return {};
  }

  DiskId restarted = DiskId::none;
  std::optional<MemoryDisk> old_image;
  std::map<std::string, std::string> old_files;
};

TEST_F(ContinuityTest, ServesAndRepairsAfterRestartsBesideDeadServer) {
  run_beside_outage([&](VolumeClient& client) -> Task<Result<void>> {
    database.set_conditions({.read_only_key = make_page_key(extent)});
    for (int count = 0; count < 3; ++count) co_await restart_server(client, restarted);
    database.set_conditions({});
    co_await wait_until_replaced(entry.current[1]);
    co_return co_await expect_latest_value(client);
  });
}

TEST_F(ContinuityTest, ServesAfterEachRestartOfEitherMemberBesideDeadServer) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kLatestValue));
    get_server(entry.current[1]).stop_process(StopKind::power_loss);
    for (const size_t index : {0, 2, 0}) {
      co_await restart_server(client, entry.current[index]);
      EVAC_CO_TRY(co_await expect_latest_value(client));
    }
    EVAC_CO_TRY(co_await client.get_controllers().call(UpdateSettingsRequest{.grace_period = 1s}));
    co_await wait_until_replaced(entry.current[1]);
    co_return co_await expect_latest_value(client);
  });
}

TEST_F(ContinuityTest, IsVerifiedAfterRestartsOfAnUnverifiedTargetOfAnotherExtent) {
  run_beside_outage([&](VolumeClient& client) -> Task<Result<void>> {
    database.set_conditions({.read_only_key = make_page_key(extent)});
    ExtentId other = extent;
    for (int index = 0; map.find_entry(other)->has_member(restarted) ||
                        map.find_entry(other)->has_member(entry.current[2]);
         ++index) {
      other.volume = EVAC_CO_TRY(co_await create_volume(client, fmt::format("v{}", index))).id;
    }
    const ExtentEntry other_entry = *map.find_entry(other);
    for (const DiskId disk : other_entry.current) get_server(disk).stop_process(StopKind::kill);
    const ExtentId first = std::exchange(extent, other);
    EVAC_CO_TRY(co_await commit_entry(
        other_entry.start_transition({other_entry.current[1], other_entry.current[2], restarted})));
    extent = first;
    co_await sleep_for(kStartTime);
    for (int count = 0; count < 2; ++count) {
      co_await restart_server(client, restarted);
      EXPECT_TRUE(EVAC_CO_TRY(co_await read_replica(client, restarted)).status.is_verified);
    }
    co_return {};
  });
}

TEST_F(ContinuityTest, ServesAfterRestartAtCutover) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kLatestValue));
    EVAC_CO_TRY(co_await kill_servers_at_cutover(client));
    fail_third_member();
    get_server(restarted).start_process();
    co_return co_await run_with_timeout(30s, expect_latest_value(client));
  });
}

TEST_F(ContinuityTest, ServesEmptyExtentAfterRestartAtCutover) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await kill_servers_at_cutover(client));
    fail_third_member();
    get_server(restarted).start_process();
    EXPECT_EQ(EVAC_CO_TRY(co_await run_with_timeout(30s, read_value(client))), 0);
    co_return {};
  });
}

TEST_F(ContinuityTest, WaitsAfterRollbackToTheTransitionAndFurtherRestart) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kSavedValue));
    EVAC_CO_TRY(co_await kill_servers_at_cutover(client));
    old_image = get_image(restarted);
    for (const DiskId disk : {entry.current[1], restarted}) get_server(disk).start_process();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await lose_peers_after_write(client));
    co_await restart_server(client, restarted, old_image);
    co_await restart_server(client, restarted);
    co_return co_await expect_wait_for_offline_member(client);
  });
}

TEST_F(ContinuityTest, AcceptsCommitThatCompletedAfterTheLastRecordedOne) {
  run_beside_outage([&](VolumeClient& client) -> Task<Result<void>> {
    get_server(restarted).stop_process(StopKind::kill);
    get_server(restarted).get_runtime_files() = old_files;
    get_server(restarted).start_process();
    co_return co_await expect_latest_value(client);
  });
}

TEST_F(ContinuityTest, WaitsAfterRollbackAndFurtherRestart) {
  run_beside_outage([&](VolumeClient& client) -> Task<Result<void>> {
    co_await restart_server(client, restarted, old_image);
    co_await restart_server(client, restarted);
    co_return co_await expect_wait_for_offline_member(client);
  });
}

TEST_F(ContinuityTest, WaitsAfterRollbackTogetherWithTheFileOfAnEarlierProcess) {
  run_beside_outage([&](VolumeClient& client) -> Task<Result<void>> {
    database.set_conditions({.read_only_key = make_page_key(extent)});
    co_await restart_server(client, restarted);
    Machine& server = get_server(restarted);
    server.stop_process(StopKind::power_loss);
    get_image(restarted) = old_image.value();
    server.get_runtime_files() = old_files;
    database.set_conditions({});
    // The incarnation of the restart would reveal the image by itself.
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(
        co_await store->commit({.changes = {{fmt::format("{}00000000", kIncarnationPrefix)}}}));
    server.start_process();
    co_return co_await expect_wait_for_offline_member(client);
  });
}

TEST(CommitPositionTest, IncludesNoPositionOfAnotherHistory) {
  const store::CommitPosition end{.session_id = 1, .sequence = 10, .checksum = 7};
  EXPECT_TRUE(end.includes_position({.session_id = 2, .sequence = 10, .checksum = 7}));
  EXPECT_FALSE(end.includes_position({.session_id = 2, .sequence = 10, .checksum = 8}));
  EXPECT_FALSE(end.includes_position({.session_id = 2, .sequence = 9, .checksum = 8}));
}

class CatchUpTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 256;

  CatchUpTest() : ScriptedExtentTest({.extent_blocks = kBlockCount, .keeps_runtime_files = true}) {}
};

TEST_F(CatchUpTest, ReadBesideADeadServerDoesNotAwaitTheCopiesOfARestartedMember) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize)).id};
    entry = *map.find_entry(extent);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(kSavedValue)));
    Machine& restarted = get_server(entry.current[0]);
    restarted.stop_process(StopKind::kill);
    for (uint32_t index = 0; index < kBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(kLatestValue)));
    }
    // No cutover ends the wait, and the catch-up takes over 30 s.
    database.set_conditions({.read_only_key = make_page_key(extent)});
    fabric.limit_bandwidth(restarted.get_host(), 500e3);
    get_server(entry.current[1]).stop_process(StopKind::power_loss);
    co_await sleep_for(kStartTime);
    restarted.start_process();
    const auto chunks = EVAC_CO_TRY(co_await run_with_timeout(10s, volume->read(0, kBlockSize)));
    EXPECT_EQ(chunks[0].get_span().back(), std::byte{kLatestValue});
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::continuity_test
