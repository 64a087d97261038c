#include "protocol/shard_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation {
namespace {

using DelayedRegistrationTest = ScriptedExtentTest;

TEST_F(DelayedRegistrationTest, DuplicateDoesNotUndoTheFailureOfItsDisk) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskRecord disk = *map.find_disk(entry.current[0]);
    const RegisterDisksRequest duplicate{
        .server = disk.server,
        .rack = disk.rack,
        .address = disk.address,
        .shard_instance = disk.shard_instance,
        .cluster_id = map.get_cluster()->id,
        .disks = {{.path = disk.path, .uuid = disk.uuid, .capacity_bytes = disk.capacity_bytes}},
        .view_revision = map.get_revision()};
    cluster.inject_faults(get_slot(disk.id), {.fail = true});
    // The server reports the failure only until it has closed the device.
    while (get_slot(disk.id).device != nullptr) co_await sleep_for(1ms);

    EVAC_CO_TRY(co_await client.get_controllers().call(duplicate));
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(map.find_disk(disk.id)->is_lost());
    EXPECT_FALSE(map.find_entry(extent)->has_member(disk.id));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
