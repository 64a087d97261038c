// The status of a controller that is cut off from healthy storage servers.

#include "protocol/heartbeat_timing.h"
#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation::isolated_status_test {
namespace {

class IsolatedStatusTest : public ScriptedExtentTest {
 protected:
  /// Returns the lowest `min_copies` that the present leader reports within `duration`.
  Task<uint32_t> sample_min_copies(VolumeClient& client, Duration duration) {
    const std::string leader = map.get_leader()->name;
    RpcClient& connection = client.get_connections().get_client(*std::ranges::find_if(
        cluster.get_controller_addresses(),
        [&](const std::string& address) { return address.starts_with(leader); }));
    uint32_t min_copies = kReplicaCount;
    for (const TimePoint end = get_now() + duration; get_now() < end;) {
      const auto status = co_await connection.call(GetStatusRequest{});
      if (status) min_copies = std::min(min_copies, status->min_copies);
      co_await sleep_for(10ms);
    }
    co_return min_copies;
  }
};

TEST_F(IsolatedStatusTest, IsolatedLeaderReportsNoMissingCopies) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    for (const Machine& server : cluster.get_servers())
      fabric.block_link(server.get_host(), map.get_leader()->name);
    EXPECT_GE(co_await sample_min_copies(client, kStartTime), kMajority);
    EXPECT_EQ(EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{})).min_copies,
              3);
    co_return {};
  });
}

TEST_F(IsolatedStatusTest, LateHeartbeatBesideAnOfflineServerIsNoSecondFault) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_await sleep_for(kHeartbeatTimeout);
    Machine& late_server = get_server(entry.current[1]);
    late_server.pause_process();
    EXPECT_EQ(co_await sample_min_copies(client, 2 * kResponsiveTimeout), 2);
    // The leader now records that server as offline.
    EXPECT_EQ(co_await sample_min_copies(client, kHeartbeatTimeout), 1);
    co_return {};
  });
}

TEST_F(IsolatedStatusTest, AnswersWhileHeartbeatsAreAlwaysLate) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    // A running server sends one heartbeat between its pauses.
    const auto pause_server = [](Machine& server, Duration delay) -> Task<void> {
      for (co_await sleep_for(delay);; co_await sleep_for(50ms)) {
        server.pause_process();
        co_await sleep_for(950ms);
        server.resume_process();
      }
    };
    get_server(entry.current[0]).stop_process(StopKind::kill);
    get_server(entry.current[1]).stop_process(StopKind::kill);
    TaskScope pauses;
    Duration delay{};
    for (const auto& [id, disk] : map.get_disks()) {
      if (id != entry.current[0] && id != entry.current[1])
        pauses.spawn(pause_server(get_server(id), delay += 250ms));
    }
    co_await sleep_for(3 * kHeartbeatTimeout);
    std::set<CheckSeverity> severities;
    for (const TimePoint end = get_now() + 3s; get_now() < end; co_await sleep_for(50ms)) {
      const auto status = EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
      EXPECT_EQ(status.min_copies, 1);
      for (const HealthCheck& check : status.checks) {
        if (check.code == "late_heartbeats") severities.insert(check.severity);
      }
    }
    // It is `degraded` while the late servers include that of the last copy.
    EXPECT_EQ(severities, (std::set{CheckSeverity::info, CheckSeverity::degraded}));
    co_return {};
  });
}

TEST_F(IsolatedStatusTest, LeaderWithPacketLossReportsNoMissingCopies) {
  // Each of the 100 trials takes at least 10 s.
  script_timeout = 30min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "volume", 32 * kExtentSize));
    co_await sleep_for(kStartTime);
    uint32_t min_copies = kReplicaCount;
    for (int trial = 0; trial < 100 && min_copies >= kMajority; ++trial) {
      const std::string leader = map.get_leader()->name;
      fabric.set_loss_rate(leader, 0.15);
      min_copies = co_await sample_min_copies(client, 5s);
      fabric.set_loss_rate(leader, 0);
      co_await sleep_for(kStartTime);
    }
    EXPECT_KNOWN_FAILURE(EXPECT_GE(min_copies, kMajority));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::isolated_status_test
