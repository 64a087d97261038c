// Hard disks that get more work than they can do in time. All times are virtual.

#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation::saturated_disk_test {
namespace {

/// One extent of a shared volume, whose blocks all have the value 1.
class SaturatedDiskTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 512;

  explicit SaturatedDiskTest(Duration maximum_disk_latency = {})
      : ScriptedExtentTest({.disk_size = 256 * kMiB,
                            .disk_model = DiskModel::hdd,
                            .maximum_disk_latency = maximum_disk_latency,
                            .extent_blocks = kBlockCount,
                            .settings = {.is_rebalancing_enabled = false}}) {
    script_timeout = 10min;
  }

  Task<Result<void>> create_filled_extent(VolumeClient& client) {
    const CreateVolumeRequest request{.name = "volume",
                                      .size_bytes = uint64_t{kBlockCount} * kBlockSize,
                                      .is_shared = true,
                                      .stripe_width = 1};
    extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, data));
    }
    entry = *map.find_entry(extent);
    co_await sleep_for(kStartTime);
    co_return {};
  }

  Task<Result<void>> run_request(Volume& volume, bool is_write, uint64_t number) {
    // Consecutive requests are far apart, so each needs a seek.
    const uint64_t offset = number * 197 % kBlockCount * kBlockSize;
    if (is_write) co_return co_await volume.write(offset, data);
    const std::vector<Buffer> chunks = EVAC_CO_TRY(co_await volume.read(offset, kBlockSize));
    EXPECT_TRUE(std::ranges::equal(chunks.at(0).get_span(), data.get_span()));
    co_return {};
  }

  const Buffer data = make_block(1);
};

class BurstTest : public SaturatedDiskTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kClientCount = 12;

  /// Has the slowest disks of the random simulation.
  BurstTest() : SaturatedDiskTest(20ms) {}

  /// The clients start 60 requests for each member at one instant. Returns how many time out.
  size_t run_burst(Duration io_timeout) {
    const bool is_write = GetParam();
    const size_t request_count = is_write ? 60 : 60 * kReplicaCount;
    size_t timeout_count = 0;
    const auto run_counted_request = [&](Volume& volume, uint64_t number) -> Task<void> {
      const Result<void> result = co_await run_request(volume, is_write, number);
      if (result) co_return;
      EXPECT_EQ(result.error().code, ErrorCode::timeout) << result.error().message;
      ++timeout_count;
    };
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_filled_extent(client));
      std::deque<VolumeClient> clients;
      std::vector<std::shared_ptr<Volume>> volumes;
      while (clients.size() < kClientCount) {
        clients.emplace_back(*client_network,
                             VolumeClientOptions{.controllers = cluster.get_controller_addresses(),
                                                 .io_timeout = io_timeout,
                                                 .has_request_deadlines = true});
        volumes.push_back(EVAC_CO_TRY(co_await clients.back().open_volume("volume")));
        EVAC_CO_TRY(co_await run_request(*volumes.back(), is_write, 0));
      }
      TaskScope requests;
      for (uint64_t number = 1; number <= request_count; ++number) {
        requests.spawn(run_counted_request(*volumes[number % kClientCount], number));
      }
      co_await requests.join();
      co_await sleep_for(kStartTime);
      for (const auto& volume : volumes) EVAC_CO_TRY(co_await run_request(*volume, is_write, 0));
      co_return {};
    });
    EXPECT_EQ(map.find_entry(extent)->epoch, entry.epoch);
    return timeout_count;
  }
};

TEST_P(BurstTest, NoRequestExceedsAShortIoTimeout) {
  const size_t timeout_count = run_burst(300ms);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(timeout_count, 0));
}

TEST_P(BurstTest, NoRequestExceedsTheDefaultIoTimeout) {
  EXPECT_EQ(run_burst(VolumeClientOptions().io_timeout), 0);
}

INSTANTIATE_TEST_SUITE_P(ReadsAndWrites, BurstTest, testing::Bool());

using RepairShareTest = SaturatedDiskTest;

TEST_F(RepairShareTest, WritersDoNotDelayTheRepairOfAnExtentWithTwoCopies) {
  static constexpr int kQueueDepth = 32;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_filled_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    const auto repeat_writes = [&]() -> Task<void> {
      while (true) {
        EXPECT_TRUE(co_await run_request(*volume, true, get_random().draw_below(kBlockCount)));
      }
    };
    TaskScope load;
    for (int count = 0; count < kQueueDepth; ++count) load.spawn(repeat_writes());
    co_await sleep_for(kStartTime);
    const TimePoint start_time = get_now();
    cluster.inject_faults(get_slot(entry.current[0]), {.fail = true});
    co_await wait_until_replaced(entry.current[0]);
    const int64_t repair_seconds = (get_now() - start_time) / 1s;
    // Idle disks take 1 s.
    EXPECT_KNOWN_FAILURE(EXPECT_LT(repair_seconds, 20));
    // The minimum share must still end the repair.
    EXPECT_LT(repair_seconds, 120);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::saturated_disk_test
