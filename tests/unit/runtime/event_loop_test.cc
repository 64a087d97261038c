#include "runtime/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

namespace evac {
namespace {

TEST(EventLoopTest, CoalescedWatchLosesNoEventAndExpires) {
  EventLoop loop;
  const FileDescriptor counter(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  EventLoop::Watch watch(counter.get());
  const auto deliver_event = [&]() -> Task<bool> {
    ::eventfd_write(counter.get(), 1);
    co_return co_await watch.readable.wait_for(1min);
  };
  watch.coalesce_events();
  EXPECT_TRUE(watch.is_coalesced());
  for (const TimePoint deadline = get_now() + 1min; watch.is_coalesced() && get_now() < deadline;) {
    ASSERT_TRUE(loop.run(deliver_event()));
  }
  EXPECT_FALSE(watch.is_coalesced());
  EXPECT_TRUE(loop.run(deliver_event()));
  EXPECT_TRUE(loop.run(deliver_event()));
}

}  // namespace
}  // namespace evac
