#pragma once

#include <gmock/gmock.h>

#include "net/rpc/rpc_client.h"
#include "net/rpc/rpc_server.h"
#include "unit/net/test_support.h"

namespace evac {

enum class TestMethod : uint16_t { echo = 1 };

struct EchoRequest {
  static constexpr TestMethod kMethod = TestMethod::echo;
  using Response = EchoRequest;

  std::string text;
  Buffer data;
  Duration delay{};
};

/// An echo server on loopback.
class RpcFixture : public testing::Test {
 protected:
  void start_server(Network& network) {
    server.emplace();
    server->add_handler<EchoRequest>(
        [this](const EchoRequest& request, const RpcServer::Peer& peer) {
          return handle_echo(request, peer);
        });
    server->start(network.listen(address).value());
  }

  Task<Result<EchoRequest>> handle_echo(const EchoRequest& request, const RpcServer::Peer& peer) {
    last_peer = peer;
    ++started_count;
    co_await released.wait_for(request.delay);
    ++completed_count;
    if (request.text == "fail") co_return make_error(ErrorCode::no_space, "disk is full");
    co_return request;
  }

  /// Sends concurrent requests with random data of many sizes, and compares the responses.
  void expect_echoes(RpcClient& client) {
    const auto check_echo = [&](size_t index) -> Task<Result<void>> {
      const size_t size = get_random().draw_below(size_t{1} << (index % 22));
      const EchoRequest request{std::to_string(index), Buffer::allocate(size), 1ms * (index % 3)};
      for (std::byte& byte : request.data.get_span()) byte = static_cast<std::byte>(get_random()());
      const EchoRequest response = EVAC_CO_TRY(co_await client.call(request));
      EXPECT_EQ(response.text, request.text);
      EXPECT_TRUE(to_text(response.data.get_span()) == to_text(request.data.get_span()));
      co_return {};
    };
    const Result<void> status = loop.run(run_concurrently(200, 32, check_echo));
    EXPECT_TRUE(status) << status.error().message;
  }

  EventLoop loop;
  TcpNetwork tcp;
  std::string address = find_free_address();
  RpcServer::Peer last_peer;
  size_t started_count = 0;
  size_t completed_count = 0;
  /// Ends the delay of all running handlers.
  Signal released;
  std::optional<RpcServer> server;
};

}  // namespace evac
