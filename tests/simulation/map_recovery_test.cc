#include "protocol/recovery_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation {
namespace {

class MapRecoveryTest : public ScriptedClusterTest {
 protected:
  /// Deletes every key while the controllers are stopped, and restores `backup`.
  Task<Result<void>> lose_and_restore_map(MapBackup backup) {
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    co_await sleep_for(1s);
    const std::unique_ptr<MapStore> store = database.create_store("client");
    Transaction deletion;
    EVAC_CO_TRY(co_await store->load_snapshot(
        [&](const KeyValue& key, Revision) { deletion.changes.push_back({key.key}); }));
    is_map_observed = false;
    EVAC_CO_TRY(co_await store->commit(std::move(deletion)));
    map = {};
    is_map_observed = true;
    for (Machine& controller : cluster.get_controllers()) controller.start_process();
    co_await sleep_for(kStartTime);
    // Like `evac map restore`, these connections are bound to no cluster.
    RpcClientPool connections(*client_network);
    ControllerClient controllers(connections, cluster.get_controller_addresses());
    EVAC_CO_TRY(co_await controllers.call(RestoreMapRequest{std::move(backup)}));
    co_await sleep_for(kStartTime);
    co_return {};
  }

  Task<Result<void>> recover_map(VolumeClient& client, MapBackup backup) {
    EVAC_CO_TRY(co_await lose_and_restore_map(std::move(backup)));
    EVAC_CO_TRY(co_await client.get_controllers().call(ReconcileMapRequest{}));
    co_await sleep_for(kStartTime);
    co_return {};
  }
};

TEST_F(MapRecoveryTest, FencesWriterOfVolumeCreatedAfterBackupAndAcceptsNewOne) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const MapBackup backup =
        EVAC_CO_TRY(co_await client.get_controllers().call(BackupMapRequest{}));
    const VolumeId id = EVAC_CO_TRY(co_await create_volume(client, "volume")).id;
    const auto former = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await former->write(0, make_block(1)));
    EVAC_CO_TRY(co_await recover_map(client, backup));

    const Result<void> write = co_await former->write(0, make_block(2));
    EXPECT_TRUE(!write && write.error().code == ErrorCode::fenced);
    const auto latest = EVAC_CO_TRY(co_await client.open_volume(fmt::format("recovered-{}", id)));
    const std::vector<Buffer> data = EVAC_CO_TRY(co_await latest->read(0, 1));
    EXPECT_EQ(data[0].data()[0], std::byte{1});
    co_return co_await latest->write(0, make_block(3));
  });
}

TEST_F(MapRecoveryTest, FailsReadBeyondRecoveredSizeOfGrownVolume) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    const VolumeId id = EVAC_CO_TRY(co_await create_volume(client, "volume")).id;
    EVAC_CO_TRY(co_await client.open_volume("volume"));
    const MapBackup backup = EVAC_CO_TRY(co_await controllers.call(BackupMapRequest{}));
    EVAC_CO_TRY(co_await controllers.call(GrowVolumeRequest{id, 2 * kExtentSize}));
    const auto grown = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await recover_map(client, backup));

    const auto read = co_await grown->read(kExtentSize, 1);
    EXPECT_TRUE(!read && read.error().code == ErrorCode::not_found);
    co_return {};
  });
}

TEST_F(MapRecoveryTest, WaitsForSoleCopyWhoseServerCrashesAfterReconciliation) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    const VolumeId id = EVAC_CO_TRY(co_await create_volume(client, "volume")).id;
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    const MapBackup backup = EVAC_CO_TRY(co_await controllers.call(BackupMapRequest{}));
    const ReplicaSet disks = map.find_entry({id, 0})->current;
    get_server(disks[0]).stop_process(StopKind::power_loss);
    get_server(disks[1]).stop_process(StopKind::power_loss);
    EVAC_CO_TRY(co_await lose_and_restore_map(backup));
    EVAC_CO_TRY(co_await controllers.call(
        ChangeDisksRequest{DiskAction::mark_failed, {disks[0], disks[1]}}));
    EVAC_CO_TRY(co_await controllers.call(ReconcileMapRequest{}));

    get_server(disks[2]).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    get_server(disks[2]).start_process();
    co_await sleep_for(kStartTime);
    const std::vector<Buffer> data = EVAC_CO_TRY(co_await volume->read(0, 1));
    EXPECT_EQ(data[0].data()[0], std::byte{1});
    co_return {};
  });
}

TEST_F(MapRecoveryTest, ReconcilesWithoutUnrecordedDisksOnlyIfForced) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await create_volume(client, "volume", 32 * kExtentSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, Buffer::allocate_zeroed(32 * kExtentSize)));
    MapBackup backup = EVAC_CO_TRY(co_await controllers.call(BackupMapRequest{}));
    std::set<std::string> late_servers;
    while (late_servers.size() < 2 || late_servers.contains(backup.disks.back().server)) {
      if (late_servers.insert(backup.disks.back().server).second) {
        get_server(backup.disks.back().id).stop_process(StopKind::kill);
      }
      backup.disks.pop_back();
    }
    EVAC_CO_TRY(co_await lose_and_restore_map(backup));

    const auto refusal = co_await controllers.call(ReconcileMapRequest{});
    EXPECT_TRUE(!refusal && refusal.error().message.contains("added after the backup"));
    EXPECT_TRUE(map.get_cluster()->is_recovering);
    EVAC_CO_TRY(co_await controllers.call(ForceReconcileMapRequest{}));
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(map.get_cluster()->is_recovering);
    co_return {};
  });
}

TEST_F(MapRecoveryTest, RecordsNoDrainedEventBeforeReconciliation) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    MapBackup backup = EVAC_CO_TRY(co_await controllers.call(BackupMapRequest{}));
    backup.disks[0].drain_cause = DrainCause::operator_order;
    EVAC_CO_TRY(co_await lose_and_restore_map(backup));
    const auto list = EVAC_CO_TRY(co_await controllers.call(ListDisksRequest{}));
    EXPECT_FALSE(list.disks[0].record.is_drain_recorded);
    co_return {};
  });
}

TEST_F(MapRecoveryTest, RefusesUnknownDiskThatAppearsAfterEntriesWereRebuilt) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await create_volume(client, "volume", 8 * kExtentSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, Buffer::allocate_zeroed(8 * kExtentSize)));
    MapBackup backup = EVAC_CO_TRY(co_await controllers.call(BackupMapRequest{}));
    const DiskRecord late_disk = backup.disks.back();
    backup.disks.pop_back();
    Machine& late_server = get_server(late_disk.id);
    late_server.stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await lose_and_restore_map(backup));

    {
      // Its sender disconnects, which interrupts the reconciliation before its last commit.
      const std::unique_ptr<Network> network = fabric.create_network("operator");
      VolumeClient operator_client(*network, {.controllers = cluster.get_controller_addresses()});
      const auto reconcile_map = [&]() -> Task<void> {
        std::ignore = co_await operator_client.get_controllers().call(ReconcileMapRequest{});
      };
      TaskScope reconciliation;
      reconciliation.spawn(reconcile_map());
      while (map.get_extent_count() == 0) co_await sleep_for(10us);
    }
    late_server.start_process();
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(map.get_cluster()->is_recovering);
    EVAC_CO_TRY(co_await controllers.call(ReconcileMapRequest{}));
    co_await sleep_for(kStartTime);
    // The entries do not name the disk, so serving it would free its data.
    EXPECT_EQ(map.find_disk(late_disk.uuid), nullptr);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
