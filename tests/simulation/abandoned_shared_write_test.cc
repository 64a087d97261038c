// A request to a shared volume is sent only if its connection was open after all of its versions
// were reserved, so that it cannot replace what its client writes after closing that connection.

#include "simulation/scripted_extent.h"

namespace evac::simulation::abandoned_shared_write_test {
namespace {

/// The parameter is true for a trim, and false for a write of data.
class AbandonedSharedWriteTest : public ScriptedExtentTest,
                                 public testing::WithParamInterface<bool> {
 protected:
  /// More than a request reserves or sends at once.
  static constexpr uint64_t kExtentCount = 80;
  static constexpr uint64_t kLastBlock = kExtentCount * kExtentBlocks - 1;
  static constexpr uint8_t kAbandonedValue = 1;
  static constexpr uint8_t kLaterValue = 2;

  /// Runs `script` with `abandoned` and `successor` open, and returns the last block's value.
  uint8_t run_and_read(const std::function<Task<Result<void>>()>& script) {
    uint8_t value = UINT8_MAX;
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      const CreateVolumeRequest request{.name = "volume",
                                        .size_bytes = kExtentCount * kExtentSize,
                                        .is_shared = true,
                                        .stripe_width = 1};
      EVAC_CO_TRY(co_await client.get_controllers().call(request));
      const std::unique_ptr<Network> network = fabric.create_network("gateway");
      VolumeClient gateway(*network, {.controllers = cluster.get_controller_addresses()});
      const auto first_connection = EVAC_CO_TRY(co_await gateway.open_volume("volume"));
      const auto second_connection = EVAC_CO_TRY(co_await client.open_volume("volume"));
      abandoned = first_connection.get();
      successor = second_connection.get();
      abandoned->set_write_gate({.probe_peer = [this] { return probe_peer(); }});
      co_await sleep_for(kStartTime);
      EVAC_CO_TRY(co_await script());
      value = EVAC_CO_TRY(co_await read_value(client, kLastBlock));
      co_return {};
    });
    return value;
  }

  Task<Result<void>> start_request(uint64_t first_block) const {
    const uint64_t length = (kLastBlock + 1 - first_block) * kBlockSize;
    if (GetParam()) return abandoned->write_zeroes(first_block * kBlockSize, length);
    Buffer data = Buffer::allocate(length);
    std::ranges::fill(data.get_span(), std::byte{kAbandonedValue});
    return abandoned->write(first_block * kBlockSize, std::move(data));
  }

  Task<void> fail_over() {
    is_open = false;
    EXPECT_TRUE(co_await successor->write(kLastBlock * kBlockSize, make_block(kLaterValue)));
  }

  Task<bool> probe_peer() {
    ++proof_count;
    const bool was_open = is_open;
    if (is_open && fails_over_after_proof) co_await fail_over();
    co_return was_open;
  }

  Volume* abandoned = nullptr;
  Volume* successor = nullptr;
  bool is_open = true;
  bool fails_over_after_proof = false;
  size_t proof_count = 0;
};

TEST_P(AbandonedSharedWriteTest, IsDroppedIfItsConnectionClosesBeforeTheReservation) {
  const auto script = [&]() -> Task<Result<void>> {
    for (const Machine& server : cluster.get_servers()) {
      fabric.block_link("gateway", server.get_host());
    }
    std::optional<Result<void>> result;
    const auto run_request = [&]() -> Task<void> { result = co_await start_request(kLastBlock); };
    TaskScope request;
    request.spawn(run_request());
    co_await sleep_for(50ms);
    co_await fail_over();
    for (const Machine& server : cluster.get_servers()) {
      fabric.unblock_link("gateway", server.get_host());
    }
    co_await request.join();
    EXPECT_TRUE(result && !*result && result->error().code == ErrorCode::unavailable);
    co_return {};
  };
  EXPECT_EQ(run_and_read(script), kLaterValue);
}

TEST_P(AbandonedSharedWriteTest, LastPartPrecedesAWriteThatFollowsTheOnlyProof) {
  fails_over_after_proof = true;
  EXPECT_EQ(run_and_read([&] { return start_request(0); }), kLaterValue);
  EXPECT_EQ(proof_count, 1);
}

TEST_P(AbandonedSharedWriteTest, EachRequestHasItsOwnProof) {
  run_and_read([&]() -> Task<Result<void>> {
    for (size_t request_count = 1; request_count <= 3; ++request_count) {
      EVAC_CO_TRY(co_await start_request(kLastBlock));
      EXPECT_EQ(proof_count, request_count);
    }
    co_return {};
  });
}

