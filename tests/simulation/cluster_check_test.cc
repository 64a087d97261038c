#include "tools/fsck/cluster_check.h"

#include <gmock/gmock.h>

#include "protocol/snapshot_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::cluster_check_test {
namespace {

class ClusterCheckTest : public ScriptedExtentTest {
 protected:
  ClusterCheckTest() : ScriptedExtentTest({.server_count = 4, .rack_count = 4}) {}
};

TEST_F(ClusterCheckTest, IgnoresADiskThatIsRemovedMeanwhile) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    DiskId empty_disk{1};
    while (entry.has_member(empty_disk)) empty_disk = DiskId{std::to_underlying(empty_disk) + 1};
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {empty_disk}}));
    co_await sleep_for(10s);
    cluster.inject_faults(get_slot(entry.current[0]), {.latency = 1s});
    bool is_removed = false;
    const auto remove_disk = [&]() -> Task<void> {
      co_await sleep_for(100ms);
      const ChangeDisksRequest request{DiskAction::remove, {empty_disk}};
      is_removed = (co_await controllers.call(request)).has_value();
    };
    TaskScope tasks;
    tasks.spawn(remove_disk());
    const auto report = EVAC_CO_TRY(co_await check_cluster(controllers, client.get_connections()));
    EXPECT_TRUE(is_removed);
    EXPECT_EQ(report.errors, std::vector<std::string>());
    co_return {};
  });
}

TEST_F(ClusterCheckTest, ReportsASettledVersionOfOneMemberAndKeepsIt) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto list_errors = [&]() -> Task<std::vector<std::string>> {
      co_await sleep_for(5 * kStartTime);
      co_return (co_await check_cluster(client.get_controllers(), client.get_connections()))
          .value()
          .errors;
    };
    EVAC_CO_TRY(co_await create_extent(client));
    auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    const DiskId holder = entry.current[0];
    EVAC_CO_TRY(
        co_await write_block(client, holder, map.find_volume(extent.volume)->generation, 7, 100));
    // It can be a write in progress.
    EXPECT_THAT(co_await list_errors(), testing::IsEmpty());
    co_await volume->close();
    EXPECT_THAT(co_await list_errors(),
                testing::ElementsAre(testing::HasSubstr(fmt::format("only {} has", holder))));
    const auto stored = EVAC_CO_TRY(co_await read_replica(client, holder));
    EXPECT_EQ(stored.block.data.get_span().back(), std::byte{7});
    volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(2)));
    EXPECT_THAT(co_await list_errors(), testing::IsEmpty());
    // A snapshot decides the writes of the present generation too.
    EVAC_CO_TRY(
        co_await write_block(client, holder, map.find_volume(extent.volume)->generation, 7, 100));
    EVAC_CO_TRY(
        co_await client.get_controllers().call(CreateSnapshotRequest{"volume", "monday", {1, 1}}));
    EXPECT_THAT(co_await list_errors(), testing::ElementsAre(testing::HasSubstr("monday")));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::cluster_check_test
