#include <gmock/gmock.h>

#include "protocol/snapshot_messages.h"
#include "protocol/storage_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::salvaged_rebuild_test {
namespace {

class SalvagedRebuildTest : public MapRecoveryTest {
 protected:
  /// Stops `servers_`, and leaves their disks as the loss of their write logs does.
  Task<Result<void>> mark_disks_salvaged() {
    co_await sleep_for(2s);
    for (Machine* server : servers_) server->stop_process(StopKind::kill);
    for (const DiskSlot& slot : cluster.get_slots()) {
      if (std::ranges::count(servers_, &cluster.get_servers()[slot.server_index]) == 0) continue;
      const auto store =
          EVAC_CO_TRY(co_await open_block_store(std::make_unique<MemoryDevice>(slot.image),
                                                {load_map().get_cluster()->id, kExtentBlocks}));
      EVAC_CO_TRY(store->get_records().put_record(std::string(kSalvagedKey), ""));
      EVAC_CO_TRY(co_await store->get_records().commit_records());
    }
    co_return {};
  }

  Task<Result<void>> accept_salvage() {
    RpcClientPool connections(*client_network);
    const MapState state = load_map();
    for (const Machine* server : servers_) {
      const DiskRecord& disk = *state.list_server_disks(server->get_host()).back();
      AcceptSalvageRequest request;
      request.header.disk = disk.id;
      EVAC_CO_TRY(co_await connections.get_client(disk.address).call(request));
    }
    co_return {};
  }

  std::vector<Machine*> servers_ = list_other_servers({});
};

TEST_F(SalvagedRebuildTest, MapIsRebuiltFromTheRecordsOfSalvagedDisks) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    EVAC_CO_TRY(co_await mark_disks_salvaged());
    replace_map();
    co_await start_servers(servers_);
    const auto refusal = co_await call_controller(ReconcileMapRequest{});
    EXPECT_THAT(refusal ? "" : refusal.error().message, testing::HasSubstr("are salvaged"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await expect_value("scans", -1));
    EVAC_CO_TRY(co_await accept_salvage());
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await expect_value("scans", 1));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(SalvagedRebuildTest, AcceptanceWaitsUntilTheMapCanMarkTheSnapshots) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    EVAC_CO_TRY(co_await call_controller(CreateSnapshotRequest{"scans", "first", {1, 1}}, 2min));
    servers_ = list_members({id, 0});
    EVAC_CO_TRY(co_await mark_disks_salvaged());
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(servers_)));
    co_await start_servers(servers_);
    const Result<void> refusal = co_await accept_salvage();
    EXPECT_THAT(refusal ? "" : refusal.error().message, testing::HasSubstr("map reconcile"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    if (!refusal) EVAC_CO_TRY(co_await accept_salvage());
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await expect_value("scans/first", -1, 1));
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(SalvagedRebuildTest, AcceptanceMarksAnExtentWithoutBlocks) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("reports", 1));
    EVAC_CO_TRY(co_await call_controller(CreateVolumeRequest{"scans", kExtentSize, false, {2, 2}}));
    EVAC_CO_TRY(co_await call_controller(CreateSnapshotRequest{"scans", "first", {1, 1}}, 2min));
    EVAC_CO_TRY(co_await mark_disks_salvaged());
    EVAC_CO_TRY(co_await rebuild_from(servers_));
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await accept_salvage());
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans/first", -1, 1);
  });
}

TEST_F(SalvagedRebuildTest, AcceptanceChecksTheMembersOfTheStoredEntries) {
  run_operator([&]() -> Task<Result<void>> {
    servers_ = list_members({EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id, 0});
    EVAC_CO_TRY(co_await mark_disks_salvaged());
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({servers_.back()})));
    servers_.pop_back();
    co_await sleep_for(2 * kStartTime);
    const Result<void> refusal = co_await accept_salvage();
    EXPECT_THAT(refusal ? "" : refusal.error().message, testing::HasSubstr("is absent"));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::salvaged_rebuild_test
