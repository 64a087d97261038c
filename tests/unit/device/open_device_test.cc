#include "disk/device/open_device.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "runtime/event_loop.h"

namespace evac::open_device_test {
namespace {

namespace fs = std::filesystem;

class OpenDeviceTest : public testing::Test {
 protected:
  void SetUp() override { fs::create_directory(directory_); }
  void TearDown() override { fs::remove_all(directory_); }

  std::unique_ptr<Device> open_disk() { return loop_.run(open_device(options_)).value(); }
  ErrorCode get_open_error() {
    const auto device = loop_.run(open_device(options_));
    EVAC_CHECK(!device);
    return device.error().code;
  }

  EventLoop loop_;
  const fs::path directory_ = fmt::format("{}/evac-device-test-{}", testing::TempDir(), ::getpid());
  DeviceOptions options_{directory_ / "disk", 8 * kMiB, DiskModel::none};
};

TEST_F(OpenDeviceTest, CreatesPrivateFileAndKeepsItsSize) {
  options_.prewrite = true;
  open_disk();
  EXPECT_EQ(fs::status(options_.path).permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  options_.size_bytes = 16 * kMiB;
  EXPECT_EQ(open_disk()->get_properties().size_bytes, 8 * kMiB);
}

TEST_F(OpenDeviceTest, AppliesOverridesOfKindAndQueueDepth) {
  options_.simulation_model.reset();
  const auto get_scheduling = [&] {
    const DeviceProperties properties = open_disk()->get_properties();
    return std::pair(properties.is_rotational, properties.queue_depth);
  };
  EXPECT_EQ(get_scheduling(), std::pair(false, 64U));
  options_.overrides.kind = DiskKind::hdd;
  EXPECT_EQ(get_scheduling(), std::pair(true, 1U));
  options_.overrides.queue_depth = 8;
  EXPECT_EQ(get_scheduling(), std::pair(true, 8U));
}

TEST_F(OpenDeviceTest, RefusesMissingFileAndFileInUse) {
  const std::unique_ptr<Device> device = open_disk();
  EXPECT_EQ(get_open_error(), ErrorCode::conflict);
  options_ = {directory_ / "missing"};
  EXPECT_EQ(get_open_error(), ErrorCode::not_found);
}

TEST_F(OpenDeviceTest, CompletesMoreConcurrentRequestsThanRingEntries) {
  const std::unique_ptr<Device> device = open_disk();
  constexpr size_t kPageCount = 1500;
  ASSERT_TRUE(loop_.run(run_concurrently(kPageCount, kPageCount, [&](size_t index) {
    const Buffer page = Buffer::allocate(kPageSize);
    std::ranges::fill(page.get_span(), static_cast<std::byte>(index));
    return device->write(index * kPageSize, {page});
  })));
  const Buffer bytes = Buffer::allocate(kPageCount * kPageSize);
  ASSERT_TRUE(loop_.run(device->read(0, bytes)));
  for (size_t index = 0; index < kPageCount; ++index) {
    ASSERT_EQ(bytes.data()[index * kPageSize + 100], static_cast<std::byte>(index));
  }
  EXPECT_EQ(loop_.run(device->read(8 * kMiB, bytes)).error().code, ErrorCode::io_error);
}

TEST_F(OpenDeviceTest, ReopensAfterCancelledRequest) {
  std::unique_ptr<Device> device = open_disk();
  std::ignore =
      loop_.run(run_with_timeout(0s, device->write(0, {Buffer::allocate_zeroed(4 * kMiB)})));
  device.reset();
  EXPECT_TRUE(loop_.run(open_device(options_)));
}

TEST_F(OpenDeviceTest, RealDiskRefusesFaults) {
  options_.simulation_model.reset();
  EXPECT_EQ(open_disk()->inject_faults({.fail = true}).error().code, ErrorCode::permission_denied);
}

TEST_F(OpenDeviceTest, FaultsPersistUntilFileIsReplaced) {
  ASSERT_TRUE(open_disk()->inject_faults({.read_error_rate = 1}));
  EXPECT_FALSE(loop_.run(open_disk()->read(0, Buffer::allocate(kPageSize))));
  fs::remove(options_.path);
  EXPECT_TRUE(loop_.run(open_disk()->read(0, Buffer::allocate(kPageSize))));
}

TEST_F(OpenDeviceTest, DeadDiskLosesContentsAndStaysDead) {
  std::unique_ptr<Device> device = open_disk();
  ASSERT_TRUE(device->inject_faults({.fail = true}));
  ASSERT_TRUE(device->inject_faults({.heal = true}));
  EXPECT_FALSE(loop_.run(device->read(0, Buffer::allocate(kPageSize))));
  device.reset();
  EXPECT_EQ(fs::file_size(options_.path), 0);
  fs::remove(options_.path + ".faults");
  EXPECT_TRUE(open_disk()->is_dead());
}

}  // namespace
}  // namespace evac::open_device_test
