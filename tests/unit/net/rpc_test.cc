#include "base/checksum.h"
#include "rpc_fixture.h"

namespace evac::rpc_test {
namespace {

using testing::HasSubstr;

class RpcTest : public RpcFixture {
 protected:
  RpcTest() { start_server(tcp); }

  Result<EchoRequest> call(const EchoRequest& request) { return loop.run(client.call(request)); }

  Task<void> call_and_discard(EchoRequest request) { std::ignore = co_await client.call(request); }

  /// Sends a header with a valid checksum, and returns the error that closes the connection.
  std::string send_header(std::array<uint32_t, 8> words, uint32_t checksum_offset = 0) {
    words[7] = compute_crc32c(std::as_bytes(std::span(words).first(7))) + checksum_offset;
    const auto stream = loop.run(tcp.connect(address)).value();
    EXPECT_TRUE(loop.run(write_all(*stream, std::as_bytes(std::span(words)))));
    StreamReader reader(*stream);
    std::string message;
    while (const Result<Frame> frame = loop.run(read_frame(reader))) {
      if (frame->kind == FrameKind::error) message = decode_value<Error>(frame->body)->message;
    }
    return message;
  }

  RpcClient client{tcp, address};
};

TEST_F(RpcTest, MatchesConcurrentResponsesToTheirCalls) {
  expect_echoes(client);
  EXPECT_FALSE(last_peer->identity);
}

TEST_F(RpcTest, RequestErrorsKeepTheConnection) {
  EXPECT_EQ(call({"fail"}).error().code, ErrorCode::no_space);
  EXPECT_THAT(loop.run(client.exchange_frames(9, {})).error().message, HasSubstr("method=9"));
  EXPECT_EQ(loop.run(client.exchange_frames(1, {})).error().code, ErrorCode::invalid_argument);
  EXPECT_TRUE(last_peer->is_connected);
}

TEST_F(RpcTest, OversizedRequestFailsAloneWithAPermanentError) {
  const Result<EchoRequest> response = call({.data = Buffer::allocate(kMaximumPayloadSize + 1)});
  EXPECT_EQ(response.error().code, ErrorCode::invalid_argument);
  EXPECT_FALSE(client.is_down());
}

TEST_F(RpcTest, OversizedResponseFailsAloneWithAPermanentError) {
  server->add_handler<EchoRequest>([](const EchoRequest&) -> Task<Result<EchoRequest>> {
    co_return EchoRequest{.data = Buffer::allocate(kMaximumPayloadSize + 1)};
  });
  EXPECT_EQ(call({}).error().code, ErrorCode::invalid_argument);
  EXPECT_FALSE(client.is_down());
}

TEST_F(RpcTest, ResponseCanExceedTheLimitOfARequest) {
  server->add_handler<EchoRequest>([](const EchoRequest&) -> Task<Result<EchoRequest>> {
    co_return EchoRequest{std::string(kMaximumBodySize + 1, 'x')};
  });
  EXPECT_EQ(call({}).value().text.size(), kMaximumBodySize + 1);
}

TEST_F(RpcTest, KeepalivesSustainACallBeyondTheSilenceLimit) {
  EXPECT_TRUE(call({.delay = 12 * kKeepaliveInterval}));
}

TEST_F(RpcTest, SilentServerFailsTheCallAndIsUsedAgainOnceItAnswers) {
  server.reset();
  auto silent_listener = tcp.listen(address).value();
  EXPECT_THAT(call({}).error().message, HasSubstr("no answer"));
  EXPECT_TRUE(client.is_down());
  silent_listener.reset();
  start_server(tcp);
  EXPECT_TRUE(run_until(loop, [&] { return call({}).has_value(); }));
  EXPECT_FALSE(client.is_down());
}

TEST_F(RpcTest, ConnectsAlthoughEveryHandshakeExceedsTheSilenceLimit) {
  struct SlowNetwork final : Network {
    Task<Result<std::unique_ptr<Stream>>> connect(std::string target) override {
      co_await sleep_for(7 * kKeepaliveInterval);
      co_return co_await inner.connect(std::move(target));
    }
    Result<std::unique_ptr<Listener>> listen(const std::string& target) override {
      return inner.listen(target);
    }

    TcpNetwork inner;
  } network;
  RpcClient slow_client(network, address);
  EXPECT_TRUE(
      run_until(loop, [&] { return loop.run(slow_client.call(EchoRequest{})).has_value(); }));
}

TEST_F(RpcTest, ClosedConnectionFailsPendingCalls) {
  std::optional<Result<EchoRequest>> response;
  TaskScope scope;
  scope.spawn(internal::store_result(client.call(EchoRequest{.delay = 1h}), response));
  ASSERT_TRUE(run_until(loop, [&] { return started_count == 1; }));
  server.reset();
  loop.run(scope.join());
  EXPECT_EQ(response->error().code, ErrorCode::unavailable);
}

TEST_F(RpcTest, HandlerOfACancelledCallCompletesAndItsResponseIsDropped) {
  TaskScope scope;
  scope.spawn(call_and_discard({.text = "cancelled", .delay = 1h}));
  ASSERT_TRUE(run_until(loop, [&] { return started_count == 1; }));
  scope.cancel_all();
  released.notify_all();
  EXPECT_EQ(call({"next"}).value().text, "next");
  EXPECT_EQ(completed_count, 2);
}

TEST_F(RpcTest, ReceivesOnlyAPayloadOfTheSameSizeIntoTheDestination) {
  std::array<std::byte, 4> destination{};
  const auto echo = [&](std::string_view text) {
    return loop
        .run(client.call(EchoRequest{.data = Buffer::copy_from(to_bytes(text))}, destination))
        ->data;
  };
  EXPECT_EQ(echo("same").data(), destination.data());
  EXPECT_EQ(to_text(echo("longer").get_span()), "longer");
  EXPECT_EQ(to_text(destination), "same");
}

TEST_F(RpcTest, CallCancelledWithinItsPayloadLeavesTheDestinationAlone) {
  const EchoRequest request{.data = Buffer::allocate_zeroed(kMaximumPayloadSize)};
  constexpr std::byte kUnwritten{1};
  std::vector<std::byte> destination(kMaximumPayloadSize, kUnwritten);
  std::optional<Result<EchoRequest>> response;
  TaskScope scope;
  scope.spawn(internal::store_result(client.call(request, destination), response));
  while (destination.front() == kUnwritten && !response) loop.run_once(1ms);
  scope.cancel_all();
  ASSERT_EQ(destination.back(), kUnwritten);
  std::ranges::fill(destination, kUnwritten);
  EXPECT_EQ(call({"next"})->text, "next");
  EXPECT_EQ(std::ranges::count(destination, kUnwritten), std::ssize(destination));
}

TEST_F(RpcTest, ServerStopsReadingAtItsRequestLimit) {
  TaskScope scope;
  for (int count = 0; count < 1100; ++count) scope.spawn(call_and_discard({.delay = 1h}));
  ASSERT_TRUE(run_until(loop, [&] { return started_count >= 1024; }));
  run_for(loop, 100ms);
  EXPECT_EQ(started_count, 1024);
  released.notify_all();
  EXPECT_TRUE(run_until(loop, [&] { return started_count == 1100; }));
}

TEST_F(RpcTest, ServerStopsReadingFromAClientThatDoesNotRead) {
  const auto stream = loop.run(tcp.connect(address)).value();
  StreamWriter writer(*stream);
  const EchoRequest request{.data = Buffer::allocate_zeroed(kMiB)};
  for (int id = 1; id <= 400; ++id) {
    write_frame(writer, FrameKind::request, 1, id, encode_message(request));
  }
  std::optional<Error> error;
  TaskScope scope;
  scope.spawn(internal::store_result(writer.run(), error));
  ASSERT_TRUE(run_until(loop, [&] { return started_count >= 64; }));
  run_for(loop, 500ms);
  EXPECT_LT(started_count, 200);
}

TEST_F(RpcTest, MalformedFrameClosesOnlyItsConnectionWithTheReason) {
  constexpr uint32_t kMagic = 0x43415645;
  constexpr uint32_t kRequest = 0x0104;
  EXPECT_THAT(send_header({1, kRequest}), HasSubstr("magic=0x1"));
  EXPECT_THAT(send_header({kMagic, 0x0103}), HasSubstr("version=3, expected 4; upgrade the peer"));
  EXPECT_THAT(send_header({kMagic, 0x0105}), HasSubstr("upgrade this program"));
  EXPECT_THAT(send_header({kMagic, 0x0204}), HasSubstr("kind=2"));
  EXPECT_THAT(send_header({kMagic, kRequest}, 1), HasSubstr("header checksum"));
  EXPECT_THAT(send_header({kMagic, kRequest, 1, 0, UINT32_MAX}), HasSubstr("too large"));
  EXPECT_THAT(send_header({kMagic, kRequest, 1, 0, kMaximumBodySize + 1}), HasSubstr("too large"));
  EXPECT_THAT(send_header({kMagic, kRequest, 1, 0, 0, UINT32_MAX}), HasSubstr("too large"));
  EXPECT_THAT(send_header({kMagic, kRequest, 1, 0, 0, 0, 5}), HasSubstr("body checksum"));
  EXPECT_TRUE(call({}));
}

TEST(AddressTest, ParsesAndFormatsHostAndPort) {
  for (const char* text : {"host:1", "[::1]:65535"}) {
    EXPECT_EQ(format_address(parse_address(text).value()), text);
  }
  for (const char* text : {"", "host", ":1", "host:", "host:0", "host:65536", "host:1x"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

}  // namespace
}  // namespace evac::rpc_test
