// A flood of requests for replacements must not queue in front of the heartbeats.

#include <gmock/gmock.h>

#include "controller/services/lookup_service.h"
#include "protocol/client_messages.h"
#include "protocol/controller_client.h"
#include "protocol/shard_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::replacement_window_test {
namespace {

using ReplacementWindowTest = ScriptedTest;
using Response = ReplaceReplicaRequest::Response;

constexpr const char* kAddress = "client:1";

ReplaceReplicaRequest make_request(uint32_t index) { return {.extent = {VolumeId{1}, index}}; }

TEST_F(ReplacementWindowTest, AbandonedRequestsCountUntilTheyAreAnswered) {
  run_script([](Network& network) -> Task<Result<void>> {
    size_t request_count = 0;
    const TimePoint answer_time = get_now() + 10s;
    RpcServer server;
    server.add_handler<ReplaceReplicaRequest>(
        [&](const ReplaceReplicaRequest& /*request*/) -> Task<Result<Response>> {
          ++request_count;
          if (get_now() < answer_time) co_await sleep_until(answer_time);
          co_return Response{};
        });
    server.start(EVAC_CO_TRY(network.listen(kAddress)));
    RpcClientPool connections(network);
    ControllerClient controllers(connections, {kAddress}, kShardReplacementWindow);
    for (uint32_t index = 0; index < 50; ++index) {
      EXPECT_FALSE(co_await controllers.call(make_request(index), 100ms));
    }
    EXPECT_EQ(request_count, kShardReplacementWindow);

    EVAC_CO_TRY(co_await controllers.call(make_request(0), 10s));
    EXPECT_EQ(request_count, kShardReplacementWindow + 1);
    co_return {};
  });
}

TEST_F(ReplacementWindowTest, LaterRequestsDoNotOvertakeARefusedOne) {
  run_script([](Network& network) -> Task<Result<void>> {
    const TimePoint overload_end = get_now() + 3s;
    std::vector<uint32_t> accepted_indices;
    RpcServer server;
    server.add_handler<ReplaceReplicaRequest>(
        [&](const ReplaceReplicaRequest& request) -> Task<Result<Response>> {
          if (get_now() < overload_end) co_return make_error(ErrorCode::overloaded, "overloaded");
          accepted_indices.push_back(request.extent.index);
          co_return Response{};
        });
    server.start(EVAC_CO_TRY(network.listen(kAddress)));
    RpcClientPool connections(network);
    ControllerClient controllers(connections, {kAddress}, 1);
    const auto send_request = [&](uint32_t index) -> Task<void> {
      EXPECT_TRUE(co_await controllers.call(make_request(index), 1s));
    };
    TaskScope tasks;
    tasks.spawn(send_request(0));
    co_await sleep_until(overload_end);
    co_await send_request(1);
    EXPECT_THAT(accepted_indices, testing::ElementsAre(0, 1));
    co_return {};
  });
}

TEST_F(ReplacementWindowTest, HeartbeatOvertakesTheRequestsOfClients) {
  run_script([](Network& network) -> Task<Result<void>> {
    constexpr size_t kClientCount = 100;
    size_t request_count = 0;
    size_t count_at_heartbeat = 0;
    MapView view;
    RpcServer server;
    const LookupService lookups(view, server);
    server.add_handler<ReplaceReplicaRequest>(
        [&](const ReplaceReplicaRequest& /*request*/) -> Task<Result<Response>> {
          ++request_count;
          co_return Response{};
        });
    server.add_handler<HeartbeatRequest>(
        [&](const HeartbeatRequest& /*request*/) -> Task<Result<HeartbeatRequest::Response>> {
          count_at_heartbeat = request_count;
          co_return HeartbeatRequest::Response{};
        });
    server.start(EVAC_CO_TRY(network.listen(kAddress)));
    std::deque<RpcClient> clients;
    while (clients.size() < kClientCount) {
      EVAC_CO_TRY(co_await clients.emplace_back(network, kAddress).call(make_request(0)));
    }
    RpcClient shard(network, kAddress);
    EVAC_CO_TRY(co_await shard.call(HeartbeatRequest{}));

    request_count = 0;
    const auto send_request = [](RpcClient& client) -> Task<void> {
      EXPECT_TRUE(co_await client.call(make_request(0)));
    };
    TaskScope tasks;
    for (RpcClient& client : clients) {
      for (size_t count = 0; count < kClientReplacementWindow; ++count) {
        tasks.spawn(send_request(client));
      }
    }
    for (size_t count = 0; count < kClientReplacementWindow; ++count) {
      tasks.spawn(send_request(shard));
    }
    EVAC_CO_TRY(co_await shard.call(HeartbeatRequest{}));
    EXPECT_LT(count_at_heartbeat, kClientCount * kClientReplacementWindow / 2);
    co_await sleep_for(1s);
    EXPECT_EQ(request_count, (kClientCount + 1) * kClientReplacementWindow);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::replacement_window_test
