#include <gmock/gmock.h>

#include "keys/key_ring.h"
#include "protocol/shard_messages.h"
#include "protocol/storage_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::disk_identity_test {
namespace {

using testing::HasSubstr;

/// Four servers with two encrypted disks each. The parameter is their number of shards.
class DiskIdentityTest : public ScriptedClusterTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr uint8_t kBlockCount = 64;
  static constexpr Duration kSettleTime = 10s;

  DiskIdentityTest()
      : ScriptedClusterTest({.server_count = 4,
                             .disks_per_server = 2,
                             .shards_per_server = GetParam(),
                             .maximum_disk_latency = 5ms,
                             .extent_blocks = kExtentBlocks,
                             .encrypts_disks = true}) {}

  /// Runs `script` between writing a volume and verifying it.
  void run_with_volume(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      for (const DiskSlot& slot : slots) ids.push_back(find_record(slot).id);
      EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize));
      const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
      for (uint8_t index = 0; index < kBlockCount; ++index) {
        EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(index + 1)));
      }
      EVAC_CO_TRY(co_await script(client));
      for (uint8_t index = 0; index < kBlockCount; ++index) {
        const auto data = EVAC_CO_TRY(co_await volume->read(index * kBlockSize, kBlockSize));
        EXPECT_EQ(data[0].get_span().back(), std::byte(index + 1));
      }
      co_return {};
    });
  }

  const DiskRecord& find_record(const DiskSlot& slot) {
    const auto records = map.list_server_disks(cluster.get_servers()[slot.server_index].get_host());
    return **std::ranges::find(records, slot.path, &DiskRecord::path);
  }
  const DiskRecord& get_record(size_t slot_index) const { return *map.find_disk(ids[slot_index]); }
  int64_t count_failure_events() const {
    return std::ranges::count(map.get_events(), "failed",
                              [](const auto& event) { return event.second.kind; });
  }
  static bool is_unchanged(const DiskSlot& slot, const MemoryDisk& image) {
    return slot.image->pages.size() == image.pages.size() &&
           std::ranges::all_of(image.pages, [&](const auto& page) {
             return slot.image->pages.at(page.first).data() == page.second.data();
           });
  }

  static Task<void> restart_machines(std::vector<Machine*> machines, std::function<void()> change) {
    for (Machine* machine : machines) machine->stop_process(StopKind::power_loss);
    change();
    for (Machine* machine : machines) machine->start_process();
    co_await sleep_for(kSettleTime);
  }
  Task<void> restart_server(size_t index, std::function<void()> change) {
    return restart_machines({&cluster.get_servers()[index]}, std::move(change));
  }
  std::vector<Machine*> list_machines() {
    std::vector<Machine*> machines;
    for (Machine& machine : cluster.get_servers()) machines.push_back(&machine);
    for (Machine& machine : cluster.get_controllers()) machines.push_back(&machine);
    return machines;
  }
  Task<Result<AddDiskRequest::Response>> add_disk(VolumeClient& client, const DiskSlot& slot) {
    const std::string& host = cluster.get_servers()[slot.server_index].get_host();
    RpcClient& connection =
        client.get_connections().get_client(SimulatedCluster::get_shard_address(host, 0));
    while (!co_await connection.call(ProbeShardRequest{})) co_await sleep_for(100ms);
    co_return co_await connection.call(AddDiskRequest{slot.path});
  }

  /// Slots 2i and 2i + 1 belong to server i.
  std::deque<DiskSlot>& slots = cluster.get_slots();
  /// The first disk of each slot.
  std::vector<DiskId> ids;
};

TEST_P(DiskIdentityTest, RenamedDisksKeepTheirIdsAndNeverFail) {
  run_with_volume([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    co_await restart_server(0, [&] {
      std::swap(slots[0].image, slots[1].image);
      cluster.inject_faults(slots[1], {.latency = 30ms});
    });
    EXPECT_EQ(get_record(0).path, slots[1].path);
    EXPECT_EQ(get_record(1).path, slots[0].path);
    EXPECT_EQ(count_failure_events(), 0);
    co_return {};
  });
}

TEST_P(DiskIdentityTest, CopiesThatADiskBringsToOneServerCountAsOne) {
  run_with_volume([&](VolumeClient& client) -> Task<Result<void>> {
    // With two servers left, no move can separate the copies.
    const auto swap_disks = [&] { std::swap(slots[1].image, slots[2].image); };
    std::deque<Machine>& servers = cluster.get_servers();
    for (const size_t index : {2, 3}) servers[index].stop_process(StopKind::kill);
    co_await restart_machines({&servers[0], &servers[1]}, swap_disks);
    const auto has_shared_server = [](const ClusterStatus& status) {
      return std::ranges::count(status.checks, "shared_server", &HealthCheck::code) > 0;
    };
    auto status = EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    EXPECT_TRUE(has_shared_server(status));
    for (DiskSlot& slot : slots) cluster.inject_faults(slot, {.latency = 50ms});
    for (const size_t index : {2, 3}) servers[index].start_process();
    for (; has_shared_server(status); co_await sleep_for(10ms)) {
      EXPECT_LT(status.min_copies, kReplicaCount);
      status = EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    }
    co_return {};
  });
}

