// A host has repeated a write, so a kernel device has two copies of it.

#include "nbd/device_write_order.h"

#include <gtest/gtest.h>

#include "messages.h"
#include "nbd/transmission.h"
#include "runtime/task_scope.h"
#include "support/memory_volume.h"
#include "support/scripted_stream.h"
#include "support/virtual_runtime.h"

namespace evac::nbd::device_write_order_test {
namespace {

constexpr Duration kQuietTime = 300ms;

class DeviceWriteOrderTest : public testing::Test {
 protected:
  void start_session(bool is_reconnection) {
    order_.emplace(is_reconnection);
    // The request with the number `held_number` waits for `released`.
    volume.before_request = [this](uint64_t) -> Task<Result<void>> {
      if (++request_count_ == held_number) co_await released.wait();
      co_return {};
    };
    tasks_.spawn(order_->wait_for_resent_writes([this] { return kernel_write_count; }, kQuietTime));
    tasks_.spawn(internal::store_result(
        serve_requests(stream_, volume, {}, {.device_write_order = &*order_}), result_));
  }

  void send_write(char value, uint64_t offset = 0) {
    stream_.append_input(encode_request(Command::write, offset, 1) + value);
  }
  void send_request(Command command) { stream_.append_input(encode_request(command, 0, 1)); }

  /// Returns the number of replies within `duration`.
  size_t count_replies(Duration duration = 10s) {
    runtime_.run_for(duration);
    return std::exchange(stream_.output, {}).size() / sizeof(SimpleReply);
  }

 private:
  VirtualRuntime runtime_;

 protected:
  MemoryVolume volume{kBlockSize};
  size_t kernel_write_count = 0;
  size_t held_number = 0;
  Signal released;

 private:
  ScriptedStream stream_;
  std::optional<DeviceWriteOrder> order_;
  std::optional<Result<void>> result_;
  size_t request_count_ = 0;
  TaskScope tasks_;
};

TEST_F(DeviceWriteOrderTest, RepeatedTrimWaitsForItsFirstCopyAndDelaysNoOtherRange) {
  held_number = 1;
  start_session(false);
  send_request(Command::trim);
  send_request(Command::trim);
  EXPECT_EQ(count_replies(), 0);
  send_write('b', 1);
  EXPECT_EQ(count_replies(1ms), 1);
  send_write('a');
  EXPECT_EQ(count_replies(), 0);
  released.notify_all();
  EXPECT_EQ(count_replies(), 3);
  EXPECT_EQ(volume.bytes[0], std::byte{'a'});
}

TEST_F(DeviceWriteOrderTest, ReconnectionAnswersNoWriteUntilTheKernelHasResentAll) {
  kernel_write_count = 2;
  start_session(true);
  send_write('a');
  EXPECT_EQ(count_replies(), 0);
  send_request(Command::read);
  EXPECT_EQ(count_replies(), 1);
  // The first copy is being requeued.
  kernel_write_count = 1;
  EXPECT_EQ(count_replies(kQuietTime / 2), 0);
  kernel_write_count = 2;
  EXPECT_EQ(count_replies(), 0);
  send_write('a');
  EXPECT_EQ(count_replies(), 2);
  kernel_write_count = 100;
  send_write('b');
  EXPECT_EQ(count_replies(1ms), 1);
  EXPECT_EQ(volume.bytes[0], std::byte{'b'});
}

TEST_F(DeviceWriteOrderTest, ResentWriteIsAnsweredOnlyWithItsOtherCopy) {
  kernel_write_count = 3;
  held_number = 3;
  start_session(true);
  send_write('b', 1);
  send_write('a');
  EXPECT_EQ(count_replies(), 0);
  send_write('a');
  EXPECT_EQ(count_replies(), 1);
  released.notify_all();
  EXPECT_EQ(count_replies(), 2);
}

}  // namespace
}  // namespace evac::nbd::device_write_order_test
