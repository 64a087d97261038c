#include "protocol/storage_messages.h"
#include "simulation/scripted_cluster.h"
#include "support/expected_failure.h"

namespace evac::simulation::dual_port_test {
namespace {

/// Each server has one blank drive at two paths, and opens them with its own random latencies.
class DualPortTest : public ScriptedClusterTest {
 protected:
  DualPortTest()
      : ScriptedClusterTest({.server_count = 40,
                             .disks_per_server = 2,
                             .shards_per_server = 2,
                             .maximum_disk_latency = 5ms,
                             .encrypts_disks = true}) {}
};

TEST_F(DualPortTest, FormatsADriveWithTwoPathsOnce) {
  std::deque<DiskSlot>& slots = cluster.get_slots();
  for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
  for (size_t index = 0; index < slots.size(); index += 2) {
    slots[index + 1].image = slots[index].image;
    slots[index].is_missing = slots[index + 1].is_missing = false;
    cluster.inject_faults(slots[index], {.latency = static_cast<int>(index) * 500us});
  }
  for (Machine& server : cluster.get_servers()) server.start_process();
  run_client([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    for (Machine& server : cluster.get_servers()) {
      server.stop_process(StopKind::kill);
      server.start_process();
    }
    co_await sleep_for(2 * kStartTime);
    for (const Machine& server : cluster.get_servers()) {
      const auto disks = map.list_server_disks(server.get_host());
      EXPECT_EQ(disks.size(), 1) << server.get_host();
      EXPECT_TRUE(std::ranges::all_of(disks, &DiskRecord::is_online)) << server.get_host();
    }
    co_return {};
  });
}

class DriveAdditionTest : public ScriptedClusterTest {
 protected:
  DiskSlot& add_port(size_t server_index, std::string path, std::shared_ptr<MemoryDisk> drive) {
    return cluster.get_slots().emplace_back(server_index, std::move(path), std::move(drive));
  }

  /// Repeats the request for 10 s, like `evac disk add`.
  Task<bool> add_disk(VolumeClient& client, const DiskSlot& slot, Duration delay = {}) {
    co_await sleep_for(delay);
    const std::string& name = cluster.get_servers()[slot.server_index].get_host();
    RpcClient& server =
        client.get_connections().get_client(map.list_server_disks(name).front()->address);
    for (const TimePoint deadline = get_now() + 10s;; co_await sleep_for(100ms)) {
      const auto response = co_await server.call(AddDiskRequest{slot.path});
      if (response || response.error().code != ErrorCode::retry || get_now() > deadline)
        co_return response.has_value();
    }
  }
};

TEST_F(DriveAdditionTest, TwoServersAddOneDriveOnce) {
  script_timeout = 10min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr Duration kLatency = 300ms;
    DiskSlot& probe = add_port(0, "probe", std::make_shared<MemoryDisk>(64 * kMiB));
    cluster.inject_faults(probe, {.latency = kLatency});
    Duration first_write_time{};
    const auto measure_first_write = [&]() -> Task<void> {
      for (; probe.image->pages.empty(); first_write_time += 1ms) co_await sleep_for(1ms);
    };
    TaskScope measurement;
    measurement.spawn(measure_first_write());
    EXPECT_TRUE(co_await add_disk(client, probe));
    // The second addition starts before, during and after the first write of the slow one.
    for (Duration delay = first_write_time - 2 * kLatency; delay < first_write_time + 4 * kLatency;
         delay += kLatency / 3) {
      const auto drive = std::make_shared<MemoryDisk>(64 * kMiB);
      const std::string path = fmt::format("added-{}", delay / 1ms);
      DiskSlot& slow_port = add_port(0, path, drive);
      cluster.inject_faults(slow_port, {.latency = kLatency});
      std::vector<Task<bool>> additions;
      additions.push_back(add_disk(client, slow_port));
      additions.push_back(add_disk(client, add_port(1, path, drive), delay));
      EXPECT_EQ(std::ranges::count(co_await wait_for_all(std::move(additions)), true), 1) << path;
    }
    co_return {};
  });
}

TEST_F(DriveAdditionTest, HungFormattingDoesNotBlockAnotherDriveWithoutSerialNumber) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    DiskSlot& hung_port = add_port(0, "hung", std::make_shared<MemoryDisk>(64 * kMiB));
    cluster.inject_faults(hung_port, {.latency = 50ms});
    TaskScope additions;
    const auto add_hung_disk = [&]() -> Task<void> { co_await add_disk(client, hung_port); };
    additions.spawn(add_hung_disk());
    while (hung_port.image->pages.empty()) co_await sleep_for(1ms);
    cluster.inject_faults(hung_port, {.hang = Hang{}});
    const auto add_blank_disk = [&](size_t server_index, uint64_t size_bytes) {
      return add_disk(client, add_port(server_index, fmt::format("added-{}", size_bytes),
                                       std::make_shared<MemoryDisk>(size_bytes)));
    };
    EXPECT_TRUE(co_await add_blank_disk(0, 128 * kMiB));
    co_await sleep_for(30s);
    EXPECT_TRUE(co_await add_blank_disk(1, 64 * kMiB));
    const bool is_added = co_await add_blank_disk(0, 64 * kMiB);
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(is_added));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::dual_port_test
