#include <gtest/gtest.h>

#include <filesystem>

#include "runtime/event_loop.h"
#include "support/store_fixture.h"

namespace evac::file_store_test {
namespace {

/// The parameter is the directory, which selects io_uring or the tmpfs path.
class FileStoreTest : public testing::TestWithParam<std::string> {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  std::unique_ptr<BlockStore> open_store() {
    auto device = loop_.run(open_device({path_, 64 * kMiB, DiskModel::none}));
    return loop_.run(format_and_open_store(std::move(device).value(), {kTestClusterId, 64}))
        .value();
  }

  EventLoop loop_;
  const std::string path_ = fmt::format("{}/evac-store-test-{}", GetParam(), ::getpid());
};

TEST_P(FileStoreTest, KeepsConcurrentWritesAcrossRestart) {
  constexpr uint32_t kBlockCount = 600;
  std::unique_ptr<BlockStore> store = open_store();
  ASSERT_TRUE(loop_.run(run_concurrently(size_t{2} * kBlockCount, 100, [&](size_t number) {
    const auto block = static_cast<uint32_t>(number % kBlockCount);
    return store->write_block(make_extent(block / 64), make_data_block(block % 64, 1 + number),
                              IoPriority::client, SpaceClass::client);
  })));
  store.reset();
  store = open_store();
  for (uint32_t number = 0; number < kBlockCount; ++number) {
    const Result<Block> block =
        loop_.run(store->read_block(make_extent(number / 64), number % 64, IoPriority::client));
    ASSERT_TRUE(block);
    EXPECT_EQ(block->version.minor, 1 + kBlockCount + number);
    EXPECT_TRUE(has_expected_data(*block));
  }
}

INSTANTIATE_TEST_SUITE_P(Directories, FileStoreTest,
                         testing::Values(testing::TempDir(), "/dev/shm"));

}  // namespace
}  // namespace evac::file_store_test