TEST_P(DiskIdentityTest, FormatsABlankDeviceAtAUsedPathOnlyWhenItIsAdded) {
  run_with_volume([&](VolumeClient& client) -> Task<Result<void>> {
    co_await restart_server(0, [&] { slots[0].image->pages.clear(); });
    EXPECT_TRUE(slots[0].image->pages.empty());
    EXPECT_EQ(get_record(0).presence, DiskPresence::failed);
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::remove, {ids[0]}}));
    co_await restart_server(0, [&] { cluster.get_state_directory("server-0").files.clear(); });
    EXPECT_TRUE(slots[0].image->pages.empty());
    EXPECT_EQ(EVAC_CO_TRY(co_await add_disk(client, slots[0])).disk, DiskId{9});
    co_return {};
  });
}

TEST_P(DiskIdentityTest, DoesNotFormatAPathThatTheMapHasForgotten) {
  run_with_volume([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    co_await restart_server(
        0, [&] { slots[1].image->pages = std::exchange(slots[0].image->pages, {}); });
    EXPECT_EQ(get_record(0).path, slots[1].path);
    co_await restart_server(0, [] {});
    EXPECT_TRUE(slots[0].image->pages.empty());
    co_return {};
  });
}

TEST_P(DiskIdentityTest, RefusesCopiesOfADiskInServiceWithoutWritingToThem) {
  run_with_volume([&](VolumeClient& client) -> Task<Result<void>> {
    const MemoryDisk copy = *slots[1].image;
    for (DiskSlot* slot : {&slots[0], &slots[2]}) {
      co_await restart_server(slot->server_index, [&] { *slot->image = copy; });
      EXPECT_THAT((co_await add_disk(client, *slot)).error().message, HasSubstr("is a copy of"));
      EXPECT_TRUE(is_unchanged(*slot, copy));
      EXPECT_TRUE(get_record(1).is_online());
      EXPECT_EQ(get_record(1).server + get_record(1).path, "server-0" + slots[1].path);
    }
    co_return {};
  });
}

TEST_P(DiskIdentityTest, ADiskThatHangsWhileOpeningStaysOfflineAlone) {
  run_with_volume([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    co_await restart_server(0, [&] { cluster.inject_faults(slots[0], {.hang = Hang()}); });
    EXPECT_EQ(get_record(0).presence, DiskPresence::offline);
    EXPECT_TRUE(get_record(1).is_online());
    cluster.inject_faults(slots[0], {.heal = true});
    co_await sleep_for(kSettleTime);
    EXPECT_TRUE(get_record(0).is_online());
    EXPECT_EQ(count_failure_events(), 0);
    co_return {};
  });
}

TEST_P(DiskIdentityTest, RegistersAgainWhileAnAdditionWaitsForAHungDisk) {
  run_with_volume([&](VolumeClient& client) -> Task<Result<void>> {
    DiskSlot& added = slots.emplace_back(0, "/dev/sdq", std::make_shared<MemoryDisk>(64 * kMiB));
    cluster.inject_faults(added, {.hang = Hang()});
    std::optional<Result<AddDiskRequest::Response>> addition;
    TaskScope tasks;
    tasks.spawn(internal::store_result(add_disk(client, added), addition));
    // The identification times out during the pause, and the request notices it a second later.
    co_await sleep_for(kIdentificationTimeout / 2);
    cluster.get_servers()[0].pause_process();
    co_await sleep_for(kIdentificationTimeout);
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::mark_failed, {ids[0], ids[1]}}));
    cluster.get_servers()[0].resume_process();
    co_await sleep_for(kSettleTime);
    EXPECT_FALSE(addition.value());
    cluster.inject_faults(added, {.heal = true});
    const DiskId id = EVAC_CO_TRY(co_await add_disk(client, added)).disk;
    EXPECT_TRUE(map.find_disk(id)->is_online());
    co_return {};
  });
}

TEST_P(DiskIdentityTest, MarksAReplacedDiskAsFailedOnceAHungPathHasBeenRead) {
  run_with_volume([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    const DiskId replaced_disk = get_record(1).id;
    co_await restart_server(0, [&] {
      cluster.inject_faults(slots[0], {.hang = Hang()});
      cluster.replace_disk(slots[1]);
    });
    co_await sleep_for(kSettleTime);
    // The hung path can still hold the replaced disk.
    EXPECT_EQ(map.find_disk(replaced_disk)->presence, DiskPresence::offline);
    cluster.inject_faults(slots[0], {.heal = true});
    co_await sleep_for(kSettleTime);
    EXPECT_TRUE(get_record(0).is_online());
    EXPECT_EQ(map.find_disk(replaced_disk)->presence, DiskPresence::failed);
    co_return {};
  });
}