TEST_P(AbandonedSharedWriteTest, OnlyLargeTrimsWaitForEachOtherBeforeTheirProofs) {
  run_and_read([&]() -> Task<Result<void>> {
    size_t first_proof_count = 0;
    co_return co_await run_concurrently(2, 2, [&](size_t) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await start_request(0));
      if (first_proof_count == 0) first_proof_count = proof_count;
      EXPECT_EQ(first_proof_count, GetParam() ? 1 : 2);
      co_return {};
    });
  });
}

class LimitedSharedWriteTest : public ScriptedClusterTest {};

TEST_F(LimitedSharedWriteTest, LargeWriteWaitsForItsLimitBeforeItsProof) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint64_t kSize = 40 * kMiB;
    const VolumeRecord record = EVAC_CO_TRY(co_await client.get_controllers().call(
        CreateVolumeRequest{.name = "volume", .size_bytes = kSize, .is_shared = true}));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ConfigureVolumeRequest{.volume = record.id,
                               .reference = make_reference(record),
                               .settings_revision = record.settings.revision,
                               .bytes_per_second = kMiB}));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    TimePoint proof_time;
    volume->set_write_gate({.probe_peer = [&]() -> Task<bool> {
      proof_time = get_now();
      co_return true;
    }});
    Buffer data = Buffer::allocate(kSize);
    std::ranges::fill(data.get_span(), std::byte{1});
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await volume->write(0, std::move(data)));
    EXPECT_GT(proof_time - start_time, 30s);
    EXPECT_LT(get_now() - proof_time, 5s);
    co_return {};
  });
}

/// The parameter is true if the extent becomes unavailable while its trims run or are queued.
class LargeSharedTrimTest : public ScriptedClusterTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint32_t kTrimExtents = 17;
  static constexpr uint32_t kExtentCount = 256;

  LargeSharedTrimTest() : ScriptedClusterTest({.server_count = 12, .rack_count = 12}) {}

  /// Returns the first of kTrimExtents consecutive extents of which none has both `disks`.
  uint32_t find_available_extents(VolumeId volume, std::array<DiskId, 2> disks) const {
    uint32_t first_index = 0;
    for (uint32_t index = 0; index < first_index + kTrimExtents; ++index) {
      EVAC_CHECK(index < kExtentCount);
      const ExtentEntry entry = *map.find_entry({volume, index});
      if (entry.has_member(disks[0]) && entry.has_member(disks[1])) first_index = index + 1;
    }
    return first_index;
  }
};

TEST_P(LargeSharedTrimTest, TrimOfAnUnavailableExtentDelaysNoOtherTrim) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const CreateVolumeRequest request{.name = "volume",
                                      .size_bytes = kExtentCount * kExtentSize,
                                      .is_shared = true,
                                      .stripe_width = 1};
    const VolumeId id = EVAC_CO_TRY(co_await client.get_controllers().call(request)).id;
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    const ReplicaSet members = map.find_entry({id, 0})->current;
    const uint32_t first_index = find_available_extents(id, {members[0], members[1]});
    co_await sleep_for(kStartTime);
    const auto stop_members = [&] {
      for (const DiskId disk : {members[0], members[1]}) {
        if (get_server(disk).is_running()) get_server(disk).stop_process(StopKind::kill);
      }
    };
    // The first trim asks for its proof while it has the permit.
    volume->set_write_gate({.probe_peer = [&]() -> Task<bool> {
      co_await sleep_for(100ms);
      stop_members();
      co_return true;
    }});
    if (!GetParam()) stop_members();
    std::optional<Result<void>> waiting_result;
    TaskScope waiting_trims;
    for (size_t count = 0; count < 8; ++count) {
      waiting_trims.spawn(internal::store_result(
          volume->write_zeroes(0, kTrimExtents * kExtentSize), waiting_result));
    }
    co_await sleep_for(1s);
    EVAC_CO_TRY(co_await run_with_timeout(
        kStartTime, volume->write_zeroes(first_index * kExtentSize, kTrimExtents * kExtentSize)));
    EXPECT_FALSE(waiting_result);
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(FailureTimes, LargeSharedTrimTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(WritesAndTrims, AbandonedSharedWriteTest, testing::Bool());

}  // namespace
}  // namespace evac::simulation::abandoned_shared_write_test
