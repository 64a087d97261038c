#include "simulation/scripted_cluster.h"

namespace evac::simulation::scrubber_test {
namespace {

constexpr Duration kScrubPeriod = 60s;

class ScrubberTest : public ScriptedClusterTest {
 protected:
  /// Reading takes a considerable part of the time of a pass.
  ScrubberTest()
      : ScriptedClusterTest({.server_count = 3,
                             .rack_count = 3,
                             .disk_size = 128 * kMiB,
                             .maximum_disk_latency = 150ms,
                             .extent_blocks = 64,
                             .settings = {.scrub_period = kScrubPeriod}}) {
    script_timeout = 20min;
  }

  static Task<std::optional<WallTime>> get_scrub_time(VolumeClient& client) {
    co_return (co_await client.get_controllers().call(ListDisksRequest{}))
        .value()
        .disks[0]
        .last_scrub_time;
  }

  static Task<WallTime> wait_for_pass(VolumeClient& client, WallTime previous_time) {
    while (co_await get_scrub_time(client) <= previous_time) co_await sleep_for(500ms);
    co_return *co_await get_scrub_time(client);
  }
};

TEST_F(ScrubberTest, KeepsPeriodAndPositionAcrossRestart) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kVolumeSize = 80 * kMiB;
    co_await sleep_for(4 * kStartTime);
    EVAC_CO_TRY(co_await create_volume(client, "volume", kVolumeSize));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    const Buffer block = make_block(1);
    EVAC_CO_TRY(co_await run_concurrently(kVolumeSize / kBlockSize, 32, [&](size_t index) {
      return volume->write(index * kBlockSize, block);
    }));
    const WallTime first_time = co_await wait_for_pass(
        client, co_await wait_for_pass(client, (co_await get_scrub_time(client)).value()));

    co_await sleep_for(kScrubPeriod / 3);
    Machine& server = get_server(map.get_disks().begin()->first);
    server.stop_process(StopKind::kill);
    server.start_process();
    co_await sleep_for(3 * kStartTime);
    EXPECT_EQ(co_await get_scrub_time(client), first_time);
    const WallTime second_time = co_await wait_for_pass(client, first_time);
    EXPECT_NEAR(to_seconds(second_time - first_time), to_seconds(kScrubPeriod), 6);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::scrubber_test
