#include "simulation/scripted_extent.h"

namespace evac::simulation::full_member_cutover_test {
namespace {

class FullMemberCutoverTest : public ScriptedExtentTest {
 protected:
  /// More than a disk of 64 MiB holds, including its reserve.
  static constexpr uint32_t kBlockCount = 1024;

  FullMemberCutoverTest()
      : ScriptedExtentTest({.server_count = 4,
                            .rack_count = 4,
                            .disk_size = 128 * kMiB,
                            .extent_blocks = kBlockCount}) {
    cluster.get_slots()[0].image->size_bytes = 64 * kMiB;
    cluster.get_servers()[3].stop_process(StopKind::kill);
  }
};

TEST_F(FullMemberCutoverTest, RestartedMemberOmitsNoWriteThatItsSubstituteHasSaved) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize)).id,
              0};
    entry = *map.find_entry(extent);
    cluster.get_servers()[3].start_process();
    co_await sleep_for(kStartTime);
    const DiskId full_disk = map.list_server_disks("server-0").at(0)->id;
    const DiskId substitute = find_other_disk();
    ReplicaSet next = entry.current;
    std::ranges::replace(next, full_disk, substitute);
    std::ranges::sort(next);
    const ExtentEntry substituted = entry.start_transition(next);
    const Buffer data = make_block(1);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, data));

    // Without their peers, the restarted disk stays unverified and the substitute incomplete.
    for (const char* peer : {"server-1", "server-2"}) {
      for (const char* host : {"server-0", "server-3"}) fabric.block_link(host, peer);
    }
    co_await restart_server(client, full_disk);
    EVAC_CO_TRY(co_await commit_entry(substituted));
    co_await sleep_for(50ms);
    EVAC_CO_TRY(co_await run_concurrently(
        kBlockCount, 16, [&](size_t index) { return volume->write(index * kBlockSize, data); }));
    next[0] = full_disk;
    std::ranges::sort(next);
    EVAC_CO_TRY(co_await commit_entry(map.find_entry(extent)->start_transition(next)));
    co_await sleep_for(50ms);
    for (Machine& machine : cluster.get_controllers()) machine.stop_process(StopKind::kill);
    EXPECT_EQ(map.find_entry(extent)->next, next);
    for (const char* peer : {"server-1", "server-2"}) fabric.unblock_link("server-0", peer);
    co_await sleep_for(kStartTime);

    const auto response = co_await call_replica(client, full_disk, Generation::none,
                                                SynchronizeRequest{.priority = IoPriority::repair});
    EXPECT_TRUE(!response && response.error().code == ErrorCode::no_space);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::full_member_cutover_test
