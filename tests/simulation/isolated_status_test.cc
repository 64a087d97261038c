// The status of a controller that is cut off from healthy storage servers.

#include "simulation/scripted_extent.h"

namespace evac::simulation {
namespace {

using IsolatedStatusTest = ScriptedExtentTest;

TEST_F(IsolatedStatusTest, IsolatedLeaderReportsNoMissingCopies) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const std::string leader = map.get_leader()->name;
    RpcClient& connection = client.get_connections().get_client(*std::ranges::find_if(
        cluster.get_controller_addresses(),
        [&](const std::string& address) { return address.starts_with(leader); }));
    for (const Machine& server : cluster.get_servers())
      fabric.block_link(server.get_host(), leader);
    for (const TimePoint end = get_now() + kStartTime; get_now() < end;) {
      const auto status = co_await connection.call(GetStatusRequest{});
      if (status && status->min_copies < kMajority) {
        co_return make_error(ErrorCode::corrupt, "min_copies={}", status->min_copies);
      }
      co_await sleep_for(10ms);
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{})).min_copies,
              3);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
