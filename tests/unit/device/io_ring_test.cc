#include "disk/device/io_ring.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace {

thread_local int injected_error_count = 0;

}  // namespace

/// Replaces the function of liburing.
extern "C" int io_uring_submit(io_uring* ring) {
  const int status = io_uring_submit_and_wait(ring, 0);
  io_uring_cqe* completion = nullptr;
  if (injected_error_count > 0 && io_uring_wait_cqe(ring, &completion) == 0) {
    --injected_error_count;
    completion->res = -EAGAIN;
  }
  return status;
}

namespace evac::io_ring_test {
namespace {

TEST(IoRingTest, RepeatsARequestThatCompletesWithEagain) {
  EventLoop loop;
  const std::shared_ptr<IoRing> ring = IoRing::open_for_thread();
  if (!ring) GTEST_SKIP() << "io_uring is unavailable";
  const auto transfer = std::make_shared<FileTransfer>(
      std::make_shared<FileDescriptor>(::open("/dev/zero", O_RDONLY | O_CLOEXEC)),
      FileOperation::read, 0, std::vector{Buffer::allocate(kPageSize)});
  injected_error_count = 9;
  loop.run(ring->execute(transfer));
  EXPECT_EQ(std::exchange(injected_error_count, 0), 0);
  EXPECT_EQ(transfer->result, kPageSize);
}

// Each ring is usually mapped at the addresses of the previous one, which TSan must not report.
TEST(IoRingTest, UnsynchronizedThreadsReopenTheirRingsAlternately) {
  constexpr int kRingCount = 8;
  std::atomic<int> closed_count = 0;
  const auto reopen_rings = [&](int first_index) {
    EventLoop loop;
    const auto file = std::make_shared<FileDescriptor>(::open("/dev/zero", O_RDONLY | O_CLOEXEC));
    for (int index = first_index; index < kRingCount; index += 2) {
      const auto transfer = std::make_shared<FileTransfer>(
          file, FileOperation::read, 0, std::vector{Buffer::allocate(kPageSize)});
      while (closed_count.load(std::memory_order_relaxed) != index) std::this_thread::yield();
      loop.run(IoRing::open_for_thread()->execute(transfer));
      closed_count.store(index + 1, std::memory_order_relaxed);
      EXPECT_EQ(transfer->result, kPageSize);
    }
  };
  if (const EventLoop loop; !IoRing::open_for_thread()) GTEST_SKIP() << "io_uring is unavailable";
  const std::jthread first(reopen_rings, 0);
  const std::jthread second(reopen_rings, 1);
}

}  // namespace
}  // namespace evac::io_ring_test
