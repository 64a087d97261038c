#include <gmock/gmock.h>

#include "protocol/loss_messages.h"
#include "protocol/shard_messages.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::interrupted_merge_test {
namespace {

/// A rebuild takes in writes that an earlier one has missed, and their holder fails before any
/// copy.
class InterruptedMergeTest : public MapRecoveryTest {
 protected:
  /// Leaves "scans" with the value 1 on the three running servers of a rebuilt map, and with the
  /// value 2 on the stopped `holders_`.
  Task<Result<void>> rebuild_from_outdated_servers() {
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.grace_period = 1s}));
    extent_ = {EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id, 0};
    std::vector<Machine*> outdated = list_members(extent_);
    outdated.back() = list_other_servers(outdated).back();
    holders_ = list_other_servers(outdated);
    co_await sleep_for(2s);
    for (Machine* server : outdated) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, outdated));
    EVAC_CO_TRY(co_await fill_volume("scans", 2, 1));
    EVAC_CO_TRY(co_await rebuild_from(outdated));
    co_await sleep_for(4 * kStartTime);
    EXPECT_THAT(list_members(extent_), testing::UnorderedElementsAreArray(outdated));
    co_return {};
  }

  /// Starts `servers`, and kills them between the planning of the next rebuild and its last commit.
  Task<void> kill_during_rebuild(std::vector<Machine*> servers) {
    co_await start_servers(servers);
    const auto reconcile_map = [&]() -> Task<void> {
      std::ignore = co_await call_controller(ReconcileMapRequest{true});
    };
    TaskScope reconciliation;
    reconciliation.spawn(reconcile_map());
    while (load_map().get_extent_count() > 0) co_await sleep_for(100us);
    for (Machine* server : servers) server->stop_process(StopKind::kill);
    co_await sleep_for(4 * kStartTime);
  }

  Task<Result<void>> expect_later_writes(std::vector<Machine*> returning_servers) {
    co_await start_servers(std::move(returning_servers));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    co_return co_await expect_value("scans", 2, 1);
  }

  ExtentId extent_;
  std::vector<Machine*> holders_;
};

TEST_F(InterruptedMergeTest, WritesSurviveACrashOfTheirOnlyReturnedHolder) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_from_outdated_servers());
    co_await kill_during_rebuild({holders_[0]});
    EVAC_CO_TRY(co_await expect_value("scans", -1, 1));
    EVAC_CO_TRY(co_await expect_check("awaited_disks"));
    EVAC_CO_TRY(co_await expect_later_writes(holders_));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(InterruptedMergeTest, WritesSurviveACrashOfAllTheirHolders) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_from_outdated_servers());
    co_await kill_during_rebuild(holders_);
    EVAC_CO_TRY(co_await expect_later_writes(holders_));
    co_return co_await wait_until_healthy();
  });
}

TEST_F(InterruptedMergeTest, AbsentHoldersReplaceTheDestroyedOne) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_from_outdated_servers());
    co_await kill_during_rebuild({holders_[0]});
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, {holders_[0]}));
    co_return co_await expect_later_writes({holders_[1], holders_[2]});
  });
}

TEST_F(InterruptedMergeTest, LossOfAllHoldersNeedsAnOperator) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_from_outdated_servers());
    co_await kill_during_rebuild(holders_);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, holders_));
    EVAC_CO_TRY(co_await expect_value("scans", -1, 1));
    EVAC_CO_TRY(co_await expect_check("lost_extents"));
    EVAC_CO_TRY(co_await call_controller(AcceptLossRequest{extent_.volume, {0}}));
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(InterruptedMergeTest, FloorOfTheOutdatedCopiesCausesNoSecondHistory) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await rebuild_from_outdated_servers());
    // A replica with a trim record sends this request by itself.
    const Epoch epoch = load_map().find_entry(extent_)->epoch;
    const auto response = co_await call_controller(RaiseFenceRequest{extent_, epoch, {}, {1, 1}});
    EXPECT_THAT(response ? "" : response.error().message,
                testing::HasSubstr("unreconciled disks can hold writes"));
    co_return co_await expect_later_writes(holders_);
  });
}

}  // namespace
}  // namespace evac::simulation::interrupted_merge_test
