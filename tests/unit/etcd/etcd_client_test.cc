#include "etcd/client/etcd_client.h"

#include <gtest/gtest.h>

#include "unit/net/test_support.h"

namespace evac::etcd_client_test {
namespace {

/// A gateway that reports `term` at once and answers other requests after `delay`.
struct FakeMember {
  FakeMember() { scope.spawn(accept_connections()); }

  Task<void> accept_connections() {
    while (true) scope.spawn(serve_request(co_await listener->accept()));
  }

  Task<void> serve_request(std::unique_ptr<Stream> stream) {
    HttpRequestReader reader;
    if (!co_await reader.receive_all(*stream)) co_return;
    if (reader.get_message().target() == "/request") {
      ++request_count;
      co_await sleep_for(delay);
    }
    const std::string body = fmt::format(R"({{"header":{{"raft_term":"{}"}}}})", term);
    std::ignore = co_await send_http_response(*stream, {200, body});
  }

  std::string address = find_free_address();
  std::unique_ptr<Listener> listener = TcpNetwork().listen(address).value();
  Duration delay{};
  uint64_t term = 0;
  size_t request_count = 0;
  TaskScope scope;
};

class EtcdClientTest : public testing::Test {
 protected:
  Task<Result<Json>> call() { return client.call(EtcdClient::RequestKind::commit, {"/request"}); }

  size_t get_request_count() const {
    return members[0].request_count + members[1].request_count + members[2].request_count;
  }

  void set_delay(Duration delay) {
    for (FakeMember& member : members) member.delay = delay;
  }

  EventLoop loop;
  TcpNetwork tcp;
  std::array<FakeMember, 3> members;
  EtcdClient client{tcp, {members[0].address, members[1].address, members[2].address}};
};

TEST_F(EtcdClientTest, HedgesAndThenPrefersTheMemberThatAnswered) {
  members[0].delay = members[1].delay = 1h;
  EXPECT_TRUE(loop.run(call()));
  EXPECT_EQ(client.get_preferred_index(), 2);
}

TEST_F(EtcdClientTest, StopsHedgingOnASlowCluster) {
  set_delay(300ms);
  ASSERT_TRUE(loop.run(call()));
  const size_t request_count = get_request_count();
  ASSERT_TRUE(loop.run(call()));
  EXPECT_EQ(get_request_count(), request_count + 1);
}

TEST_F(EtcdClientTest, RepeatsAnUnansweredRequestOnlyInANewTerm) {
  set_delay(1h);
  std::optional<Result<Json>> response;
  TaskScope scope;
  scope.spawn(internal::store_result(call(), response));
  ASSERT_TRUE(run_until(loop, [&] { return get_request_count() >= 3; }));
  run_for(loop, 300ms);
  EXPECT_EQ(get_request_count(), 3);
  members[1].delay = 0s;
  members[1].term = 2;
  loop.run(scope.join());
  EXPECT_TRUE(*response);
}

}  // namespace
}  // namespace evac::etcd_client_test
