#include "net/tcp.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "test_support.h"

namespace evac {
namespace {

TEST(TcpTest, AcceptedConnectionEndsWithinTwentySecondsOfItsPeersPowerLoss) {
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
  EXPECT_LE(get_option(IPPROTO_TCP, TCP_KEEPIDLE) +
                get_option(IPPROTO_TCP, TCP_KEEPCNT) * get_option(IPPROTO_TCP, TCP_KEEPINTVL),
            20);
}

}  // namespace
}  // namespace evac
