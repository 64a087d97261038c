#include <gtest/gtest.h>

#include "net/rpc/rpc_client.h"
#include "support/scripted_stream.h"
#include "support/virtual_runtime.h"

namespace evac::ping_test {
namespace {

/// Servers that answer pings at once, and no call.
class PingTest : public testing::Test, public Network {
 protected:
  PingTest() { pool.get_peers().enable_pings(); }

  Task<Result<std::unique_ptr<Stream>>> connect(std::string /*address*/) override {
    auto stream = std::make_unique<ScriptedStream>(greeting);
    streams.push_back(stream.get());
    co_return stream;
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return make_error(ErrorCode::invalid_argument, "the test cannot listen on address={}", address);
  }

  std::string encode_frame(FrameKind kind, uint16_t method, uint64_t call_id, Encoder body) {
    ScriptedStream stream;
    FrameQueue queue(stream);
    const auto write_frames = [&]() -> Task<void> { std::ignore = co_await queue.run(); };
    TaskScope writer;
    writer.spawn(write_frames());
    queue.add_frame({kind, method, call_id, std::move(body)});
    runtime.run_for(1ms);
    return stream.output;
  }

  static Task<void> call_server(RpcClient& client) {
    std::ignore = co_await client.exchange_frames(1, {});
    ADD_FAILURE() << "the call to address=" << client.get_address() << " has ended";
  }

  /// Returns the pings of one second in which `server_count` servers have a call.
  size_t count_pings(size_t server_count) {
    while (streams.size() < server_count) {
      calls.spawn(call_server(pool.get_client(fmt::format("server-{}:1", streams.size()))));
      runtime.run_for(10us);
      streams.back()->output.clear();
    }
    size_t ping_count = 0;
    for (const TimePoint end = get_now() + 1s; get_now() < end; runtime.run_for(1ms)) {
      for (ScriptedStream* stream : streams) {
        if (std::exchange(stream->output, {}).empty()) continue;
        ++ping_count;
        stream->append_input(ping_response);
      }
    }
    return ping_count;
  }

  VirtualRuntime runtime;
  std::string greeting = encode_frame(FrameKind::keepalive, 0, 0, encode_message(Greeting{}));
  std::string ping_response = encode_frame(FrameKind::response, kPingMethod, UINT64_MAX - 1, {});
  std::vector<ScriptedStream*> streams;
  RpcClientPool pool{*this};
  TaskScope calls;
};

TEST_F(PingTest, RateStopsGrowingWithTheConnectionsThatHaveCalls) {
  EXPECT_GE(count_pings(20), 20 * 39);
  EXPECT_LE(count_pings(128), 20 * 45);
  for (size_t index = 0; index < streams.size(); ++index) {
    EXPECT_FALSE(pool.get_client(fmt::format("server-{}:1", index)).is_late());
  }
}

TEST_F(PingTest, RateFallsWhileLongDelaysAreToleratedOfEveryPeer) {
  PeerMonitor& peers = pool.get_peers();
  peers.get_peer("first:1").record_round_trip(200ms);
  EXPECT_GE(count_pings(10), 10 * 39);
  peers.get_peer("second:1").record_round_trip(200ms);
  EXPECT_NEAR(count_pings(10), 10 * 10, 10);
  for (int second = 0; second < 60; ++second) count_pings(10);
  EXPECT_GE(count_pings(10), 10 * 39);
}

TEST_F(PingTest, ConnectionsShareTheWakeUpsOfTheirTimers) {
  for (int index = 0; index < 20; ++index) {
    calls.spawn(call_server(pool.get_client(fmt::format("server-{}:1", index))));
    runtime.run_for(1100us);
    streams.back()->output.clear();
  }
  size_t step_count = 0;
  for (const TimePoint end = get_now() + 2 * kPingInterval; get_now() < end;) {
    runtime.run_for(100us);
    bool has_ping = false;
    for (ScriptedStream* stream : streams) has_ping |= !std::exchange(stream->output, {}).empty();
    step_count += has_ping ? 1 : 0;
  }
  EXPECT_GE(step_count, 4);
  EXPECT_LE(step_count, 6);
}

}  // namespace
}  // namespace evac::ping_test
