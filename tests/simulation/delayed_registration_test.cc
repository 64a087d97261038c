#include "simulation/scripted_extent.h"

namespace evac::simulation::delayed_registration_test {
namespace {

using DelayedRegistrationTest = ScriptedExtentTest;

TEST_F(DelayedRegistrationTest, HedgedDuplicateDoesNotUndoTheFailureOfItsDisk) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskRecord disk = *map.find_disk(entry.current[0]);
    std::vector<std::string> followers;
    for (const Machine& controller : cluster.get_controllers()) {
      followers.push_back(controller.get_host());
    }
    const std::vector<std::string> controllers = followers;
    std::erase(followers, map.get_leader()->name);
    get_server(disk.id).stop_process(StopKind::kill);
    get_server(disk.id).start_process();
    while (map.find_disk(disk.id)->shard_instance == disk.shard_instance) co_await sleep_for(10us);

    // Without an answer, the server hedges its request. The followers get theirs after the failure.
    for (const std::string& host : followers) fabric.block_link(disk.server, host);
    for (const std::string& host : controllers) fabric.block_link(host, disk.server);
    co_await sleep_for(210ms);
    for (const std::string& host : controllers) fabric.unblock_link(host, disk.server);
    co_await sleep_for(20ms);
    cluster.inject_faults(get_slot(disk.id), {.fail = true});
    // The server reports the failure only until it has closed the device.
    while (get_slot(disk.id).device != nullptr) co_await sleep_for(1ms);
    for (const std::string& host : followers) fabric.unblock_link(disk.server, host);

    co_await sleep_for(kStartTime);
    EXPECT_TRUE(map.find_disk(disk.id)->is_lost());
    EXPECT_FALSE(map.find_entry(extent)->has_member(disk.id));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::delayed_registration_test
