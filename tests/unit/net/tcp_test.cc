#include "net/tcp.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/codec.h"
#include "test_support.h"

namespace evac::tcp_test {
namespace {

TEST(TcpTest, AcceptedConnectionEndsAfterAnOutageOf60To75Seconds) {
  EventLoop loop;
  TcpNetwork network;
  const std::string address = find_free_address();
  const auto listener = network.listen(address).value();
  const auto client = loop.run(network.connect(address)).value();
  const auto accepted = loop.run(listener->accept());
  const auto get_option = [&](int level, int name) {
    int value = 0;
    socklen_t size = sizeof value;
    ::getsockopt(dynamic_cast<TcpStream&>(*accepted).get_socket().get(), level, name, &value,
                 &size);
    return value;
  };
  EXPECT_EQ(get_option(SOL_SOCKET, SO_KEEPALIVE), 1);
  const int interval = get_option(IPPROTO_TCP, TCP_KEEPINTVL);
  const int probe_count = get_option(IPPROTO_TCP, TCP_KEEPCNT);
  EXPECT_GE((probe_count - 1) * interval, 60);
  EXPECT_LE(get_option(IPPROTO_TCP, TCP_KEEPIDLE) + probe_count * interval, 75);
  EXPECT_EQ(get_option(IPPROTO_TCP, TCP_USER_TIMEOUT), 75'000);
}

TEST(TcpTest, WriteDisablesQuickAcknowledgments) {
  EventLoop loop;
  TcpNetwork network;
  const std::string address = find_free_address();
  const auto listener = network.listen(address).value();
  const auto client = loop.run(network.connect(address)).value();
  ASSERT_TRUE(loop.run(write_all(*client, to_bytes("request"))));
  int is_enabled = 1;
  socklen_t size = sizeof is_enabled;
  ::getsockopt(dynamic_cast<TcpStream&>(*client).get_socket().get(), IPPROTO_TCP, TCP_QUICKACK,
               &is_enabled, &size);
  EXPECT_EQ(is_enabled, 0);
}

}  // namespace
}  // namespace evac::tcp_test
