#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>

#include "disk/device/io_ring.h"

namespace evac::hung_transfer_test {
namespace {

TEST(HungTransferTest, ClosingTheRingDoesNotWaitAndKeepsTheFileOpen) {
  EventLoop loop;
  std::shared_ptr<IoRing> ring = IoRing::open_for_thread();
  if (!ring) GTEST_SKIP() << "io_uring is unavailable";
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::pipe2(descriptors.data(), O_CLOEXEC), 0);
  const FileDescriptor write_end(descriptors[1]);
  {
    TaskScope read;
    read.spawn(ring->execute(std::make_shared<FileTransfer>(
        std::make_shared<FileDescriptor>(descriptors[0]), FileOperation::read, 0,
        std::vector{Buffer::allocate(kPageSize)})));
    loop.run_once(0s);
  }
  ring.reset();

  // The write end reports POLLERR once the read end is closed.
  pollfd request{.fd = write_end.get()};
  ASSERT_EQ(::poll(&request, 1, 0), 0);
  const std::array<char, kPageSize> page{};
  ASSERT_EQ(::write(write_end.get(), page.data(), page.size()), kPageSize);
  while (::poll(&request, 1, -1) != 1) {
  }
  EXPECT_EQ(request.revents, POLLERR);
}

}  // namespace
}  // namespace evac::hung_transfer_test
