#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "base/sector_format.h"
#include "disk/device/open_device.h"
#include "runtime/event_loop.h"

namespace evac::volatile_write_test {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPageCount = 300;

/// The parameter selects a compact disk.
class SimulatedFileTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { fs::create_directory(directory_); }
  void TearDown() override { fs::remove_all(directory_); }

  void reopen_disk() {
    device_.reset();
    device_ = loop_.run(open_device(options_)).value();
  }

  /// Returns benchmark data in which some sectors are damaged or end in zeros.
  Buffer draw_pages(size_t page_count) {
    const Buffer pages = Buffer::allocate(page_count * kPageSize);
    bench::encode_sectors({1, random_(), 2, random_()}, pages.get_span());
    for (size_t count = random_.draw_below(4); count > 0; --count) {
      const size_t position = random_.draw_below(pages.size());
      const size_t size = random_.draw_bool(0.5) ? 1 : kPageSize - position % kPageSize;
      std::ranges::fill(pages.slice(position, size).get_span(), std::byte{0});
    }
    return pages;
  }

  bool has_contents(const Buffer& expected) {
    const Buffer actual = Buffer::allocate(expected.size());
    return loop_.run(device_->read(0, actual)) &&
           std::memcmp(actual.data(), expected.data(), actual.size()) == 0;
  }

  EventLoop loop_;
  Random random_{1};
  const fs::path directory_ = fmt::format("{}/evac-cache-test-{}", testing::TempDir(), ::getpid());
  DeviceOptions options_{.path = directory_ / "disk",
                         .size_bytes = kPageCount * kPageSize,
                         .simulation_model = DiskModel::none,
                         .is_compact = GetParam()};
  std::unique_ptr<Device> device_;
};

TEST_P(SimulatedFileTest, LosesExactlyTheUnflushedWritesWhenClosed) {
  Buffer current = Buffer::allocate_zeroed(options_.size_bytes);
  Buffer durable = Buffer::allocate_zeroed(options_.size_bytes);
  reopen_disk();
  for (int step = 0; step < 300; ++step) {
    const uint64_t choice = random_.draw_below(10);
    const size_t page_count = 1 + random_.draw_below(80);
    const uint64_t offset = random_.draw_below(kPageCount - page_count + 1) * kPageSize;
    const Buffer pages = draw_pages(page_count);
    if (choice == 0) {
      reopen_disk();
      current = Buffer::copy_from(durable.get_span());
    } else if (choice == 1) {
      ASSERT_TRUE(loop_.run(device_->flush()));
      durable = Buffer::copy_from(current.get_span());
    } else if (choice < 5) {
      ASSERT_TRUE(loop_.run(device_->write(offset, {pages})));
      std::ranges::copy(pages.get_span(), current.data() + offset);
      std::ranges::copy(pages.get_span(), durable.data() + offset);
    } else {
      ASSERT_TRUE(loop_.run(device_->write_volatile(offset, {pages})));
      std::ranges::copy(pages.get_span(), current.data() + offset);
    }
    ASSERT_TRUE(has_contents(current)) << "step=" << step;
  }
}

TEST_P(SimulatedFileTest, KeepsNoOverwrittenContents) {
  const Buffer marked = Buffer::allocate(options_.size_bytes);
  std::ranges::fill(marked.get_span(), std::byte{'m'});
  reopen_disk();
  ASSERT_TRUE(loop_.run(device_->write(0, {marked})));
  ASSERT_TRUE(loop_.run(device_->write_volatile(0, {marked})));
  reopen_disk();
  ASSERT_TRUE(loop_.run(device_->write(0, {Buffer::allocate_zeroed(options_.size_bytes)})));
  std::ifstream file(options_.path);
  EXPECT_FALSE(std::string(std::istreambuf_iterator<char>(file), {}).contains("mmmm"));
}

INSTANTIATE_TEST_SUITE_P(Formats, SimulatedFileTest, testing::Bool());

class CompactFileTest : public SimulatedFileTest {};

TEST_P(CompactFileTest, StoresRewrittenBenchmarkDataInLittleSpace) {
  options_.size_bytes = 16 * kMiB;
  const Buffer data = Buffer::allocate(options_.size_bytes);
  for (uint64_t sequence = 0; sequence < 12; ++sequence) {
    if (sequence % 3 == 0) reopen_disk();
    bench::encode_sectors({1, 0, 2, sequence}, data.get_span());
    ASSERT_TRUE(loop_.run(device_->write(0, {data})));
  }
  EXPECT_TRUE(has_contents(data));
  EXPECT_LT(fs::file_size(options_.path), data.size() / 1000);
}

INSTANTIATE_TEST_SUITE_P(Formats, CompactFileTest, testing::Values(true));

}  // namespace
}  // namespace evac::volatile_write_test
