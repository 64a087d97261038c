// Writer sessions across a rebuild of the map, which can have missed claims.

#include "map/ownership.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::session_recovery_test {
namespace {

class SessionRecoveryTest : public MapRecoveryTest {
 protected:
  OpenOptions make_run_options(VolumeId id) {
    return {.token = make_session_token(*load_map().find_volume(id))};
  }

  /// Writes `value` through a new connection of `run`, which ends without a clean close.
  Task<Result<void>> write_value(OpenOptions run, uint8_t value) {
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans", run));
    co_return co_await volume->write(0, make_block(value));
  }

  Task<void> expect_refusal(OpenOptions run) {
    const Result<void> result = co_await write_value(run, 7);
    EXPECT_TRUE(!result && result.error().code == ErrorCode::fenced);
  }
};

TEST_F(SessionRecoveryTest, RebuildMakesEveryTokenIneligible) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const OpenOptions writer = make_run_options(id);
    EVAC_CO_TRY(co_await write_value(writer, 2));
    const OpenOptions unused = make_run_options(id);
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    co_await expect_refusal(writer);
    co_await expect_refusal(unused);
    EVAC_CO_TRY(co_await expect_value("scans", 2, 1));
    co_return co_await write_value(make_run_options(id), 3);
  });
}

TEST_F(SessionRecoveryTest, WriterWhoseSuccessorNoDiskRecordsIsRefusedAfterARebuild) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    const OpenOptions former = make_run_options(id);
    EVAC_CO_TRY(co_await write_value(former, 2));
    const VolumeRecord outdated = *load_map().find_volume(id);
    EVAC_CO_TRY(co_await write_value(make_run_options(id), 3));
    EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), outdated)));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    co_await expect_refusal(former);
    co_return co_await expect_value("scans", 3, 1);
  });
}

TEST_F(SessionRecoveryTest, RebuiltVolumeIsUnsettledUntilItsSweep) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    EXPECT_TRUE(load_map().find_volume(id)->is_settled());
    const std::vector<Machine*> absent = {list_members({id, 0})[0]};
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers(absent)));
    EXPECT_EQ(load_map().find_volume(id)->settled_generation, Generation::none);
    co_await start_servers(absent);
    while (!load_map().find_volume(id)->is_settled()) co_await sleep_for(1s);
    co_return co_await expect_value("scans", 1, 1);
  });
}

TEST_F(SessionRecoveryTest, SweepThatARebuildInterruptsSettlesNoExtent) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await call_controller(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 2)).id;
    std::vector<Machine*> awaited = list_members({id, 0});
    std::vector<Machine*> absent = list_members({id, 1});
    for (Machine* server : list_members({id, 0})) std::erase(absent, server);
    for (Machine* server : list_members({id, 1})) std::erase(awaited, server);
    awaited.at(0)->stop_process(StopKind::kill);
    // The open ends the former writer, and the sweep completes the second extent.
    {
      const std::unique_ptr<VolumeClient> client = create_client();
      EVAC_CO_TRY(co_await client->open_volume("scans"));
    }
    co_await sleep_for(2 * kStartTime);
    EXPECT_FALSE(load_map().find_volume(id)->is_settled());

    // The same leader rebuilds the map, after which only the second extent lacks a member.
    absent.at(0)->stop_process(StopKind::kill);
    database.restore_image({});
    co_await sleep_for(kStartTime);
    co_await start_servers({awaited[0]});
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    co_await sleep_for(20s);
    EXPECT_EQ(load_map().find_volume(id)->settled_generation, Generation::none);
    co_await start_servers({absent[0]});
    while (!load_map().find_volume(id)->is_settled()) co_await sleep_for(1s);
    co_return co_await expect_value("scans", 1, 2);
  });
}

}  // namespace
}  // namespace evac::simulation::session_recovery_test
