#include "net/socket_owner.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <unistd.h>

namespace evac::socket_owner_test {
namespace {

class SocketOwnerTest : public testing::Test {
 protected:
  void SetUp() override {
    const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    ASSERT_EQ(::bind(listener.get(), generic, size), 0);
    ASSERT_EQ(::listen(listener.get(), 1), 0);
    ASSERT_EQ(::getsockname(listener.get(), generic, &size), 0);
    ASSERT_EQ(::connect(client_.get(), generic, size), 0);
    accepted_ = FileDescriptor(::accept(listener.get(), nullptr, nullptr));
  }

  FileDescriptor client_{::socket(AF_INET, SOCK_STREAM, 0)};
  FileDescriptor accepted_;
};

TEST_F(SocketOwnerTest, FindsOwnerOfOpenPeer) {
  EXPECT_EQ(find_peer_owner(accepted_).value(), ::geteuid());
}

TEST_F(SocketOwnerTest, DoesNotReportRootForPeerThatClosedAfterSending) {
  ASSERT_EQ(::write(client_.get(), "request", 7), 7);
  client_ = FileDescriptor();
  const Result<uid_t> owner = find_peer_owner(accepted_);
  ASSERT_FALSE(owner);
  EXPECT_EQ(owner.error().code, ErrorCode::not_found);
}

}  // namespace
}  // namespace evac::socket_owner_test
