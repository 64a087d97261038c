// A disk that appears at another server can be an outdated copy of the original.

#include <gmock/gmock.h>

#include "protocol/disk_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::disk_relocation_test {
namespace {

constexpr Generation kWriter{5};
constexpr uint8_t kOldValue = 1;
constexpr uint8_t kNewValue = 2;

class DiskRelocationTest : public ScriptedExtentTest {
 protected:
  /// Puts an outdated clone of the first member into another server, and stops the original.
  Task<Result<void>> create_clone(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kOldValue));
    neighbor = find_other_disk();
    cluster.get_slots().push_back({get_slot(neighbor).server_index, "clone",
                                   std::make_shared<MemoryDisk>(get_image(entry.current[0]))});
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kNewValue, 2));
    original_server = &get_server(entry.current[0]);
    original_server->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    co_return {};
  }

  Task<Result<AddDiskRequest::Response>> add_clone(VolumeClient& client) {
    RpcClient& server = client.get_connections().get_client(map.find_disk(neighbor)->address);
    co_return co_await server.call(AddDiskRequest{"clone"});
  }

  /// The other disk of the clone's server.
  DiskId neighbor = DiskId::none;
  Machine* original_server = nullptr;
};

class LastCopyRelocationTest : public DiskRelocationTest {
 protected:
  Task<Result<void>> create_clone_of_last_copy(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_clone(client));
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    co_await sleep_for(kStartTime);
    co_return {};
  }
};

TEST_F(DiskRelocationTest, RelocatedDiskCatchesUpFromItsPeers) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_clone(client));
    EXPECT_EQ(EVAC_CO_TRY(co_await add_clone(client)).disk, entry.current[0]);
    co_await sleep_for(kStartTime);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_replica(client, entry.current[0])).block.version.minor, 2);
    co_return {};
  });
}

TEST_F(DiskRelocationTest, ThreeRelocatedDisksWaitUntilOneIsAccepted) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kNewValue));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    for (DiskSlot& slot : cluster.get_slots()) slot.image.swap(cluster.get_slots().front().image);
    for (Machine& server : cluster.get_servers()) server.start_process();
    EXPECT_FALSE(co_await run_with_timeout(20s, read_value(client)));
    EVAC_CO_TRY(
        co_await call_replica(client, entry.current[0], Generation::none, AcceptSalvageRequest{}));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kNewValue);
    co_return {};
  });
}

TEST_F(DiskRelocationTest, TwoRelocatedDisksWaitForTheThird) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kOldValue));
    const std::array old_images{get_image(entry.current[0]), get_image(entry.current[1])};
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, kNewValue, 2));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    for (const size_t index : {0, 1}) {
      get_image(entry.current[index]) = old_images[1 - index];
      get_server(entry.current[index]).start_process();
    }
    co_await sleep_for(4 * kStartTime);
    get_server(entry.current[2]).start_process();
    co_await sleep_for(kStartTime);
    for (const DiskId disk : entry.current) {
      co_await wait_until_serving(client, disk);
      EXPECT_EQ(EVAC_CO_TRY(co_await read_replica(client, disk)).block.version.minor, 2);
    }
    co_return {};
  });
}

TEST_F(DiskRelocationTest, RefusesSecondCloneBesideFailedDisk) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_clone(client));
    get_server(entry.current[1]).stop_process(StopKind::kill);
    cluster.inject_faults(get_slot(entry.current[2]), {.fail = true});
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await add_clone(client));
    const CheckIdentityRequest request{{.server = "other"}, map.find_disk(entry.current[1])->uuid};
    const auto identity = co_await client.get_controllers().call(request);
    EXPECT_THAT(identity ? "" : identity.error().message, testing::HasSubstr("last copy"));
    co_return {};
  });
}

TEST_F(DiskRelocationTest, SerialNumberTellsMovedDriveFromClone) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_clone(client));
    DiskRecord record = *map.find_disk(entry.current[0]);
    record.serial = "original";
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(
        co_await store->commit({.changes = {encode_record(make_disk_key(record.id), record)}}));
    for (const std::string serial : {"original", "clone", ""}) {
      const CheckIdentityRequest request{{.server = "other"}, record.uuid, serial};
      EXPECT_EQ(EVAC_CO_TRY(co_await client.get_controllers().call(request)).is_disk_relocated,
                serial != record.serial);
    }
    co_return {};
  });
}

TEST_F(LastCopyRelocationTest, CloneDoesNotDisplaceOfflineOriginal) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_clone_of_last_copy(client));
    const auto addition = co_await add_clone(client);
    EXPECT_THAT(addition ? "" : addition.error().message, testing::HasSubstr("last copy"));
    original_server->start_process();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kNewValue);
    co_return {};
  });
}

TEST_F(LastCopyRelocationTest, RelocatedLastCopyIsServedOnlyOnceAccepted) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_clone_of_last_copy(client));
    const DiskId disk = entry.current[0];
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::mark_failed, {disk}, /*is_forced=*/true}));
    EVAC_CO_TRY(co_await add_clone(client));
    EXPECT_FALSE(co_await read_value(client));
    EVAC_CO_TRY(co_await call_replica(client, disk, Generation::none, AcceptSalvageRequest{}));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kOldValue);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::disk_relocation_test
