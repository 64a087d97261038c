#include "net/tcp.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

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
}

}  // namespace
}  // namespace evac::tcp_test
