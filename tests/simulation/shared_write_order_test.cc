// No generation fences an unacknowledged write to a shared volume, so later writes and zeroings
// need a higher version.

#include "protocol/range_messages.h"
#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation::shared_write_order_test {
namespace {

class SharedWriteOrderTest : public ScriptedExtentTest {
 protected:
  using VolumeScript = std::function<Task<Result<void>>(VolumeClient&, Volume&)>;
  static constexpr uint64_t kVolumeSize = 2 * kGiB;

  SharedWriteOrderTest()
      : ScriptedExtentTest({.server_count = 4, .rack_count = 4, .extent_blocks = 512}) {}

  /// Runs `script` on a new shared volume, and returns the last byte of block 1 afterwards.
  uint8_t run_and_read(const VolumeScript& script) {
    uint8_t value = UINT8_MAX;
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      const CreateVolumeRequest request{
          .name = "volume", .size_bytes = kVolumeSize, .is_shared = true, .stripe_width = 1};
      extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
      entry = *map.find_entry(extent);
      const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
      co_await sleep_for(kStartTime);
      EVAC_CO_TRY(co_await script(client, *volume));
      co_await sleep_for(kStartTime);
      // The read's quorum then includes the first member.
      get_server(entry.current[1]).stop_process(StopKind::kill);
      value = EVAC_CO_TRY(co_await read_value(client, 1));
      co_return {};
    });
    return value;
  }

  /// Fills block 1 of the first member with 7, as a writer whose clock shows `time`.
  Task<Result<void>> write_first_member(VolumeClient& client, WallTime time) {
    const Buffer data = make_block(7);
    const Version version{static_cast<uint64_t>(time.time_since_epoch().count()), 1};
    const WriteBlockRequest request{
        .block = {1, version, compute_crc32c(data.get_span()), data},
        .shared_generation = map.find_volume(extent.volume)->generation};
    EVAC_CO_TRY(co_await call_replica(client, entry.current[0], Generation::none, request));
    co_return {};
  }

  /// Runs `operation` while the first member's responses are delayed by up to `delay`.
  Task<Result<void>> delay_first_member(Duration delay, Task<Result<void>> operation) {
    const std::string host = get_server(entry.current[0]).get_host();
    fabric.block_link(host, "client");
    const auto unblock_link = [&]() -> Task<void> {
      co_await sleep_for(delay);
      fabric.unblock_link(host, "client");
    };
    TaskScope tasks;
    tasks.spawn(unblock_link());
    const Result<void> result = co_await std::move(operation);
    co_await tasks.join();
    co_return result;
  }

  uint8_t write_after_fast_clock(Duration delay) {
    return run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await write_first_member(client, get_wall_time() + 30s));
      co_return co_await delay_first_member(delay, volume.write(kBlockSize, make_block(8)));
    });
  }

  uint8_t zero_beside_late_member(uint64_t block_count) {
    return run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await write_first_member(client, get_wall_time()));
      co_return co_await delay_first_member(400ms,
                                            volume.write_zeroes(0, block_count * kBlockSize));
    });
  }

  uint8_t zero_before_delayed_write(uint64_t block_count) {
    return run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
      const WallTime send_time = get_wall_time();
      EVAC_CO_TRY(co_await volume.write_zeroes(0, block_count * kBlockSize));
      co_return co_await write_first_member(client, send_time);
    });
  }
};

TEST_F(SharedWriteOrderTest, WriteSupersedesFailedWriteOfAFastClock) {
  EXPECT_EQ(write_after_fast_clock(100ms), 8);
}

TEST_F(SharedWriteOrderTest, WriteSupersedesFailedWriteOfAFastClockOnAnAbsentMember) {
  const uint8_t value = write_after_fast_clock(400ms);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(value, 8));
}

TEST_F(SharedWriteOrderTest, SmallZeroingSupersedesFailedWriteOnALateMember) {
  EXPECT_EQ(zero_beside_late_member(kMaximumRangeBlocks), 0);
}

TEST_F(SharedWriteOrderTest, LargeZeroingSupersedesFailedWriteOnALateMember) {
  const uint8_t value = zero_beside_late_member(64);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(value, 0));
}

TEST_F(SharedWriteOrderTest, SmallZeroingSupersedesDelayedWrite) {
  EXPECT_EQ(zero_before_delayed_write(kMaximumRangeBlocks), 0);
}

TEST_F(SharedWriteOrderTest, LargeZeroingSupersedesDelayedWrite) {
  const uint8_t value = zero_before_delayed_write(kMaximumRangeBlocks + 1);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(value, 0));
}

/// The parameters are the size of each request, and whether a server is dead.
class SharedTrimTest : public SharedWriteOrderTest,
                       public testing::WithParamInterface<std::tuple<uint64_t, bool>> {};

TEST_P(SharedTrimTest, HolesDoNotFillTheIndex) {
  const auto script = [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    const auto [request_size, is_server_dead] = GetParam();
    if (is_server_dead) get_server(entry.current[1]).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    co_return co_await run_concurrently(kVolumeSize / request_size, 32, [&](size_t index) {
      return volume.write_zeroes(index * request_size, request_size);
    });
  };
  EXPECT_EQ(run_and_read(script), 0);
}

INSTANTIATE_TEST_SUITE_P(Requests, SharedTrimTest,
                         testing::Combine(testing::Values(kMiB, 64 * kMiB, 2 * kGiB),
                                          testing::Bool()));

}  // namespace
}  // namespace evac::simulation::shared_write_order_test
