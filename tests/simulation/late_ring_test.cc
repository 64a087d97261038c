// A flash device that is unreadable after a crash of all servers, and returns intact.

#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation::late_ring_test {
namespace {

constexpr Generation kWriter{5};
constexpr uint8_t kLoggedValue = 9;

class LateRingTest : public ScriptedExtentTest {
 protected:
  LateRingTest()
      : ScriptedExtentTest({.server_count = 3,
                            .rack_count = 3,
                            .disk_model = DiskModel::nearline,
                            .extent_blocks = kExtentBlocks,
                            .write_log = WriteLogOptions{.uses_hard_disks = false},
                            .has_flash = true}) {
    script_timeout = 10min;
    for (DiskSlot& slot : cluster.get_slots()) {
      (slot.path.ends_with("flash") ? flash_slots : data_slots).push_back(&slot);
    }
  }

  /// Stops all servers while only their rings have kLoggedValue.
  Task<Result<void>> crash_after_logged_write(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    for (uint8_t value = 1; value <= kLoggedValue; ++value) {
      co_await sleep_for(kStartTime);
      EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, value, value));
    }
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    for (const DiskSlot* slot : data_slots) {
      EXPECT_TRUE(std::ranges::none_of(slot->image->pages, [](const auto& page) {
        return std::ranges::equal(page.second.get_span(),
                                  make_block(kLoggedValue).get_span().first(kPageSize));
      }));
    }
    co_return {};
  }

  void start_servers() {
    for (Machine& server : cluster.get_servers()) server.start_process();
  }

  Task<Result<void>> expect_lossless_acceptance(VolumeClient& client) {
    co_await sleep_for(1min);
    EVAC_CO_TRY(
        co_await call_replica(client, entry.current[0], Generation::none, AcceptSalvageRequest{}));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kLoggedValue);
    co_return {};
  }

  std::vector<DiskSlot*> data_slots;
  std::vector<DiskSlot*> flash_slots;
};

TEST_F(LateRingTest, ServerFindsFlashDeviceAlthoughItsDisksOpenedLate) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await crash_after_logged_write(client));
    for (DiskSlot& slot : cluster.get_slots()) slot.is_unplugged = true;
    start_servers();
    co_await sleep_for(58s);
    for (DiskSlot* slot : data_slots) slot->is_unplugged = false;
    co_await sleep_for(2min);
    for (DiskSlot* slot : flash_slots) slot->is_unplugged = false;
    co_return co_await expect_lossless_acceptance(client);
  });
}

TEST_F(LateRingTest, ServerFindsFlashDeviceThatDiedDuringItsScan) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await crash_after_logged_write(client));
    for (DiskSlot* slot : flash_slots) cluster.inject_faults(*slot, {.latency = 100ms});
    start_servers();
    for (DiskSlot* slot : flash_slots) {
      // The count returns to 0 once the store is open, and its scan has started.
      while (slot->device == nullptr || slot->opening_count == 0) co_await sleep_for(1ms);
    }
    for (DiskSlot* slot : flash_slots) {
      while (slot->opening_count > 0) co_await sleep_for(1ms);
    }
    for (DiskSlot* slot : flash_slots) cluster.inject_faults(*slot, {.fail = true});
    co_await sleep_for(2min);
    EXPECT_FALSE(
        co_await call_replica(client, entry.current[0], Generation::none, AcceptSalvageRequest{}));
    for (DiskSlot* slot : flash_slots) slot->faults = {};
    co_return co_await expect_lossless_acceptance(client);
  });
}

/// Three servers that have no host for a ring yet.
class InterruptedAdditionTest : public ScriptedExtentTest {
 protected:
  InterruptedAdditionTest()
      : ScriptedExtentTest({.server_count = 3,
                            .rack_count = 3,
                            .disk_model = DiskModel::nearline,
                            .extent_blocks = kExtentBlocks,
                            .keeps_runtime_files = true,
                            .write_log = WriteLogOptions{.uses_hard_disks = false}}) {
    script_timeout = 10min;
  }

  void change_controller_links(const Machine& server, auto change_link) {
    for (const Machine& controller : cluster.get_controllers()) {
      (fabric.*change_link)(server.get_host(), controller.get_host());
    }
  }
};

TEST_F(InterruptedAdditionTest, CrashBeforeTheRegistrationLosesNoRing) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId disk = entry.current[0];
    Machine& server = get_server(disk);
    const AddDiskRequest request{.path = "added", .size_bytes = 64 * kMiB, .is_log_device = true};
    const auto add_device = [&]() -> Task<void> {
      RpcClient& connection = client.get_connections().get_client(map.find_disk(disk)->address);
      std::ignore = co_await connection.call(request);
    };
    EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, 1));
    TaskScope addition;
    addition.spawn(add_device());
    while (cluster.get_slots().back().path != request.path) co_await sleep_for(10us);
    change_controller_links(server, &NetworkFabric::block_link);
    for (uint8_t value = 2; value <= kLoggedValue; ++value) {
      co_await sleep_for(kStartTime);
      EVAC_CO_TRY(co_await write_replicas(client, entry.current, kWriter, value, value));
    }
    fabric.reset_connections(server.get_host(), 1);
    for (Machine& machine : cluster.get_servers()) machine.stop_process(StopKind::kill);
    change_controller_links(server, &NetworkFabric::unblock_link);
    server.start_process();
    co_await sleep_for(2min);
    const ClusterStatus status =
        EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    EXPECT_KNOWN_FAILURE(
        EXPECT_EQ(std::ranges::count(status.checks, "missing_write_log", &HealthCheck::code), 0));

    co_await add_device();
    co_await sleep_for(1min);
    const ClusterStatus later_status =
        EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    EXPECT_EQ(std::ranges::count(later_status.checks, "missing_write_log", &HealthCheck::code), 0);
    for (const size_t index : {1, 2}) get_server(entry.current[index]).start_process();
    co_await sleep_for(kStartTime);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kLoggedValue);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::late_ring_test
