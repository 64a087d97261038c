// A disk that becomes a member again keeps nothing from its former membership.

#include "simulation/scripted_extent.h"

namespace evac::simulation::rejoin_test {
namespace {

constexpr Generation kWriter{5};
constexpr uint8_t kAbandonedValue = 2;

class RejoinTest : public ScriptedExtentTest {
 protected:
  DiskId get_rejoining_disk() const { return entry.current[0]; }

  Task<Result<void>> create_abandoned_write(VolumeClient& client) {
    EVAC_CO_TRY(co_await client.get_controllers().call(UpdateSettingsRequest{.grace_period = 1s}));
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_block(client, get_rejoining_disk(), kWriter, kAbandonedValue));
    co_return {};
  }

  /// Waits for the repair of the absent disk, and makes that disk the target of a transition.
  Task<Result<void>> replace_and_rejoin() {
    co_await wait_until_replaced(get_rejoining_disk());
    co_return co_await commit_entry(map.find_entry(extent)->start_transition(entry.current));
  }

  /// Without an answer from the other members, no transition ends.
  void stop_other_servers() {
    for (Machine& server : cluster.get_servers()) {
      if (&server != &get_server(get_rejoining_disk())) server.stop_process(StopKind::kill);
    }
  }

  Task<Result<GetTableRequest::Response>> fetch_table(VolumeClient& client) {
    co_await sleep_for(kStartTime);
    co_await wait_until_serving(client, get_rejoining_disk());
    auto table = EVAC_CO_TRY(co_await call_replica(client, get_rejoining_disk(), Generation::none,
                                                   GetTableRequest{.block_count = kExtentBlocks}));
    EXPECT_FALSE(table.status.is_stale);
    co_return table;
  }
};

TEST_F(RejoinTest, DropsFormerBlocksAfterRestart) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_abandoned_write(client));
    get_server(get_rejoining_disk()).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await replace_and_rejoin());
    stop_other_servers();
    get_server(get_rejoining_disk()).start_process();
    EXPECT_TRUE(EVAC_CO_TRY(co_await fetch_table(client)).blocks.empty());
    co_return {};
  });
}

TEST_F(RejoinTest, DropsFormerBlocksAfterPause) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_abandoned_write(client));
    get_server(get_rejoining_disk()).pause_process();
    EVAC_CO_TRY(co_await replace_and_rejoin());
    stop_other_servers();
    co_await sleep_for(1s);
    get_server(get_rejoining_disk()).resume_process();
    const auto table = EVAC_CO_TRY(co_await fetch_table(client));
    EXPECT_TRUE(table.blocks.empty());
    EXPECT_FALSE(table.status.is_verified);
    co_return {};
  });
}

TEST_F(RejoinTest, TrustsNoRollbackToFormerMembership) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_abandoned_write(client));
    get_server(get_rejoining_disk()).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await replace_and_rejoin());
    stop_other_servers();
    // The disk starts as if it had taken part in this cutover, and had then been rolled back.
    EVAC_CO_TRY(
        co_await commit_entry(map.find_entry(extent)->start_transition(entry.current).cut_over()));
    get_server(get_rejoining_disk()).start_process();
    const auto table = EVAC_CO_TRY(co_await fetch_table(client));
    EXPECT_TRUE(table.blocks.empty());
    EXPECT_TRUE(table.is_salvaged);
    co_return {};
  });
}

TEST_F(RejoinTest, KeepsBlocksOfPresentMembershipAcrossRestart) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_abandoned_write(client));
    get_server(get_rejoining_disk()).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await replace_and_rejoin());
    stop_other_servers();
    get_server(get_rejoining_disk()).start_process();
    EVAC_CO_TRY(co_await fetch_table(client));
    EVAC_CO_TRY(co_await write_block(client, get_rejoining_disk(), kWriter, 3, 2));
    co_await restart_server(client, get_rejoining_disk());
    EXPECT_EQ(EVAC_CO_TRY(co_await fetch_table(client)).blocks.size(), 1);
    co_return {};
  });
}

TEST_F(RejoinTest, KeepsAWriteThatIsAcknowledgedAndFencedDuringItsSynchronization) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    co_await wait_until_replaced(entry.current[0]);
    entry = *map.find_entry(extent);
    const DiskId joined = entry.joins.at(0).disk;
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, 1));
    // The copy of block 1 to a slow disk delays the end of the synchronization.
    const Buffer data = make_block(9);
    const Block block{1, {std::to_underlying(kWriter), 2}, compute_crc32c(data.get_span()), data};
    for (const DiskId disk : entry.current) {
      if (disk == joined) continue;
      EVAC_CO_TRY(co_await call_replica(client, disk, kWriter, WriteBlockRequest{.block = block}));
    }
    const Block trim{0, {std::to_underlying(kWriter), 3}};
    EVAC_CO_TRY(co_await call_replica(client, joined, kWriter, WriteBlockRequest{.block = trim}));
    get_server(joined).stop_process(StopKind::power_loss);
    cluster.inject_faults(get_slot(joined), {.latency = 300ms});
    get_server(joined).start_process();
    const auto query_version = [&](Generation generation) {
      return call_replica(client, joined, generation, GetTableRequest{.block_count = 1});
    };
    while (!co_await query_version(Generation::none)) co_await sleep_for(1ms);
    co_await sleep_for(100ms);

    // The synchronization has its tables, which list the trim only for `joined`.
    for (const DiskId disk : entry.current) {
      if (disk == joined) continue;
      EVAC_CO_TRY(co_await call_replica(client, disk, kWriter, WriteBlockRequest{.block = trim}));
    }
    const Generation successor{std::to_underlying(kWriter) + 1};
    auto table = EVAC_CO_TRY(co_await query_version(successor));
    EXPECT_FALSE(table.status.is_verified);
    while (!table.status.is_verified && table.blocks.at(0).version == trim.version) {
      table = EVAC_CO_TRY(co_await query_version(successor));
    }
    EXPECT_EQ(table.blocks.at(0).version, trim.version);
    co_return {};
  });
}

TEST_F(RejoinTest, NeitherServesNorFreesACopyOfUnknownLineage) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_abandoned_write(client));
    get_server(get_rejoining_disk()).stop_process(StopKind::kill);
    co_await wait_until_replaced(get_rejoining_disk());
    stop_other_servers();
    // A rebuild continues at a much higher epoch. Without origins, nothing relates the two.
    ExtentEntry rebuilt = *map.find_entry(extent);
    rebuilt.epoch = Epoch{uint64_t{1} << 50U};
    EVAC_CO_TRY(co_await commit_entry(rebuilt.start_transition(entry.current)));
    get_server(get_rejoining_disk()).start_process();
    EXPECT_TRUE(EVAC_CO_TRY(co_await fetch_table(client)).blocks.empty());
    EXPECT_FALSE(co_await write_block(client, get_rejoining_disk(), kWriter, 3, 2));

    // A reconciliation that takes the copy in erases the join.
    rebuilt = map.find_entry(extent)->start_transition(entry.current);
    rebuilt.joins.clear();
    EVAC_CO_TRY(co_await commit_entry(rebuilt));
    EXPECT_EQ(EVAC_CO_TRY(co_await fetch_table(client)).blocks.size(), 1);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::rejoin_test
