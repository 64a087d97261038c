#include "net/rpc/client_memory.h"

#include <list>

#include "rpc_fixture.h"

namespace evac::client_memory_test {
namespace {

constexpr size_t kLimit = 8 * kMiB;

/// Accepts output only while `is_writable` is set.
struct GatedStream final : Stream {
  Task<Result<size_t>> read_some(std::span<const iovec> /*buffers*/) override {
    co_return make_error(ErrorCode::unavailable, "the stream has no input");
  }
  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
    while (!is_writable) co_await sleep_for(1ms);
    co_return buffers.front().iov_len;
  }

  bool is_writable = false;
};

struct TestConnection {
  explicit TestConnection(ClientMemory& memory) : account(memory, output) {
    tasks.spawn(send_output());
  }

  Task<void> send_output() { co_await output.run(); }
  void add_responses(size_t count, size_t payload_size) {
    for (size_t index = 0; index < count; ++index) {
      const EchoRequest response{.data = Buffer::allocate(payload_size)};
      account.add_frame({FrameKind::response, 1, index, encode_message(response)});
    }
  }
  bool is_evicted() const { return !account.is_linked(); }

  GatedStream stream;
  FrameQueue output{stream};
  ClientMemory::Account account;
  TaskScope tasks;
};

class ClientMemoryTest : public testing::Test {
 protected:
  EventLoop loop;
  ClientMemory memory{[] { return kLimit; }};
};

TEST_F(ClientMemoryTest, EvictsTheConnectionWithTheMostUnsentResponses) {
  TestConnection small(memory), stalled(memory), active(memory);
  small.add_responses(1, kMiB);
  stalled.add_responses(5, kMiB);
  active.add_responses(1, kMiB);
  EXPECT_FALSE(stalled.is_evicted());
  active.add_responses(1, kMiB);
  EXPECT_TRUE(stalled.is_evicted());
  EXPECT_FALSE(small.is_evicted() || active.is_evicted());
}

TEST_F(ClientMemoryTest, SentResponsesDoNotCount) {
  std::list<TestConnection> connections;
  for (size_t index = 0; index < 8; ++index) {
    TestConnection& connection = connections.emplace_back(memory);
    connection.stream.is_writable = true;
    connection.add_responses(4, kMiB);
    loop.run(connection.output.wait_until_at_most(0));
  }
  EXPECT_TRUE(std::ranges::none_of(connections, &TestConnection::is_evicted));
}

TEST_F(ClientMemoryTest, SliceCountsAsItsBlock) {
  TestConnection connection(memory);
  connection.add_responses(kLimit / kBlockSize, 1);
  EXPECT_TRUE(connection.is_evicted());
}

TEST_F(ClientMemoryTest, TooManyIdleConnectionsEvictTheNewest) {
  std::list<TestConnection> connections;
  while (connections.size() < kLimit / ClientMemory::kConnectionBytes) {
    EXPECT_FALSE(connections.emplace_back(memory).is_evicted());
  }
  EXPECT_TRUE(connections.emplace_back(memory).is_evicted());
  EXPECT_FALSE(connections.front().is_evicted());
}

/// Every connection has the same certificate name, and that has kLimit.
class MemoryLimitTest : public RpcFixture {
 protected:
  struct NamedStream final : Stream {
    explicit NamedStream(std::unique_ptr<Stream> stream) : inner(std::move(stream)) {}
    Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
      return inner->read_some(buffers);
    }
    Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
      return inner->write_some(buffers);
    }
    std::optional<PeerIdentity> get_peer_identity() const override {
      return PeerIdentity{"client", "alice"};
    }

    std::unique_ptr<Stream> inner;
  };
  struct NamedListener final : Listener {
    Task<std::unique_ptr<Stream>> accept() override {
      co_return std::make_unique<NamedStream>(co_await inner->accept());
    }

    std::unique_ptr<Listener> inner;
  };

  MemoryLimitTest() {
    server.emplace();
    server->add_handler<EchoRequest>(
        [this](const EchoRequest& request, const RpcServer::Peer& peer) {
          return handle_echo(request, peer);
        });
    server->set_memory_limit([](const RpcPeer&) { return kLimit; });
    auto listener = std::make_unique<NamedListener>();
    listener->inner = tcp.listen(address).value();
    server->start(std::move(listener));
  }

  /// Sends `count` requests of 1 MiB, or fewer if the server closes the connection. Reads nothing.
  std::unique_ptr<Stream> send_requests(size_t count, Duration delay) {
    std::unique_ptr<Stream> stream = loop.run(tcp.connect(address)).value();
    StreamWriter writer(*stream);
    const EchoRequest request{.data = Buffer::copy_from(std::vector<std::byte>(kMiB)),
                              .delay = delay};
    for (size_t index = 0; index < count; ++index) {
      write_frame(writer, FrameKind::request, 1, index + 1, encode_message(request));
    }
    const auto send_output = [&]() -> Task<void> { co_await writer.run(); };
    TaskScope sender;
    sender.spawn(send_output());
    loop.run(writer.wait_until_at_most(0));
    return stream;
  }

  RpcClient client{tcp, address};
};

TEST_F(MemoryLimitTest, ClosesTheConnectionThatReadsNoResponses) {
  ASSERT_TRUE(loop.run(client.call(EchoRequest{})));
  const RpcServer::Peer reading_peer = last_peer;
  const std::unique_ptr<Stream> stream = send_requests(60, 0s);
  EXPECT_TRUE(run_until(loop, [&] { return !last_peer->is_connected; }));
  EXPECT_NE(last_peer, reading_peer);
  EXPECT_TRUE(reading_peer->is_connected);
}

TEST_F(MemoryLimitTest, RequestsOfAClosedConnectionCountUntilTheyEnd) {
  std::unique_ptr<Stream> stream = send_requests(3, 1h);
  ASSERT_TRUE(run_until(loop, [&] { return started_count == 3; }));
  stream.reset();
  ASSERT_TRUE(run_until(loop, [&] { return !last_peer->is_connected; }));
  const EchoRequest request{.data = Buffer::copy_from(std::vector<std::byte>(kMiB))};
  const Result<EchoRequest> refused = loop.run(client.call(request));
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::overloaded);
  released.notify_all();
  ASSERT_TRUE(run_until(loop, [&] { return completed_count == 3; }));
  EXPECT_TRUE(loop.run(client.call(request)));
}

}  // namespace
}  // namespace evac::client_memory_test
