#include <gtest/gtest.h>

#include "support/logged_server.h"
#include "support/retained_table.h"

namespace evac::layer_crash_test {
namespace {

constexpr uint32_t kBlockCount = 6;
constexpr uint64_t kLayerCount = 24;
constexpr size_t kWriterCount = 6;
/// Every other layer is a boundary, and the last limit is the head's.
constexpr uint64_t kBoundaryStep = 2;

/// Writes, trims, reclaims and raises floors on one disk, and checks each limit after each crash.
class LayerWorkload {
 public:
  LayerWorkload(bool uses_log, uint64_t seed) : server_(1, uses_log, seed, 16 * kMiB) {
    server_.maximum_latency = 2ms;
    server_.restart();
  }

  void run_until_crash() {
    TaskScope tasks;
    for (size_t count = 0; count < kWriterCount; ++count) tasks.spawn(write_blocks());
    tasks.spawn(reclaim_versions());
    tasks.spawn(advance_checkpoints());
    tasks.spawn(read_blocks());
    server_.runtime.run_for(std::chrono::milliseconds(get_random().draw_below(4000)));
    logged_write_count += get_store().get_log_statistics().logged_write_count;
    tasks.cancel_all();
    incomplete_counters_.clear();
    server_.restart();
    ASSERT_FALSE(get_store().is_salvaged());
    for (uint32_t index = 0; index < kBlockCount; ++index) {
      for (uint64_t limit = 0; limit <= kLayerCount; limit += kBoundaryStep) {
        server_.runtime.run(check_block(index, Layer{limit}));
      }
    }
    check_summary();
  }

  uint64_t logged_write_count = 0;
  uint64_t erasure_count = 0;
  uint64_t retained_read_count = 0;

 private:
  struct Write {
    Layer layer = Layer::base;
    uint64_t counter = 0;
    bool is_zero = false;
    /// It was acknowledged or read.
    bool is_saved = false;
  };

  BlockStore& get_store() { return *server_.disks[0].store; }

  Task<void> write_blocks() {
    while (true) {
      const auto index = static_cast<uint32_t>(get_random().draw_below(kBlockCount));
      const uint64_t counter = ++write_count_;
      // The layers mostly ascend, and each wrap-around replaces all records.
      const Layer layer{(counter / 16 + get_random().draw_below(3)) % kLayerCount};
      const bool is_zero = get_random().draw_below(4) == 0;
      Block block = is_zero ? make_zero_block(index, counter) : make_data_block(index, counter);
      block.layer = layer;
      Write& write = writes_[index].emplace_back(layer, counter, is_zero);
      incomplete_counters_.insert(counter);
      co_await sleep_for(std::chrono::milliseconds(get_random().draw_below(100)));
      const Result<void> result = co_await get_store().write_block(
          extent_, std::move(block), IoPriority::client, SpaceClass::client);
      EXPECT_TRUE(result) << result.error().message;
      write.is_saved = true;
      incomplete_counters_.erase(counter);
    }
  }

  Task<void> reclaim_versions() {
    while (true) {
      co_await sleep_for(std::chrono::milliseconds(get_random().draw_below(1500)));
      std::vector<BlockInfo> records = get_retained_table(get_store(), extent_, kBlockCount);
      std::erase_if(records, [&](const BlockInfo& record) {
        const Layer boundary{divide_rounding_up(std::to_underlying(record.layer), kBoundaryStep) *
                             kBoundaryStep};
        return get_store().get_version_info(extent_, record.index, boundary).version ==
               record.version;
      });
      erasure_count += records.size();
      EXPECT_TRUE(co_await get_store().erase_versions(extent_, std::move(records)));
      EXPECT_TRUE(
          co_await get_store().raise_floor(extent_, {1, *incomplete_counters_.begin() - 1}));
    }
  }

  /// Fills the journal, so that checkpoints are interleaved with the writes.
  Task<void> advance_checkpoints() {
    while (true) {
      RecordStore& records = get_store().get_records();
      EXPECT_TRUE(
          records.put_record("counter", std::string(2000, static_cast<char>(++value_count_))));
      EXPECT_TRUE(co_await records.commit_records());
      co_await sleep_for(10ms);
    }
  }

  Task<void> read_blocks() {
    while (true) {
      co_await sleep_for(20ms);
      co_await check_block(
          static_cast<uint32_t>(get_random().draw_below(kBlockCount)),
          Layer{get_random().draw_below(kLayerCount / kBoundaryStep + 1) * kBoundaryStep});
      check_summary();
    }
  }

  /// The block must have the contents of its highest saved write up to `limit`, or of a later one.
  Task<void> check_block(uint32_t index, Layer limit) {
    uint64_t saved_counter = 0;
    for (const Write& write : writes_[index]) {
      if (write.layer <= limit && write.is_saved) saved_counter = write.counter;
    }
    const Result<Block> block =
        co_await get_store().read_version(extent_, index, limit, IoPriority::client);
    EXPECT_TRUE(block) << block.error().message;
    if (!block || (block->data.empty() && saved_counter == 0)) co_return;
    const auto source = std::ranges::find_if(writes_[index], [&](const Write& write) {
      return write.layer <= limit && write.counter >= saved_counter &&
             (block->data.empty() ? write.is_zero : write.counter == block->version.minor);
    });
    EXPECT_TRUE(source != writes_[index].end())
        << "index=" << index << " limit=" << std::to_underlying(limit)
        << " counter=" << block->version.minor << " saved_counter=" << saved_counter;
    if (block->data.empty() || source == writes_[index].end()) co_return;
    EXPECT_TRUE(has_expected_data(*block));
    EXPECT_EQ(block->layer, source->layer);
    source->is_saved = true;
    if (block->version < get_store().get_block_info(extent_, index).version) ++retained_read_count;
  }

  void check_summary() {
    RetainedSummary expected;
    for (const BlockInfo& record : get_retained_table(get_store(), extent_, kBlockCount)) {
      expected.digest += store::hash_block(record.index, record.version);
      if (record.state == BlockState::data) ++expected.data_block_count;
    }
    const ExtentSummary summary = get_store().get_summary(extent_);
    EXPECT_EQ(summary.retained, expected);
    EXPECT_EQ(get_store().get_usage().used_bytes / kBlockSize,
              summary.data_block_count + expected.data_block_count);
  }

  LoggedServer server_;
  const ExtentId extent_ = make_extent(0);
  std::array<std::deque<Write>, kBlockCount> writes_;
  std::set<uint64_t> incomplete_counters_;
  uint64_t write_count_ = 0;
  uint64_t value_count_ = 0;
};

class LayerCrashTest : public testing::TestWithParam<bool> {};

TEST_P(LayerCrashTest, EveryBoundaryKeepsItsSavedVersion) {
  for (uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LayerWorkload workload(GetParam(), seed);
    for (size_t count = 0; count < 25 && !HasFailure(); ++count) workload.run_until_crash();
    EXPECT_EQ(workload.logged_write_count > 0, GetParam());
    EXPECT_GT(workload.erasure_count, 0);
    EXPECT_GT(workload.retained_read_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(WithoutAndWithLog, LayerCrashTest, testing::Bool());

}  // namespace
}  // namespace evac::layer_crash_test
