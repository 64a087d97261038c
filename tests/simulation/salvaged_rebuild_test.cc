#include <gmock/gmock.h>

#include "protocol/storage_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::salvaged_rebuild_test {
namespace {

class SalvagedRebuildTest : public MapRecoveryTest {
 protected:
  SalvagedRebuildTest() : MapRecoveryTest({.server_count = 3, .extent_blocks = kExtentBlocks}) {}

  /// Leaves the disks of the stopped servers as the loss of their write logs does.
  Task<Result<void>> mark_disks_salvaged() {
    for (const DiskSlot& slot : cluster.get_slots()) {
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
    for (const auto& [id, disk] : state.get_disks()) {
      if (disk.is_lost()) continue;
      AcceptSalvageRequest request;
      request.header.disk = id;
      EVAC_CO_TRY(co_await connections.get_client(disk.address).call(request));
    }
    co_return {};
  }
};

TEST_F(SalvagedRebuildTest, MapIsRebuiltFromTheRecordsOfSalvagedDisks) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    co_await sleep_for(2s);
    stop_running_servers();
    EVAC_CO_TRY(co_await mark_disks_salvaged());
    replace_map();
    co_await start_servers(list_other_servers({}));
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

}  // namespace
}  // namespace evac::simulation::salvaged_rebuild_test
