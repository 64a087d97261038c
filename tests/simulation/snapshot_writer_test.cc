// How writers take part in the creation of snapshots.

#include "map/snapshot_creation.h"
#include "simulation/snapshot_fixture.h"

namespace evac::simulation::snapshot_writer_test {
namespace {

using Names = std::vector<std::string>;

class SnapshotWriterTest : public SnapshotFixture {
 protected:
  /// Takes a snapshot, and checks it after all blocks have been overwritten. Returns its duration.
  Task<Result<Duration>> check_live_snapshot(std::string target, Names volume_names,
                                             std::string name) {
    const uint64_t lowest = acknowledged_count;
    const TimePoint start_time = get_now();
    EXPECT_EQ(EVAC_CO_TRY(co_await take_snapshot(target, name)).fenced_writers, Names{});
    const Duration duration = get_now() - start_time;
    const uint64_t highest = acknowledged_count + 1;
    co_await wait_for_writes(kVolumeBlocks * volume_names.size() + 1);
    EVAC_CO_TRY(co_await expect_write_prefix(volume_names, name, lowest, highest));
    co_return duration;
  }

  void cut_off_writer(bool is_blocked, std::deque<Machine>& peers) {
    for (const Machine& peer : peers) {
      is_blocked ? fabric.block_link("writer", peer.get_host())
                 : fabric.unblock_link("writer", peer.get_host());
    }
  }
};

TEST_F(SnapshotWriterTest, LiveWriterReportsWithoutWaitingForItsNextSessionReport) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    start_writer({"volume"});
    co_await wait_for_writes(20);
    const Generation generation = load_record("volume").generation;
    for (int index = 0; index < 8; ++index) {
      EXPECT_LT(
          EVAC_CO_TRY(co_await check_live_snapshot("volume", {"volume"}, std::to_string(index))),
          kSessionReportInterval / 4);
    }
    EXPECT_EQ(load_record("volume").generation, generation);
    co_return {};
  });
}

TEST_F(SnapshotWriterTest, PausedWriterIsFencedAndResumesInTheNewLayer) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    Machine& writer = start_writer({"volume"});
    co_await wait_for_writes(20);
    // The write in progress is lost, so the writer repeats it after the snapshot.
    cut_off_writer(true, cluster.get_servers());
    co_await sleep_for(100ms);
    writer.pause_process();
    const uint64_t count = acknowledged_count;
    EXPECT_EQ(EVAC_CO_TRY(co_await take_snapshot("volume", "paused")).fenced_writers,
              Names{"writer"});
    const Contents contents = EVAC_CO_TRY(co_await read_contents("volume/paused"));
    cut_off_writer(false, cluster.get_servers());
    writer.resume_process();
    co_await wait_for_writes(2 * kVolumeBlocks);
    EXPECT_EQ(load_record("volume").owner, "writer");
    EXPECT_EQ(EVAC_CO_TRY(co_await read_contents("volume/paused")), contents);
    EVAC_CO_TRY(co_await expect_write_prefix({"volume"}, "paused", count, count + 1));
    EVAC_CO_TRY(co_await check_live_snapshot("volume", {"volume"}, "resumed"));
    co_return {};
  });
}

TEST_F(SnapshotWriterTest, IdleWriterThatLearnsOfTheBarrierClaimsBeforeItsNextWrite) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_numbered_block(1)));
    VolumeRecord record = load_record("volume");
    apply_ownership_event(record, SnapshotBarrierEvent{}, database.get_revision());
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(record.id), record)));
    co_await sleep_for(2 * kSessionReportInterval);
    EXPECT_FALSE(has_claimed_generation(load_record("volume")));
    EVAC_CO_TRY(co_await volume->write(0, make_numbered_block(2)));
    EXPECT_TRUE(has_claimed_generation(load_record("volume")));
    co_return {};
  });
}

TEST_F(SnapshotWriterTest, ReportWaitsForAWriteOfTheFormerLayer) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    start_writer({"volume"});
    co_await wait_for_writes(20);
    cut_off_writer(true, cluster.get_servers());
    co_await sleep_for(100ms);
    const uint64_t count = acknowledged_count;
    TaskScope creation;
    const auto create = [&]() -> Task<void> {
      EXPECT_TRUE(co_await take_snapshot("volume", "late"));
    };
    creation.spawn(create());
    co_await sleep_for(2s);
    EXPECT_TRUE(awaits_writer_report(load_record("volume")));
    cut_off_writer(false, cluster.get_servers());
    co_await creation.join();
    co_return co_await expect_write_prefix({"volume"}, "late", count + 1, count + 1);
  });
}

