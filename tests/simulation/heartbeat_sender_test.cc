// A stream of commits must not make the shards send more heartbeats than a controller answers.

#include "server/heartbeat_sender.h"

#include "net/rpc/rpc_server.h"
#include "protocol/client_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::heartbeat_sender_test {
namespace {

using HeartbeatSenderTest = ScriptedTest;

TEST_F(HeartbeatSenderTest, BusyControllerHasTwoHeartbeatsAtATime) {
  run_script([](Network& network) -> Task<Result<void>> {
    size_t open_count = 0;
    size_t maximum_open_count = 0;
    Semaphore thread(1);
    RpcServer server;
    server.add_handler<HeartbeatRequest>(
        [&](const HeartbeatRequest& /*request*/) -> Task<Result<HeartbeatRequest::Response>> {
          maximum_open_count = std::max(maximum_open_count, ++open_count);
          const Semaphore::Permit permit = co_await thread.acquire();
          co_await sleep_for(100ms);
          --open_count;
          co_return HeartbeatRequest::Response{};
        });
    server.start(EVAC_CO_TRY(network.listen("client:1")));
    RpcClient controller(network, "client:1");
    ShardView view;
    HeartbeatSender sender(controller, view);
    const auto change_report = [&]() -> Task<void> {
      while (true) {
        co_await sleep_for(10ms);
        view.get_report_signal().notify_all();
      }
    };
    TaskScope changes;
    changes.spawn(change_report());
    for (const TimePoint end_time = get_now() + 5s; get_now() < end_time;) {
      std::ignore = co_await sender.send_heartbeat({});
    }
    EXPECT_EQ(maximum_open_count, 2);
    co_return {};
  });
}

using SupersededHeartbeatTest = ScriptedClusterTest;

TEST_F(SupersededHeartbeatTest, IsAnsweredAtOnce) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(client, "volume"));
    co_await sleep_for(5s);
    RpcClient& controller =
        client.get_connections().get_client(cluster.get_controller_addresses()[0]);
    const Uuid cluster_id = EVAC_CO_TRY(co_await controller.call(ListVolumesRequest{})).cluster.id;
    HeartbeatRequest request{.cluster_id = cluster_id, .shard_instance = get_random().draw_uuid()};
    request.revision = EVAC_CO_TRY(co_await controller.call(request)).revision;
    std::optional<Result<HeartbeatRequest::Response>> first_response;
    const auto send_heartbeat = [&]() -> Task<void> {
      Result<HeartbeatRequest::Response> response = co_await controller.call(request);
      if (!first_response) first_response = std::move(response);
    };
    TaskScope calls;
    calls.spawn(send_heartbeat());
    co_await sleep_for(20ms);
    EXPECT_FALSE(first_response);
    calls.spawn(send_heartbeat());
    co_await sleep_for(20ms);
    EXPECT_TRUE(first_response && !*first_response &&
                first_response->error().message == "the heartbeat was superseded");
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::heartbeat_sender_test
