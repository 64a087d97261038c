#include "controller/services/connection_threads.h"

#include <gtest/gtest.h>

#include "controller/fleet/shard_caller.h"
#include "net/rpc/rpc_client.h"
#include "unit/net/test_support.h"

namespace evac::connection_threads_test {
namespace {

constexpr VolumeId kVolume{1};
constexpr ReplicaSet kDisks{DiskId{1}, DiskId{2}, DiskId{3}};
constexpr size_t kThreadCount = 3;

class ConnectionThreadsTest : public testing::Test {
 protected:
  ConnectionThreadsTest() {
    server_.add_handler<OpenVolumeRequest>(
        [this](const OpenVolumeRequest& request,
               const RpcServer::Peer& peer) -> Task<Result<OpenVolumeRequest::Response>> {
          EXPECT_EQ(&Runtime::get_current(), &loop);
          last_peer = peer;
          if (request.name == "blocked") co_await sleep_for(1h);
          co_return OpenVolumeRequest::Response{.volume = {.name = request.name}};
        });
    EVAC_CHECK(threads->listen(address));
    store_cluster();
    store_page(0, kEntriesPerPage, Epoch::first);
    publish_changes();
  }

  void apply_change(const KeyValue& change) {
    EVAC_CHECK(state.apply(change, get_next_revision()));
  }

  void store_cluster() {
    apply_change(encode_record(kClusterKey, ClusterRecord{}));
    for (const DiskId id : kDisks) {
      apply_change(encode_record(make_disk_key(id), DiskRecord{.id = id, .address = "server:1"}));
    }
  }

  void store_page(uint32_t first, size_t count, Epoch epoch) {
    apply_change(
        encode_record(make_page_key({kVolume, first}), ExtentPage(count, {epoch, kDisks})));
  }

  void publish_changes() {
    state.advance_revision(get_next_revision());
    threads->publish_update(std::make_shared<const MapViewUpdate>(state, state.take_changes()));
    ++revision_;
  }

  Revision get_next_revision() const { return Revision{revision_ + 1}; }

  /// Uses a new connection, and so the next thread.
  Result<LookupExtentsRequest::Response> look_up(uint32_t first, uint32_t count) {
    RpcClient client(tcp, address);
    return loop.run(
        client.call(LookupExtentsRequest{{kVolume, first}, count, state.get_revision()}));
  }

  Task<void> open_volume(RpcClient& client, std::string name) {
    open_result = co_await client.call(OpenVolumeRequest{std::move(name)});
  }

  Task<Result<HeartbeatAnswer>> answer_heartbeat(const HeartbeatRequest& request,
                                                 const RpcServer::Peer& peer) {
    EXPECT_EQ(&Runtime::get_current(), &loop);
    last_peer = peer;
    if (request.needs_snapshot) co_await sleep_for(1h);
    co_return HeartbeatAnswer{
        {.revision = request.revision, .disks = {{request.disks.at(0).disk}}}};
  }

  EventLoop loop;
  TcpNetwork tcp;
  std::string address = find_free_address();
  MapState state;
  RpcServer::Peer last_peer;
  std::optional<Result<OpenVolumeRequest::Response>> open_result;

 private:
  uint64_t revision_ = 0;
  RpcServer server_;

