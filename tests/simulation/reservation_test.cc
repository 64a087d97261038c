#include "protocol/space_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::reservation_test {
namespace {

/// Three disks, each with 56 MiB for clients.
class ReservationTest : public ScriptedClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kVolumeSize = 24 * kMiB;
  static constexpr size_t kVolumeCount = 4;

  ReservationTest()
      : ScriptedClusterTest({.server_count = 3, .rack_count = 3, .extent_blocks = 64}, GetParam()) {
  }

  /// Sends `request` to all controllers at about the same time, as a slow answer makes a client do.
  /// Returns whether it has succeeded, on which they must agree.
  template <typename Request>
  Task<Result<bool>> call_each_controller(Request request) {
    const std::vector<std::string> addresses = cluster.get_controller_addresses();
    size_t success_count = 0;
    EVAC_CO_TRY(co_await run_concurrently(
        addresses.size(), addresses.size(), [&](size_t index) -> Task<Result<void>> {
          RpcClientPool connections(*client_network);
          ControllerClient controller(connections, {addresses[index]});
          co_await sleep_for(simulator.draw_duration(1us, 20ms));
          const Result<VolumeRecord> volume = co_await controller.call(request, 1min);
          if (!volume && volume.error().code == ErrorCode::no_space) co_return {};
          EXPECT_EQ(EVAC_CO_TRY(volume).reserved_bytes, kVolumeSize);
          ++success_count;
          co_return {};
        }));
    EXPECT_EQ(success_count % addresses.size(), 0);
    co_return success_count > 0;
  }
};

TEST_P(ReservationTest, ConcurrentRequestsPromiseFreeSpaceOnce) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    size_t reserved_count = 0;
    EVAC_CO_TRY(co_await run_concurrently(
        kVolumeCount, kVolumeCount, [&](size_t index) -> Task<Result<void>> {
          const std::string name = fmt::format("volume-{}", index);
          bool is_reserved = false;
          if (index % 2 == 0) {
            is_reserved = EVAC_CO_TRY(co_await call_each_controller(
                CreateVolumeRequest{.name = name,
                                    .size_bytes = kVolumeSize,
                                    .creation_id = get_random().draw_uuid(),
                                    .is_reserved = true}));
          } else {
            const VolumeId id = EVAC_CO_TRY(co_await create_volume(client, name, kVolumeSize)).id;
            is_reserved =
                EVAC_CO_TRY(co_await call_each_controller(ReserveVolumeRequest{id, true}));
          }
          reserved_count += is_reserved ? 1 : 0;
          co_return {};
        }));
    EXPECT_EQ(reserved_count, 2);
    uint64_t reserved_bytes = 0;
    for (const auto& [id, volume] : map.get_volumes()) reserved_bytes += volume.reserved_bytes;
    EXPECT_EQ(reserved_bytes, 2 * kVolumeSize);
    co_return {};
  });
}

TEST_P(ReservationTest, ConcurrentReservationsOfExistingVolumesPromiseFreeSpaceOnce) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    std::vector<VolumeId> ids;
    for (size_t index = 0; index < kVolumeCount; ++index) {
      const std::string name = fmt::format("volume-{}", index);
      ids.push_back(EVAC_CO_TRY(co_await create_volume(client, name, kVolumeSize)).id);
    }
    size_t reserved_count = 0;
    const auto reserve_volume = [&](size_t index) -> Task<Result<void>> {
      const ReserveVolumeRequest request{ids[index], true};
      if (EVAC_CO_TRY(co_await call_each_controller(request))) ++reserved_count;
      co_return {};
    };
    EVAC_CO_TRY(co_await run_concurrently(kVolumeCount, kVolumeCount, reserve_volume));
    EXPECT_EQ(reserved_count, 2);
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReservationTest, testing::Range<uint64_t>(0, 30));

}  // namespace
}  // namespace evac::simulation::reservation_test
