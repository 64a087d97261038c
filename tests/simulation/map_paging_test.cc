#include "protocol/shard_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::map_paging_test {
namespace {

class MapPagingTest : public ScriptedClusterTest {
 protected:
  MapPagingTest()
      : ScriptedClusterTest(
            {.server_count = 3, .disks_per_server = 3, .extent_blocks = kExtentBlocks}) {}

  std::set<ExtentId> list_disk_extents(DiskId disk) const {
    const DiskExtents extents = map.get_disk_extents(disk);
    return {extents.begin(), extents.end()};
  }
};

TEST_F(MapPagingTest, ResponseHasOneUnloadedDiskAndTheChangesOfTheLoadedOne) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "old", 30 * kExtentSize));
    const Revision view_revision = database.get_revision();
    const VolumeId id = EVAC_CO_TRY(co_await create_volume(client, "new", 30 * kExtentSize)).id;
    const auto records = map.list_server_disks(map.find_disk(DiskId{1})->server);
    const DiskId loaded = records[0]->id;
    const DiskId unloaded = records[1]->id;
    const DiskId deferred = records[2]->id;
    // The registration of an added disk raises `revision` above the view.
    const auto update = EVAC_CO_TRY(co_await client.get_controllers().call(
        HeartbeatRequest{.cluster_id = map.get_cluster()->id,
                         .shard_instance = get_random().draw_uuid(),
                         .revision = database.get_revision(),
                         .needs_snapshot = true,
                         .disks = {{loaded}, {unloaded}, {deferred}},
                         .unloaded_disks = {unloaded, deferred},
                         .view_revision = view_revision}));
    EXPECT_EQ(update.disks[0].update_kind, UpdateKind::changes);
    EXPECT_EQ(update.disks[1].update_kind, UpdateKind::snapshot);
    EXPECT_EQ(update.disks[2].update_kind, UpdateKind::deferred);
    std::set<ExtentId> expected = list_disk_extents(loaded);
    std::erase_if(expected, [&](ExtentId extent) { return extent.volume != id; });
    EXPECT_FALSE(expected.empty());
    expected.merge(list_disk_extents(unloaded));
    std::set<ExtentId> received;
    for (const ExtentUpdate& change : update.extents) received.insert(change.extent);
    EXPECT_EQ(received, expected);
    co_return {};
  });
}

TEST_F(MapPagingTest, OpenLoadsTheFirstEntriesAndARequestLoadsItsOwn) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kExtentCount = 600;
    EVAC_CO_TRY(co_await create_volume(client, "large", kExtentCount * kExtentSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("large"));
    const uint64_t last_offset = (kExtentCount - 1) * kExtentSize;
    EVAC_CO_TRY(co_await volume->write(last_offset, make_block(7)));
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    EXPECT_TRUE(co_await volume->read(255 * kExtentSize, 1));
    const auto data = EVAC_CO_TRY(co_await volume->read(last_offset, 1));
    EXPECT_EQ(data[0].data()[0], std::byte{7});
    EXPECT_FALSE(co_await run_with_timeout(5s, volume->read(256 * kExtentSize, 1)));
    co_return {};
  });
}

TEST_F(MapPagingTest, EstablishedSessionWritesUnusedExtentsWithoutControllers) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "large", 600 * kExtentSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("large"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    co_await sleep_for(15s);
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    for (const uint64_t index : {256U, 599U}) {
      EXPECT_TRUE(co_await run_with_timeout(5s, volume->write(index * kExtentSize, make_block(7))));
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::map_paging_test