 protected:
  std::optional<ConnectionThreads> threads{
      std::in_place, server_, std::bind_front(&ConnectionThreadsTest::answer_heartbeat, this),
      ConnectionThreadOptions{.thread_count = kThreadCount}};
};

TEST_F(ConnectionThreadsTest, EveryThreadAnswersWithThePublishedEntries) {
  store_page(0, kEntriesPerPage, Epoch{5});
  store_page(kEntriesPerPage, 2, Epoch{6});
  publish_changes();
  for (size_t index = 0; index < kThreadCount; ++index) {
    const auto response = look_up(kEntriesPerPage - 1, 100).value();
    EXPECT_EQ(response.revision, state.get_revision());
    EXPECT_EQ(response.entries,
              (ExtentPage{{Epoch{5}, kDisks}, {Epoch{6}, kDisks}, {Epoch{6}, kDisks}}));
    ASSERT_EQ(response.disks.size(), kReplicaCount);
    EXPECT_EQ(response.disks[0].address, "server:1");
    EXPECT_EQ(response.disks[0].revision, state.get_revision());
  }
}

TEST_F(ConnectionThreadsTest, DeletedPageIsNotFound) {
  ASSERT_TRUE(look_up(0, 1));
  apply_change({make_page_key({kVolume, 0})});
  publish_changes();
  EXPECT_EQ(look_up(0, 1).error().code, ErrorCode::not_found);
}

TEST_F(ConnectionThreadsTest, ReloadedMapReplacesTheView) {
  state = MapState();
  store_cluster();
  store_page(kEntriesPerPage, 1, Epoch::first);
  publish_changes();
  EXPECT_EQ(look_up(0, 1).error().code, ErrorCode::not_found);
  EXPECT_TRUE(look_up(kEntriesPerPage, 1));
}

TEST_F(ConnectionThreadsTest, AnswersLookupsWhileTheMainThreadIsBlocked) {
  // `loop` does not run while another loop of this thread does.
  EventLoop client_loop;
  RpcClient client(tcp, address);
  EXPECT_TRUE(client_loop.run(client.call(LookupExtentsRequest{{kVolume, 0}})));
}

TEST_F(ConnectionThreadsTest, PassesOtherRequestsAndTheirDisconnectionToTheMainThread) {
  {
    RpcClient client(tcp, address);
    EXPECT_EQ(loop.run(client.call(OpenVolumeRequest{"scans"})).value().volume.name, "scans");
    EXPECT_TRUE(last_peer->is_connected);
  }
  EXPECT_TRUE(run_until(loop, [&] { return !last_peer->is_connected; }));
}

TEST_F(ConnectionThreadsTest, DestructionFailsRequestsInProgressAndFreesTheAddress) {
  RpcClient client(tcp, address);
  TaskScope tasks;
  tasks.spawn(open_volume(client, "blocked"));
  ASSERT_TRUE(run_until(loop, [&] { return last_peer != nullptr; }));
  threads.reset();
  loop.run(tasks.join());
  EXPECT_EQ(open_result.value().error().code, ErrorCode::unavailable);
  EXPECT_TRUE(tcp.listen(address));
}

TEST_F(ConnectionThreadsTest, AnswersConcurrentHeartbeatsOnTheMainThreadUntilItsDestruction) {
  std::deque<RpcClient> clients;
  while (clients.size() < kThreadCount) clients.emplace_back(tcp, address);
  std::vector<Task<Result<HeartbeatRequest::Response>>> calls;
  const auto send_heartbeat = [&](uint32_t number,
                                  bool is_blocked) -> Task<Result<HeartbeatRequest::Response>> {
    co_return co_await clients[number % kThreadCount].call(HeartbeatRequest{
        .revision = Revision{number}, .needs_snapshot = is_blocked, .disks = {{DiskId{number}}}});
  };
  while (calls.size() < 300) calls.push_back(send_heartbeat(calls.size(), false));
  for (uint32_t number = 0; const auto& response : loop.run(wait_for_all(std::move(calls)))) {
    EXPECT_EQ(response.value().revision, Revision{number});
    EXPECT_EQ(response.value().disks.at(0).disk, DiskId{number++});
  }

  last_peer = nullptr;
  const auto expect_failure = [&]() -> Task<void> {
    EXPECT_EQ((co_await send_heartbeat(0, true)).error().code, ErrorCode::unavailable);
  };
  TaskScope tasks;
  tasks.spawn(expect_failure());
  ASSERT_TRUE(run_until(loop, [&] { return last_peer != nullptr; }));
  threads.reset();
  loop.run(tasks.join());
}

TEST_F(ConnectionThreadsTest, ThreadedShardCallerMatchesResponsesAndSurvivesCancellation) {
  const std::unique_ptr<ShardCaller> caller = create_threaded_shard_caller(tcp);
  const auto send_request = [&](const std::string& name, TimePoint send_time) {
    return caller->exchange_frames(address, std::to_underlying(Method::open_volume),
                                   encode_message(OpenVolumeRequest{name}), send_time);
  };
  EXPECT_EQ(loop.run(run_with_timeout(10ms, send_request("blocked", {}))).error().code,
            ErrorCode::timeout);
  const TimePoint send_time = get_now() + 20ms;
  std::vector<Task<Result<Frame>>> calls;
  while (calls.size() < 100) calls.push_back(send_request(fmt::to_string(calls.size()), send_time));
  for (size_t index = 0; const Result<Frame>& frame : loop.run(wait_for_all(std::move(calls)))) {
    EXPECT_EQ(decode_value<OpenVolumeRequest::Response>(frame.value().body).value().volume.name,
              fmt::to_string(index++));
  }
  EXPECT_GE(get_now(), send_time);
}

}  // namespace
}  // namespace evac::connection_threads_test