TEST_P(DiskIdentityTest, KeepsARenamedDiskThatAHungPathHolds) {
  run_with_volume([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    co_await restart_server(0, [&] {
      std::swap(slots[0].image, slots[1].image);
      cluster.inject_faults(slots[0], {.hang = Hang()});
    });
    cluster.inject_faults(slots[0], {.heal = true});
    co_await sleep_for(kSettleTime);
    EXPECT_TRUE(get_record(0).is_online() && get_record(1).is_online());
    EXPECT_EQ(count_failure_events(), 0);
    co_return {};
  });
}

TEST_P(DiskIdentityTest, IgnoresTheReportOfAMissingDiskThatHasBeenRegisteredSince) {
  run_with_volume([&](VolumeClient& client) -> Task<Result<void>> {
    const DiskRecord former = get_record(0);
    co_await restart_server(0, [] {});
    EVAC_CO_TRY(co_await client.get_controllers().call(
        RegisterDisksRequest{.server = former.server,
                             .cluster_id = map.get_cluster()->id,
                             .missing_disk = MissingDisk{former.uuid, former.shard_instance}}));
    co_await sleep_for(kSettleTime);
    EXPECT_EQ(count_failure_events(), 0);
    co_return {};
  });
}

TEST_P(DiskIdentityTest, ARepeatedAdditionReturnsTheServedDisk) {
  run_with_volume([&](VolumeClient& client) -> Task<Result<void>> {
    for (const size_t index : {0, 1})
      EXPECT_EQ(EVAC_CO_TRY(co_await add_disk(client, slots[index])).disk, ids[index]);
    co_return {};
  });
}

TEST_P(DiskIdentityTest, ALockedDiskStaysOfflineUntilItsLockIsReleased) {
  run_with_volume([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    MemoryDevice lock_holder(slots[0].image);
    co_await restart_server(0, [&] { slots[0].device = &lock_holder; });
    EXPECT_EQ(get_record(0).presence, DiskPresence::offline);
    slots[0].device = nullptr;
    co_await sleep_for(kSettleTime);
    EXPECT_TRUE(get_record(0).is_online());
    EXPECT_EQ(count_failure_events(), 0);
    co_return {};
  });
}

TEST_P(DiskIdentityTest, DisksWithoutAKeyStayUnchangedUntilOneKeyFileIsRestored) {
  run_with_volume([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    const std::string backup = cluster.get_state_directory("controller-2").files.at(kKeyFileName);
    MemoryDisk image(0);
    co_await restart_machines(list_machines(), [&] {
      image = *slots[0].image;
      for (const Machine* machine : list_machines())
        cluster.get_state_directory(machine->get_host()).files.clear();
    });
    EXPECT_EQ(get_record(0).presence, DiskPresence::offline);
    EXPECT_TRUE(is_unchanged(slots[0], image));
    co_await restart_server(
        3, [&] { cluster.get_state_directory("server-3").files[kKeyFileName] = backup; });
    for (const auto& [id, record] : map.get_disks()) EXPECT_TRUE(record.is_online());
    for (const Machine* machine : list_machines()) {
      EXPECT_EQ(cluster.get_state_directory(machine->get_host()).files[kKeyFileName], backup);
    }
    EXPECT_EQ(count_failure_events(), 0);
    co_return {};
  });
}

TEST_P(DiskIdentityTest, AfterARotationOnlyTheNewKeyIsNeeded) {
  run_with_volume([&](VolumeClient& client) -> Task<Result<void>> {
    const Uuid old_key_id = get_record(0).key_id;
    cluster.get_servers()[0].stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await client.get_controllers().call(RotateKeyRequest{1}));
    co_await sleep_for(2 * kSettleTime);
    EXPECT_EQ(get_record(0).key_id, old_key_id);
    cluster.get_servers()[0].start_process();
    co_await sleep_for(kSettleTime);
    const Uuid key_id =
        EVAC_CO_TRY(co_await client.get_controllers().call(ListKeysRequest{})).current_key_id;
    EXPECT_NE(key_id, old_key_id);
    for (const DiskSlot& slot : slots) {
      MemoryDevice device(std::make_shared<MemoryDisk>(*slot.image));
      const auto superblock = EVAC_CO_TRY(co_await store::read_superblock(device));
      EXPECT_EQ(superblock->key_slots.size(), 1);
      EXPECT_EQ(find_record(slot).key_id, key_id);
    }
    co_await restart_machines(list_machines(), [&] {
      for (const Machine* machine : list_machines()) {
        std::string& file = cluster.get_state_directory(machine->get_host()).files.at(kKeyFileName);
        auto keys = decode_value<std::vector<ClusterKey>>(file).value();
        std::erase_if(keys, [&](const ClusterKey& key) { return key.description.id != key_id; });
        file = encode_value(keys);
      }
    });
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, DiskIdentityTest, testing::Values(1, 2));

}  // namespace
}  // namespace evac::simulation::disk_identity_test
