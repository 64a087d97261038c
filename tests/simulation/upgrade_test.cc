// A cluster whose map has an earlier format; see docs/operations/upgrading.md.

#include "protocol/disk_check_wait.h"
#include "protocol/upgrade_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::upgrade_test {
namespace {

class UpgradeTest : public MapRecoveryTest {
 protected:
  UpgradeTest() { script_timeout = 30min; }

  /// Leaves the servers stopped.
  Task<Result<void>> create_pending_upgrade() {
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    EVAC_CO_TRY(co_await create_filled_volume("scans", 1));
    co_await sleep_for(kStartTime);
    stop_running_servers();
    ClusterRecord record = *load_map().get_cluster();
    record.format_version = 3;
    EVAC_CO_TRY(co_await commit_change(encode_record(kClusterKey, record)));
    replace_map(database.save_image());
    co_await sleep_for(kStartTime);
    co_return {};
  }

  /// Reports the check of one disk to the controller at `address` alone, as its server would.
  Task<Result<void>> report_check(RpcClientPool& connections, std::string address,
                                  DiskCheckState state) {
    const ReportDiskChecksRequest request{{{load_map().get_disks().begin()->first, state}}};
    EVAC_CO_TRY(co_await connections.get_client(address).call(request));
    co_return {};
  }
};

TEST_F(UpgradeTest, NothingIsCommittedOrServedBeforeFinish) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_pending_upgrade());
    const Revision revision = database.get_revision();
    co_await start_servers(list_other_servers({}));
    EXPECT_FALSE(co_await count_values("scans"));
    EVAC_CO_TRY(co_await expect_check("upgrade_pending"));
    EXPECT_EQ(database.get_revision(), revision);
    EVAC_CO_TRY(co_await call_controller(FinishUpgradeRequest{}));
    co_await sleep_for(kStartTime);
    co_return co_await expect_value("scans", 1);
  });
}

TEST_F(UpgradeTest, GracePeriodOfAnAbsentServerStartsAtFinish) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_pending_upgrade());
    Machine* absent = &cluster.get_servers().front();
    const DiskId disk = load_map().list_server_disks(absent->get_host()).front()->id;
    const size_t extent_count = load_map().get_disk_extents(disk).size();
    EXPECT_GT(extent_count, 0);
    co_await start_servers(list_other_servers({absent}));
    const Duration grace_period = load_map().get_settings().grace_period;
    co_await sleep_for(grace_period + 1min);
    EVAC_CO_TRY(co_await call_controller(FinishUpgradeRequest{}));
    co_await sleep_for(grace_period / 2);
    EXPECT_EQ(load_map().get_disk_extents(disk).size(), extent_count);
    co_await start_servers({absent});
    co_return co_await expect_value("scans", 1);
  });
}

TEST_F(UpgradeTest, FailedCheckCountsAfterItsServerHasDisconnected) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_pending_upgrade());
    for (const std::string& address : cluster.get_controller_addresses()) {
      RpcClientPool connections(*client_network);
      EVAC_CO_TRY(co_await report_check(connections, address, DiskCheckState::failed));
    }
    co_await sleep_for(kStartTime);
    const auto refusal = co_await call_controller(FinishUpgradeRequest{});
    EXPECT_TRUE(!refusal && refusal.error().code == ErrorCode::conflict);
    co_await start_servers(list_other_servers({}));
    EVAC_CO_TRY(co_await call_controller(FinishUpgradeRequest{}));
    co_return {};
  });
}

TEST_F(UpgradeTest, CheckThatOnlyOneControllerKnowsOfCounts) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_pending_upgrade());
    RpcClientPool connections(*client_network);
    ControllerClient controllers(connections, cluster.get_controller_addresses());
    for (const std::string& address : cluster.get_controller_addresses()) {
      for (const auto& [state, expected_code] :
           {std::pair(DiskCheckState::running, ErrorCode::timeout),
            std::pair(DiskCheckState::failed, ErrorCode::conflict)}) {
        EVAC_CO_TRY(co_await report_check(connections, address, state));
        const Result<void> refusal = co_await wait_for_disk_checks(controllers, 1s);
        EXPECT_TRUE(!refusal && refusal.error().code == expected_code) << address;
      }
      EVAC_CO_TRY(co_await report_check(connections, address, DiskCheckState::passed));
      EVAC_CO_TRY(co_await wait_for_disk_checks(controllers, 1s));
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::upgrade_test
