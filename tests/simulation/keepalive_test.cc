// Keepalives during requests that a server holds. All times are virtual.

#include "net/rpc/rpc_server.h"
#include "protocol/shard_messages.h"
#include "protocol/storage_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::keepalive_test {
namespace {

using KeepaliveTest = ScriptedClusterTest;

TEST_F(KeepaliveTest, ControllerSendsNoneWhileItHoldsHeartbeat) {
  run_client([&](VolumeClient&) -> Task<Result<void>> {
    const std::unique_ptr<Stream> stream =
        EVAC_CO_TRY(co_await client_network->connect(cluster.get_controller_addresses()[0]));
    StreamReader reader(*stream);
    FrameQueue writer(*stream);
    const auto send_output = [&]() -> Task<void> { co_await writer.run(); };
    TaskScope sender;
    sender.spawn(send_output());
    EXPECT_EQ(EVAC_CO_TRY(co_await read_frame(reader)).kind, FrameKind::keepalive);
    const TimePoint start_time = get_now();
    for (uint64_t call_id = 1; call_id <= 5; ++call_id) {
      writer.add_frame({FrameKind::request, std::to_underlying(Method::heartbeat), call_id,
                        encode_message(HeartbeatRequest{.cluster_id = map.get_cluster()->id,
                                                        .revision = map.get_revision()})});
      EXPECT_EQ(EVAC_CO_TRY(co_await read_frame(reader)).kind, FrameKind::response);
    }
    EXPECT_GE(get_now() - start_time, 5 * kHeartbeatInterval);
    co_return {};
  });
}

TEST_F(KeepaliveTest, SustainHeldRequestBeyondItsHoldTime) {
  run_script([](Network& network) -> Task<Result<void>> {
    RpcServer server;
    server.set_held_request<ProbeShardRequest>(kHeartbeatInterval);
    server.set_default_handler([](Frame&, const RpcServer::Peer&) -> Task<Result<Encoder>> {
      co_await sleep_for(3s);
      co_return encode_message(ProbeShardRequest::Response{});
    });
    server.start(EVAC_CO_TRY(network.listen("client:1")));
    RpcClient client(network, "client:1");
    EVAC_CO_TRY(co_await client.call(ProbeShardRequest{}));
    co_return {};
  });
}

TEST_F(KeepaliveTest, ExtendedSilenceLimitIsOneIntervalLonger) {
  run_script([](Network& network) -> Task<Result<void>> {
    const std::unique_ptr<Listener> silent_listener = EVAC_CO_TRY(network.listen("client:1"));
    RpcClient client(network, "client:1");
    client.extend_silence_limit();
    const auto response = co_await client.call(ProbeShardRequest{});
    EXPECT_EQ(response.error().message, "address=client:1: no answer for 600 ms");
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::keepalive_test
