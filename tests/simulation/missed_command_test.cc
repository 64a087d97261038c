// A reconciliation applies the disk commands and settings that a rebuild has missed.

#include <gmock/gmock.h>

#include "simulation/map_recovery_fixture.h"
#include "support/expected_failure.h"

namespace evac::simulation::missed_command_test {
namespace {

class MissedCommandTest : public MapRecoveryTest {
 protected:
  /// Also selects a disk of a server that keeps running.
  Task<void> stop_outdated_servers() {
    outdated_servers_ = list_other_servers({});
    disk_id_ = load_map().list_server_disks(outdated_servers_.back()->get_host()).back()->id;
    outdated_servers_.resize(kReplicaCount);
    for (Machine* server : outdated_servers_) server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
  }

  Task<Result<EmptyResponse>> change_disk(DiskAction action) {
    return call_controller(ChangeDisksRequest{action, {disk_id_}});
  }

  Task<Result<EmptyResponse>> push_score(double risk) {
    return call_controller(SetDiskRiskRequest{{{disk_id_, risk}}});
  }

  /// Returns the notes of the reconciliation.
  Task<Result<std::vector<std::string>>> complete_map() {
    co_await start_servers(list_other_servers(outdated_servers_));
    const auto report = EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EVAC_CO_TRY(co_await wait_until_healthy());
    co_return report.notes;
  }

  DiskRecord load_disk() const { return *load_map().find_disk(disk_id_); }

  std::vector<Machine*> outdated_servers_;
  DiskId disk_id_ = DiskId::none;
};

TEST_F(MissedCommandTest, DrainThatOnlyTwoServersStoreIsReportedAndApplied) {
  run_operator([&]() -> Task<Result<void>> {
    co_await stop_outdated_servers();
    outdated_servers_.push_back(list_other_servers(outdated_servers_).front());
    outdated_servers_.back()->stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await change_disk(DiskAction::drain));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    EXPECT_FALSE(load_disk().is_flagged());
    co_await start_servers(list_other_servers(outdated_servers_));
    EVAC_CO_TRY(co_await expect_check("map_unknown_extents"));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}));
    EXPECT_EQ(load_disk().drain_cause, DrainCause::operator_order);
    co_return co_await wait_until_healthy();
  });
}

TEST_F(MissedCommandTest, UndrainScoreAndSettingsAreApplied) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await change_disks(DiskAction::drain, {&cluster.get_servers().back()}));
    co_await stop_outdated_servers();
    EVAC_CO_TRY(co_await push_score(0.7));
    EVAC_CO_TRY(co_await change_disk(DiskAction::undrain));
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.latency_ratio = 3}));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_FALSE(load_disk().is_flagged());
    EXPECT_EQ(load_disk().external_risk, 0.7);
    EXPECT_EQ(load_map().get_settings().latency_ratio, 3);
    co_return {};
  });
}

TEST_F(MissedCommandTest, SecondRebuildAppliesWhatTheFirstHasMissed) {
  run_operator([&]() -> Task<Result<void>> {
    co_await stop_outdated_servers();
    EVAC_CO_TRY(co_await change_disk(DiskAction::drain));
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.latency_ratio = 3}));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    EVAC_CO_TRY(co_await push_score(0.1));
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.grace_period = 2h}));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_EQ(load_disk().drain_cause, DrainCause::operator_order);
    EXPECT_EQ(load_disk().external_risk, 0.1);
    EXPECT_EQ(load_map().get_settings().latency_ratio, 3);
    EXPECT_EQ(load_map().get_settings().grace_period, 2h);
    co_return co_await wait_until_healthy();
  });
}

TEST_F(MissedCommandTest, CommandsSinceTheRebuildWinEvenIfTheyChangedNoValue) {
  run_operator([&]() -> Task<Result<void>> {
    const double initial_ratio = load_map().get_settings().latency_ratio;
    co_await stop_outdated_servers();
    EVAC_CO_TRY(co_await change_disk(DiskAction::drain));
    EVAC_CO_TRY(co_await push_score(1));
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.latency_ratio = 3}));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    EVAC_CO_TRY(co_await change_disk(DiskAction::undrain));
    EVAC_CO_TRY(co_await call_controller(SetDiskRiskRequest{{{disk_id_, std::nullopt}}}));
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.latency_ratio = initial_ratio}));
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_FALSE(load_disk().is_flagged());
    EXPECT_EQ(load_disk().external_risk, std::nullopt);
    EXPECT_EQ(load_map().get_settings().latency_ratio, initial_ratio);
    co_return {};
  });
}

TEST_F(MissedCommandTest, UndrainDoesNotOverruleALaterScore) {
  run_operator([&]() -> Task<Result<void>> {
    co_await stop_outdated_servers();
    EVAC_CO_TRY(co_await push_score(0.9));
    EVAC_CO_TRY(co_await change_disk(DiskAction::undrain));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    for (const double risk : {0.1, 0.9}) EVAC_CO_TRY(co_await push_score(risk));
    EVAC_CO_TRY(co_await complete_map());
    co_await sleep_for(kStartTime);
    EXPECT_EQ(load_disk().drain_cause, DrainCause::risk_score);
    co_return {};
  });
}

TEST_F(MissedCommandTest, UndrainOverrulesARepeatedScore) {
  run_operator([&]() -> Task<Result<void>> {
    co_await stop_outdated_servers();
    EVAC_CO_TRY(co_await push_score(0.9));
    EVAC_CO_TRY(co_await change_disk(DiskAction::undrain));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    EVAC_CO_TRY(co_await push_score(0.9));
    EVAC_CO_TRY(co_await complete_map());
    co_await sleep_for(kStartTime);
    const bool is_flagged = load_disk().is_flagged();
    EXPECT_KNOWN_FAILURE(EXPECT_FALSE(is_flagged));
    co_return {};
  });
}

TEST_F(MissedCommandTest, WithdrawnScoreCancelsItsDrain) {
  run_operator([&]() -> Task<Result<void>> {
    disk_id_ = load_map().list_server_disks(cluster.get_servers().back().get_host()).back()->id;
    EVAC_CO_TRY(co_await push_score(0.9));
    co_await sleep_for(kStartTime);
    co_await stop_outdated_servers();
    EVAC_CO_TRY(co_await push_score(0.1));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    EXPECT_TRUE(load_disk().is_flagged());
    EVAC_CO_TRY(co_await complete_map());
    EXPECT_FALSE(load_disk().is_flagged());
    co_return {};
  });
}

TEST_F(MissedCommandTest, RemovalBecomesADrainAndANote) {
  run_operator([&]() -> Task<Result<void>> {
    co_await stop_outdated_servers();
    EVAC_CO_TRY(co_await change_disk(DiskAction::drain));
    EVAC_CO_TRY(co_await change_disk(DiskAction::remove));
    EVAC_CO_TRY(co_await rebuild_from(outdated_servers_));
    const std::vector<std::string> notes = EVAC_CO_TRY(co_await complete_map());
    EXPECT_THAT(notes, testing::Contains(testing::HasSubstr("repeat `evac disk remove`")));
    EXPECT_EQ(load_disk().drain_cause, DrainCause::operator_order);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::missed_command_test
