#include <sys/socket.h>

#include <cstdlib>
#include <fstream>
#include <thread>

#include "net/byte_ring.h"
#include "net/same_host_network.h"
#include "net/shared_memory_stream.h"
#include "rpc_fixture.h"

namespace evac {
namespace {

using testing::HasSubstr;

std::array<FileDescriptor, 2> create_socket_pair() {
  std::array<int, 2> sockets{};
  EVAC_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

bool is_tcp(const Stream& stream) { return dynamic_cast<const TcpStream*>(&stream) != nullptr; }

/// Sends and receives `total_size` bytes at once, in pieces of random sizes, and checks them.
void exchange_pattern(EventLoop& loop, Stream& stream, StreamReader& reader, size_t total_size) {
  const auto transfer_pattern = [&](bool is_sender) -> Task<Result<void>> {
    for (size_t position = 0; position < total_size;) {
      const size_t size = 1 + get_random().draw_below(size_t{1} << get_random().draw_below(21));
      std::vector<std::byte> expected(std::min(size, total_size - position));
      for (std::byte& byte : expected) byte = static_cast<std::byte>(position++ % 251);
      std::vector<std::byte> received(expected.size());
      EVAC_CO_TRY(co_await (is_sender ? write_all(stream, expected) : reader.read_exact(received)));
      if (!is_sender && received != expected) {
        co_return make_error(ErrorCode::corrupt, "wrong bytes before position={}", position);
      }
    }
    co_return {};
  };
  const auto transfer = [&](size_t index) { return transfer_pattern(index == 0); };
  const Result<void> result = loop.run(run_with_timeout(2min, run_concurrently(2, 2, transfer)));
  EXPECT_TRUE(result) << result.error().message;
}

/// Runs `function(loop, stream, is_server)` at both ends of a stream, on two threads.
template <typename Function>
void run_both_ends(Function function) {
  auto sockets = create_socket_pair();
  const std::jthread server([&] {
    EventLoop loop;
    function(loop, *offer_shared_memory_stream(std::move(sockets[0])).value(), true);
  });
  EventLoop loop;
  function(loop, *loop.run(receive_shared_memory_stream(std::move(sockets[1]))).value(), false);
}

TEST(SharedMemoryStreamTest, CarriesBothDirectionsAtOnceThroughFullRings) {
  run_both_ends([](EventLoop& loop, Stream& stream, bool) {
    StreamReader reader(stream);
    exchange_pattern(loop, stream, reader, 32 * ByteRing::kCapacity);
  });
}

TEST(SharedMemoryStreamTest, LosesNoWakeupInManyRoundTrips) {
  run_both_ends([](EventLoop& loop, Stream& stream, bool) {
    StreamReader reader(stream);
    for (int round = 0; round < 5000 && !testing::Test::HasFailure(); ++round) {
      exchange_pattern(loop, stream, reader, 1);
    }
  });
}

TEST(SharedMemoryStreamTest, DeliversTheRemainingBytesOfAClosedPeerAndThenFails) {
  EventLoop loop;
  auto sockets = create_socket_pair();
  auto server = offer_shared_memory_stream(std::move(sockets[0])).value();
  const auto client = loop.run(receive_shared_memory_stream(std::move(sockets[1]))).value();
  ASSERT_TRUE(loop.run(write_all(*server, to_bytes("last"))));
  server.reset();
  const Buffer large = Buffer::allocate_zeroed(2 * ByteRing::kCapacity);
  EXPECT_EQ(loop.run(write_all(*client, large.get_span())).error().code, ErrorCode::unavailable);
  StreamReader reader(*client);
  std::array<std::byte, 4> bytes{};
  ASSERT_TRUE(loop.run(reader.read_exact(bytes)));
  EXPECT_EQ(to_text(bytes), "last");
  EXPECT_EQ(loop.run(reader.read_exact(bytes)).error().code, ErrorCode::unavailable);
}

TEST(SharedMemoryStreamTest, ReleasesTheMemoryOfAnIdleRingAndStaysUsable) {
  const auto read_shared_kib = [] {
    std::ifstream status("/proc/self/smaps_rollup");
    std::string word;
    while (status >> word && word != "Pss_Shmem:") continue;
    size_t size = 0;
    status >> size;
    return size;
  };
  EventLoop loop;
  auto sockets = create_socket_pair();
  const auto server = offer_shared_memory_stream(std::move(sockets[0])).value();
  const auto client = loop.run(receive_shared_memory_stream(std::move(sockets[1]))).value();
  StreamReader reader(*client);
  const std::string sent(ByteRing::kCapacity, 'x');
  const auto transfer_bytes = [&] {
    std::string received(sent.size(), 0);
    return loop.run(write_all(*server, to_bytes(sent))) &&
           loop.run(reader.read_exact(std::as_writable_bytes(std::span(received)))) &&
           received == sent;
  };
  ASSERT_TRUE(transfer_bytes());
  ASSERT_GT(read_shared_kib(), 256U);
  EXPECT_TRUE(run_until(loop, [&] { return read_shared_kib() < 64; }));
  EXPECT_TRUE(transfer_bytes());
}

TEST(SharedMemoryStreamTest, RefusesAPeerThatSendsNoMemory) {
  EventLoop loop;
  auto sockets = create_socket_pair();
  ASSERT_EQ(::send(sockets[0].get(), "x", 1, 0), 1);
  EXPECT_THAT(loop.run(receive_shared_memory_stream(std::move(sockets[1]))).error().message,
              HasSubstr("no memory"));
}

TEST(ByteRingTest, CopiesAtMostItsCapacityWhateverThePositionsAre) {
  const auto ring = std::make_unique<ByteRing>();
  const Buffer bytes = Buffer::allocate_zeroed(2 * ByteRing::kCapacity);
  const iovec buffer{bytes.data(), bytes.size()};
  Random random(1);
  for (int round = 0; round < 20; ++round) {
    for (std::byte& byte : std::as_writable_bytes(std::span(ring.get(), 1)).first(128)) {
      byte = static_cast<std::byte>(random());
    }
    EXPECT_LE(ring->read_bytes({&buffer, 1}), ByteRing::kCapacity);
    EXPECT_LE(ring->write_bytes({&buffer, 1}), ByteRing::kCapacity);
  }
}

class SameHostNetworkTest : public RpcFixture {
 protected:
  static SameHostNetwork make_network(Network& inner, const char* setting) {
    ::setenv("EVAC_SHARED_MEMORY", setting, 1);
    const ScopeExit restore([] { ::unsetenv("EVAC_SHARED_MEMORY"); });
    return SameHostNetwork(inner);
  }

  SameHostNetwork enabled = make_network(tcp, "1");
  SameHostNetwork disabled = make_network(tcp, "0");
};

TEST_F(SameHostNetworkTest, OneListenerServesBothTransports) {
  start_server(enabled);
  EXPECT_FALSE(is_tcp(*loop.run(enabled.connect(address)).value()));
  EXPECT_TRUE(is_tcp(*loop.run(disabled.connect(address)).value()));
  for (Network* network : {&enabled, &disabled}) {
    RpcClient client(*network, address);
    expect_echoes(client);
  }
}

TEST_F(SameHostNetworkTest, FallsBackToTcpIfTheServerOffersNoSharedMemory) {
  start_server(disabled);
  EXPECT_TRUE(is_tcp(*loop.run(enabled.connect(address)).value()));
}

TEST_F(SameHostNetworkTest, ClientReconnectsToARestartedServer) {
  start_server(enabled);
  RpcClient client(enabled, address);
  ASSERT_TRUE(loop.run(client.call(EchoRequest{})));
  server.reset();
  EXPECT_EQ(loop.run(client.call(EchoRequest{})).error().code, ErrorCode::unavailable);
  start_server(enabled);
  EXPECT_TRUE(run_until(loop, [&] { return loop.run(client.call(EchoRequest{})).has_value(); }));
}

TEST_F(SameHostNetworkTest, DoesNotUseTheListenerOfAnotherUser) {
  constexpr uid_t kOtherUser = 12345;
  if (::seteuid(kOtherUser) != 0) GTEST_SKIP() << "changing the user needs root";
  start_server(enabled);
  ASSERT_EQ(::seteuid(0), 0);
  EXPECT_TRUE(is_tcp(*loop.run(enabled.connect(address)).value()));
}

TEST_F(SameHostNetworkTest, OffersNoMemoryToAnotherUser) {
  constexpr uid_t kOtherUser = 12345;
  if (::seteuid(kOtherUser) != 0) GTEST_SKIP() << "changing the user needs root";
  start_server(enabled);
  // The client connects as the listener's user, but the server accepts as root.
  std::optional<Result<std::unique_ptr<Stream>>> stream;
  TaskScope scope;
  scope.spawn(internal::store_result(enabled.connect(address), stream));
  loop.run_once(0s);
  ASSERT_EQ(::seteuid(0), 0);
  loop.run(scope.join());
  EXPECT_TRUE(is_tcp(*stream->value()));
}

}  // namespace
}  // namespace evac
