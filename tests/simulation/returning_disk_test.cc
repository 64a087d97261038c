// A running server serves a disk again after the disk has failed or its shard has restarted.

#include "simulation/scripted_extent.h"

namespace evac::simulation::returning_disk_test {
namespace {

class ReturningDiskTest : public ScriptedExtentTest {
 protected:
  using ScriptedExtentTest::ScriptedExtentTest;

  static Task<Result<DiskId>> add_disk(VolumeClient& client, std::string address,
                                       std::string path) {
    RpcClient& shard = client.get_connections().get_client(address);
    co_return EVAC_CO_TRY(co_await shard.call(AddDiskRequest{path, 64 * kMiB})).disk;
  }

  /// Returns `path` to the first member after all members have died.
  Task<Result<void>> check_return_of_last_copy(VolumeClient& client, std::string path) {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, Generation{1}, 7));
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.fail = true});
    co_await sleep_for(kStartTime);
    const DiskId disk = entry.current[0];
    const DiskSlot& former = get_slot(disk);
    get_slot(disk).path = "/dev/unplugged";
    cluster.get_slots().push_back({former.server_index, path, former.image});
    EXPECT_EQ(EVAC_CO_TRY(co_await add_disk(client, map.find_disk(disk)->address, path)), disk);
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(map.find_disk(disk)->is_online());
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 7);
    co_return {};
  }
};

TEST_F(ReturningDiskTest, DeadDiskIsServedAgainAtItsPath) {
  run_client([&](VolumeClient& client) { return check_return_of_last_copy(client, "/dev/disk0"); });
}

TEST_F(ReturningDiskTest, DeadDiskIsServedAgainAtAnotherPath) {
  run_client([&](VolumeClient& client) { return check_return_of_last_copy(client, "/dev/other"); });
}

TEST_F(ReturningDiskTest, CopyOfAServedDiskIsRefusedAtEveryPath) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    DiskSlot& slot = get_slot(entry.current[0]);
    slot.path = "/dev/renamed";
    for (const char* path : {"/dev/disk0", "/dev/other"}) {
      cluster.get_slots().push_back(
          {slot.server_index, path, std::make_shared<MemoryDisk>(*slot.image)});
      EXPECT_FALSE(co_await add_disk(client, map.find_disk(entry.current[0])->address, path));
    }
    co_return {};
  });
}

class TwoShardTest : public ReturningDiskTest {
 protected:
  TwoShardTest() : ReturningDiskTest({.disks_per_server = 2, .shards_per_server = 2}) {}
};

TEST_F(TwoShardTest, ReopensADiskThatWasAddedAtThePathOfAnotherShard) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    std::array<DiskRecord, 2> records;
    for (const DiskRecord* record : map.list_server_disks("server-0")) {
      records.at(record->shard_index) = *record;
    }
    ControllerClient& controllers = client.get_controllers();
    for (const DiskAction action : {DiskAction::drain, DiskAction::remove}) {
      EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{action, {records[0].id}}));
      co_await sleep_for(kStartTime);
    }
    cluster.replace_disk(cluster.get_slots()[0]);
    const DiskId added =
        EVAC_CO_TRY(co_await add_disk(client, records[1].address, records[0].path));

    get_server(added).pause_process();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(
        co_await controllers.call(ChangeDisksRequest{DiskAction::mark_failed, {records[1].id}}));
    get_server(added).resume_process();
    co_await sleep_for(2 * kStartTime);
    EXPECT_NE(map.find_disk(added)->shard_instance, records[1].shard_instance);
    EXPECT_TRUE(map.find_disk(added)->is_online());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::returning_disk_test
