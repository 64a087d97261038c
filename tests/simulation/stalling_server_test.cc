// Servers that stall briefly and answer after all, as on overcommitted hosts. All times are
// virtual.

#include <gmock/gmock.h>

#include "simulation/client_stall_fixture.h"

namespace evac::simulation::stalling_server_test {
namespace {

class StallingServerTest : public ClientStallTest {
 protected:
  /// A client has then seen the stalls.
  static constexpr Duration kAdaptationTime = 3s;

  static Task<void> repeat_stalls(Machine& server, Duration duration, Duration mean_interval) {
    while (true) {
      co_await sleep_for(
          from_seconds((0.5 + get_random().draw_fraction()) * to_seconds(mean_interval)));
      server.pause_process();
      const ScopeExit resume([&] { server.resume_process(); });
      co_await sleep_for(duration);
    }
  }

  /// The stalls of the last server take 400 ms, and those of each earlier one 25 ms less.
  void stall_servers(TaskScope& stalls, size_t server_count) {
    for (size_t index = 0; index < server_count; ++index) {
      stalls.spawn(repeat_stalls(cluster.get_servers()[kServerCount - 1 - index],
                                 400ms - static_cast<int>(index) * 25ms, 6s));
    }
  }

  std::vector<ExtentEntry> list_entries() const {
    std::vector<ExtentEntry> entries;
    const VolumeId id = map.get_volumes().begin()->first;
    entries.reserve(map.get_extent_count(id));
    for (uint32_t index = 0; index < map.get_extent_count(id); ++index) {
      entries.push_back(*map.find_entry({id, index}));
    }
    return entries;
  }

  /// Returns the extents whose `field` differs from that in `entries`.
  template <typename Field>
  size_t count_changes(const std::vector<ExtentEntry>& entries, Field ExtentEntry::* field) const {
    size_t change_count = 0;
    for (size_t index = 0; const ExtentEntry& entry : list_entries()) {
      change_count += entry.*field != entries[index++].*field ? 1 : 0;
    }
    return change_count;
  }
};

TEST_F(StallingServerTest, RecurringStallsOfOneServerCauseNoFurtherReplacement) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const std::vector<ExtentEntry> first_entries = list_entries();
    TaskScope stalls;
    stalls.spawn(repeat_stalls(cluster.get_servers().front(), 300ms, 700ms));
    co_await sleep_for(kAdaptationTime);
    const std::vector<ExtentEntry> entries = list_entries();
    co_await sleep_for(15s);
    EXPECT_EQ(count_changes(entries, &ExtentEntry::epoch), 0);
    EXPECT_EQ(count_changes(first_entries, &ExtentEntry::current), 0);
    co_return {};
  });
  EXPECT_LT(writes.longest_latency / 1ms, 500);
}

TEST_F(StallingServerTest, StallsOfAllServersCauseNoFurtherReplacement) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    TaskScope stalls;
    stall_servers(stalls, kServerCount);
    co_await sleep_for(10s);
    const std::vector<ExtentEntry> entries = list_entries();
    co_await sleep_for(15s);
    EXPECT_EQ(count_changes(entries, &ExtentEntry::epoch), 0);
    co_return {};
  });
  EXPECT_LT(writes.longest_latency / 1ms, 1000);
}

TEST_F(StallingServerTest, ServerThatStallsMostOfTheTimeLosesItsWrittenExtents) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const DiskId disk = list_entries().front().current[0];
    TaskScope stalls;
    stalls.spawn(repeat_stalls(get_server(disk), 250ms, 100ms));
    co_await sleep_for(40s);
    EXPECT_THAT(map.get_disk_extents(disk), testing::IsEmpty());
    writes.longest_latency = {};
    co_await sleep_for(10s);
    co_return {};
  });
  EXPECT_LT(writes.longest_latency / 1ms, 125);
}

TEST_F(StallingServerTest, ServerThatStallsMostOfTheTimeLosesTheExtentsOfASerialWriter) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await open_filled_volume(client, "a"));
    const DiskId disk = list_entries().front().current[0];
    TaskScope stalls;
    stalls.spawn(repeat_stalls(get_server(disk), 300ms, 60ms));
    for (const TimePoint end_time = get_now() + 60s; get_now() < end_time;) {
      co_await run_request(*volume, true);
    }
    EXPECT_THAT(map.get_disk_extents(disk), testing::IsEmpty());
    co_return {};
  });
}

TEST_F(StallingServerTest, ManyServersThatStallMostOfTheTimeKeepTheirExtents) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const std::vector<ExtentEntry> entries = list_entries();
    TaskScope stalls;
    for (size_t index = 0; index < kServerCount / 3; ++index) {
      stalls.spawn(repeat_stalls(cluster.get_servers()[index], 200ms, 100ms));
    }
    co_await sleep_for(40s);
    EXPECT_EQ(count_changes(entries, &ExtentEntry::current), 0);
    co_return {};
  });
}

TEST_F(StallingServerTest, StallsAboveTheToleratedDelayMoveNoExtentWithinTheRecurrenceTimeout) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    const std::vector<ExtentEntry> entries = list_entries();
    TaskScope stalls;
    stalls.spawn(repeat_stalls(cluster.get_servers().front(), 700ms, 1s));
    co_await sleep_for(9s);
    stalls.cancel_all();
    co_await sleep_for(3s);
    EXPECT_GT(count_changes(entries, &ExtentEntry::epoch), 0);
    EXPECT_EQ(count_changes(entries, &ExtentEntry::current), 0);
    co_return {};
  });
  EXPECT_LT(writes.longest_latency / 1ms, 1000);
}

TEST_F(StallingServerTest, WritesLeaveStoppedAndUnreachableServersAmongStallingOnes) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    TaskScope stalls;
    stall_servers(stalls, 3);
    co_await sleep_for(10s);
    Machine& stopped_server = cluster.get_servers().front();
    stopped_server.pause_process();
    co_await sleep_for(4s);
    stopped_server.resume_process();
    co_await sleep_for(4s);
    const DiskId disk = list_entries().front().current[0];
    const size_t extent_count = map.get_disk_extents(disk).size();
    fabric.block_link(kClientHost, get_server(disk).get_host());
    co_await sleep_for(8s);
    EXPECT_LT(map.get_disk_extents(disk).size(), extent_count / 2);
    co_return {};
  });
  EXPECT_LT(writes.longest_latency / 1ms, 1000);
}

TEST_F(StallingServerTest, ThresholdReturnsToItsMinimumAfterTheStallsHaveEnded) {
  run_under_load([&](VolumeClient&) -> Task<Result<void>> {
    Machine& server = cluster.get_servers().front();
    TaskScope stalls;
    stalls.spawn(repeat_stalls(server, 300ms, 700ms));
    co_await sleep_for(kAdaptationTime);
    stalls.cancel_all();
    co_await sleep_for(61s);
    writes.longest_latency = {};
    server.pause_process();
    co_await sleep_for(2s);
    co_return {};
  });
  EXPECT_LT(writes.longest_latency / 1ms, 250);
}

}  // namespace
}  // namespace evac::simulation::stalling_server_test