TEST_F(SnapshotWriterTest, FailedWriteEndsItsGenerationBeforeTheSnapshot) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    const auto client = create_client(2s);
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_numbered_block(1)));
    for (Machine& server : cluster.get_servers()) server.pause_process();
    EXPECT_FALSE(co_await volume->write(0, make_numbered_block(2)));
    for (Machine& server : cluster.get_servers()) server.resume_process();
    EVAC_CO_TRY(co_await wait_until_healthy());
    const Generation generation = load_record("volume").generation;
    EXPECT_EQ(EVAC_CO_TRY(co_await take_snapshot("volume", "after")).fenced_writers, Names{});
    EXPECT_GT(load_record("volume").settled_generation, generation);
    co_return {};
  });
}

TEST_F(SnapshotWriterTest, NewLeaderCompletesTheSnapshotOfADeadWriter) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    Machine& writer = start_writer({"volume"});
    co_await wait_for_writes(20);
    writer.stop_process(StopKind::kill);
    EXPECT_FALSE(co_await call_controller(CreateSnapshotRequest{"volume", "dead", {1, 1}}, 1s));
    stop_machines(cluster.get_controllers());
    start_machines(cluster.get_controllers());
    while (load_record("volume").snapshots.creation) co_await sleep_for(1s);
    co_return co_await expect_write_prefix({"volume"}, "dead", acknowledged_count,
                                           acknowledged_count + 1);
  });
}

TEST_F(SnapshotWriterTest, CreationThatCannotSettleIsAbandoned) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    Machine& writer = start_writer({"volume"});
    co_await wait_for_writes(20);
    writer.stop_process(StopKind::kill);
    stop_members({load_record("volume").id, 0});
    const auto response = co_await take_snapshot("volume", "never");
    EXPECT_TRUE(!response && response.error().message.contains("abandoned"));
    EXPECT_TRUE(load_record("volume").layers.boundaries.empty());
    EXPECT_FALSE(load_record("volume").snapshots.creation);
    co_return {};
  });
}

TEST_F(SnapshotWriterTest, DeadWriterBesideAnAbsentServerAndADrainDelaysNoSnapshotForLong) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"volume"}));
    Machine& writer = start_writer({"volume"});
    co_await wait_for_writes(40);
    writer.stop_process(StopKind::kill);
    const std::vector<Machine*> members = list_members({load_record("volume").id, 0});
    members[0]->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, {list_other_servers(members)[0]}));
    EVAC_CO_TRY(co_await take_snapshot("volume", "dead"));
    co_return co_await expect_write_prefix({"volume"}, "dead", acknowledged_count,
                                           acknowledged_count + 1);
  });
}

TEST_F(SnapshotWriterTest, GroupKeepsTheOrderOfWritesAcrossItsVolumes) {
  run_operator([&]() -> Task<Result<void>> {
    const Names names{"a", "b", "c", "d"};
    EVAC_CO_TRY(co_await create_volumes(names));
    EVAC_CO_TRY(co_await call_controller(SetGroupRequest{"group", names}));
    start_writer(names);
    co_await wait_for_writes(20);
    // The clients that watch this controller learn of a new layer only from their next report.
    fabric.block_link(cluster.get_controllers()[0].get_host(), "writer");
    for (int index = 0; index < 20; ++index) {
      EVAC_CO_TRY(co_await check_live_snapshot("group", names, std::to_string(index)));
      for (const std::string& name : names) {
        EVAC_CO_TRY(co_await call_controller(
            DeleteSnapshotsRequest{refer_to_snapshot(name, std::to_string(index))}));
      }
      const Machine& controller = cluster.get_controllers()[index % 3];
      fabric.unblock_link(controller.get_host(), "writer");
      co_await sleep_for(3s);
      fabric.block_link(cluster.get_controllers()[(index + 1) % 3].get_host(), "writer");
    }
    co_return {};
  });
}

TEST_F(SnapshotWriterTest, DeadWriterOfAGroupPausesTheOthersOnlyBriefly) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volumes({"dead", "live"}));
    EVAC_CO_TRY(co_await call_controller(SetGroupRequest{"group", {"dead", "live"}}));
    {
      const auto client = create_client();
      const auto volume = EVAC_CO_TRY(co_await client->open_volume("dead"));
      EVAC_CO_TRY(co_await volume->write(0, make_numbered_block(1)));
    }
    start_writer({"live"});
    co_await wait_for_writes(20);
    longest_write = {};
    EXPECT_EQ(EVAC_CO_TRY(co_await take_snapshot("group", "one")).fenced_writers, Names{"client"});
    EXPECT_GE(longest_write, 100ms);
    EXPECT_LT(longest_write, 300ms);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::snapshot_writer_test
