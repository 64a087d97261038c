#include <gtest/gtest.h>

#include <cstdlib>
#include <map>

#include "support/store_fixture.h"

namespace evac::crash_test {
namespace {

#ifdef EVAC_SANITIZED
constexpr uint64_t kDefaultSeedCount = 20;
#else
constexpr uint64_t kDefaultSeedCount = 100;
#endif

/// What a block may hold after a crash.
struct ExpectedBlock {
  uint64_t get_content_counter(uint64_t counter) const {
    return content_counters.contains(counter) ? content_counters.at(counter) : counter;
  }

  /// The highest version that was acknowledged or reported since the last drop.
  uint64_t minimum_counter = 0;
  /// Whether each version that was ever sent has data.
  std::map<uint64_t, bool> sent_versions{{0, false}};
  /// For each target of a version change, the version whose contents it has.
  std::map<uint64_t, uint64_t> content_counters;
};

struct ExpectedExtent {
  std::vector<ExpectedBlock> blocks;
  uint64_t drop_count = 0;
  /// Versions up to this one were sent before the last drop.
  uint64_t drop_counter = 0;
  bool is_drop_durable = true;
  ReplicaJoin join;
  /// Versions up to this one were sent before `join`.
  uint64_t join_counter = 0;
};

/// Runs concurrent random requests against a store and a reference model, with power losses.
class CrashScenario {
 public:
  explicit CrashScenario(uint64_t seed)
      : random_(seed),
        fixture_(draw_one({8 * kMiB, 8 * kMiB, 24 * kMiB}), draw_one({1U, 4U, 16U, 64U}),
                 draw_one({DiskModel::none, DiskModel::ssd, DiskModel::hdd}), seed) {
    fixture_.device_options.maximum_latency = draw_one<Duration>({100us, 5ms});
    fixture_.faults.read_error_rate = draw_one({0.0, 0.0, 0.3});
    const double write_error_rate = draw_one({0.0, 0.0, 0.3});
    fixture_.intercept_request = [this, write_error_rate](bool is_write, uint64_t, uint64_t) {
      if (!is_write || !random_.draw_bool(write_error_rate)) return Result<void>();
      return Result<void>(make_error(ErrorCode::io_error, "torn write"));
    };
    const uint64_t block_count = fixture_.disk->size_bytes / kBlockSize * draw_one({1, 4, 16}) / 10;
    extents_.resize(divide_rounding_up(block_count, fixture_.options.extent_blocks));
    for (auto& extent : extents_) extent.blocks.resize(fixture_.options.extent_blocks);
  }

  void run_crashes(int crash_count) {
    for (int crash = 0; crash <= crash_count && !testing::Test::HasFailure(); ++crash) {
      const Result<void> opened = fixture_.reopen();
      ASSERT_TRUE(opened) << opened.error().message;
      if (crash == 0) write_static_extents();
      // Without the check the next crash can come before the first commit.
      verify_recovery(crash == crash_count || random_.draw_bool(0.5));
      TaskScope clients;
      for (int count = draw_one({1, 4, 16}); count > 0; --count) clients.spawn(run_client());
      const uint64_t end_counter = counter_ + draw_one({3, 30, 300});
      while (counter_ < end_counter) {
        fixture_.runtime.run_for(Duration(random_.draw_below(2'000'000)));
      }
    }
  }

  uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  template <typename T>
  T draw_one(std::initializer_list<T> values) {
    return values.begin()[random_.draw_below(values.size())];
  }
  uint32_t draw_skewed(size_t bound) {
    return static_cast<uint32_t>(random_.draw_below(1 + random_.draw_below(bound)));
  }

  /// Adds unchanging zero blocks, so that a checkpoint spans several commits.
  void write_static_extents() {
    if (fixture_.disk->size_bytes == 8 * kMiB) return;
    const uint32_t extent_blocks = fixture_.options.extent_blocks;
    for (uint32_t extent = 0; extent < 30'000 / (16 + 23 * extent_blocks); ++extent) {
      std::vector<Block> blocks(extent_blocks);
      for (uint32_t index = 0; index < extent_blocks; ++index) {
        blocks[index] = {index, {mix_bits(index + 1), ~mix_bits(index + 1)}};
      }
      const ExtentId id{VolumeId{uint64_t{extent} % 2 * 2}, extent};
      ASSERT_TRUE(fixture_.write_batch(id, std::move(blocks)));
      static_digests_[id] = fixture_.store->get_summary(id).digest;
    }
  }

  Task<void> run_client() {
    for (;;) {
      const uint32_t extent = draw_skewed(extents_.size());
      const uint64_t choice = random_.draw_below(100);
      if (choice < 2) {
        drop_extent(extent);
      } else if (choice < 25) {
        co_await read_blocks(extent, choice < 5 ? 8 : 1);
      } else if (choice >= 97) {
        co_await raise_floor(extent);
      } else if (choice >= 94) {
        co_await trim_range(extent);
      } else if (choice >= 86) {
        co_await change_version(extent);
      } else if (choice < 30) {
        (void)co_await run_with_timeout(Duration(random_.draw_below(1'000'000)),
                                        write_blocks(extent, 1));
      } else {
        (void)co_await write_blocks(extent, choice < 38 ? 12 : 1);
      }
      co_await sleep_for(Duration(1 + random_.draw_below(100'000)));
    }
  }

  void drop_extent(uint32_t extent) {
    ExpectedExtent& expected = extents_[extent];
    if (random_.draw_bool(0.5)) {
      fixture_.store->drop_extent(make_extent(extent));
    } else {
      expected.join = {Epoch{++counter_}};
      expected.join_counter = counter_;
    }
    fixture_.store->join_extent(make_extent(extent), expected.join);
    EXPECT_EQ(fixture_.store->get_summary(make_extent(extent)).digest, 0);
    ++expected.drop_count;
    expected.drop_counter = counter_;
    expected.is_drop_durable = false;
    for (ExpectedBlock& block : expected.blocks) block.minimum_counter = 0;
  }

  Task<void> raise_floor(uint32_t extent) {
    ExpectedExtent& expected = extents_[extent];
    const uint64_t drop_count = expected.drop_count;
    const Version floor{1, ++counter_};
    for (ExpectedBlock& block : expected.blocks) block.sent_versions[floor.minor] = false;
    if (!co_await fixture_.store->raise_floor(make_extent(extent), floor) ||
        drop_count != expected.drop_count)
      co_return;
    expected.is_drop_durable = true;
    for (uint32_t index = 0; index < expected.blocks.size(); ++index) {
      const BlockInfo info = fixture_.store->get_block_info(make_extent(extent), index);
      EXPECT_TRUE(info.state == BlockState::data || info.version >= floor);
      raise_minimum(expected.blocks[index], info.version);
    }
  }

  Task<void> trim_range(uint32_t extent) {
    std::vector<ExpectedBlock>& blocks = extents_[extent].blocks;
    const uint32_t first_index = draw_skewed(blocks.size());
    const uint32_t count = 1 + draw_skewed(blocks.size() - first_index);
    const Version version{1, ++counter_};
    std::vector<Block> zeros;
    for (uint32_t index = first_index; index < first_index + count; ++index) {
      blocks[index].sent_versions[version.minor] = false;
      zeros.push_back({index, version});
    }
    co_await await_write(
        extent, zeros,
        fixture_.store->trim_range(make_extent(extent), first_index, count, version,
                                   IoPriority::client, SpaceClass::repair),
        ErrorCode::no_space);
  }

  Task<void> change_version(uint32_t extent) {
    const uint32_t index = draw_skewed(extents_[extent].blocks.size());
    ExpectedBlock& block = extents_[extent].blocks[index];
    const Version stored = fixture_.store->get_block_info(make_extent(extent), index).version;
    const Version version{1, ++counter_};
    block.sent_versions[version.minor] = block.sent_versions.at(stored.minor);
    block.content_counters[version.minor] = block.get_content_counter(stored.minor);
    co_await await_write(
        extent, {{index, version}},
        fixture_.store->change_version(make_extent(extent), index, stored, version),
        ErrorCode::conflict);
  }

  Block draw_block(ExpectedExtent& expected) {
    const uint32_t index = draw_skewed(expected.blocks.size());
    auto& sent_versions = expected.blocks[index].sent_versions;
    const uint64_t latest = sent_versions.rbegin()->first;
    const bool is_duplicate = latest > expected.drop_counter && random_.draw_bool(0.15);
    const uint64_t counter = is_duplicate ? latest : ++counter_;
    const bool has_data = sent_versions.try_emplace(counter, random_.draw_bool(0.9)).first->second;
    if (!has_data) return make_zero_block(index, counter);
    Block block = make_data_block(index, expected.blocks[index].get_content_counter(counter));
    block.version.minor = counter;
    return block;
  }

  Task<Result<void>> write_blocks(uint32_t extent, size_t count) {
    ExpectedExtent& expected = extents_[extent];
    std::vector<Block> blocks(count);
    std::ranges::generate(blocks, [&] { return draw_block(expected); });
    const IoPriority priority =
        draw_one({IoPriority::client, IoPriority::client, IoPriority::repair});
    co_await await_write(
        extent, blocks,
        fixture_.store->write_blocks(make_extent(extent), blocks, priority, SpaceClass::repair),
        ErrorCode::no_space);
    co_return {};
  }

  /// `request` stores the versions of `blocks`, or fails with `permitted_error`.
  Task<void> await_write(uint32_t extent, std::vector<Block> blocks, Task<Result<void>> request,
                         ErrorCode permitted_error) {
    ExpectedExtent& expected = extents_[extent];
    const uint64_t drop_count = expected.drop_count;
    const Result<void> result = co_await request;
    if (drop_count != expected.drop_count) co_return;
    if (!result) {
      EXPECT_EQ(result.error().code, permitted_error) << result.error().message;
      co_return;
    }
    ++acknowledged_count_;
    expected.is_drop_durable = true;
    for (const Block& block : blocks) {
      EXPECT_GE(fixture_.store->get_block_info(make_extent(extent), block.index).version,
                block.version);
      raise_minimum(expected.blocks[block.index], block.version);
    }
  }

  Task<void> read_blocks(uint32_t extent, size_t count) {
    ExpectedExtent& expected = extents_[extent];
    std::vector<uint32_t> indices(count);
    std::vector<uint64_t> minimum_counters;
    for (uint32_t& index : indices) {
      index = draw_skewed(expected.blocks.size());
      minimum_counters.push_back(expected.blocks[index].minimum_counter);
    }
    const uint64_t drop_count = expected.drop_count;
    const std::vector<Block> blocks =
        co_await fixture_.store->read_blocks(make_extent(extent), indices, IoPriority::client);
    EXPECT_EQ(blocks.size(), count);
    for (size_t position = 0; position < blocks.size(); ++position) {
      verify_contents(expected, blocks[position]);
      if (drop_count != expected.drop_count) continue;
      EXPECT_GE(blocks[position].version.minor, minimum_counters[position]);
      raise_minimum(expected.blocks[blocks[position].index], blocks[position].version);
    }
  }

  static void raise_minimum(ExpectedBlock& block, Version version) {
    block.minimum_counter = std::max(block.minimum_counter, version.minor);
  }

  static void verify_contents(const ExpectedExtent& expected, Block block) {
    const auto& sent_versions = expected.blocks[block.index].sent_versions;
    ASSERT_TRUE(sent_versions.contains(block.version.minor));
    const bool has_data = sent_versions.at(block.version.minor);
    block.version.minor = expected.blocks[block.index].get_content_counter(block.version.minor);
    EXPECT_TRUE(has_data ? has_expected_data(block) : block.data.empty());
  }

  void verify_recovery(bool reads_data) {
    EXPECT_TRUE(fixture_.store->list_corrupt_extents().empty());
    ASSERT_FALSE(fixture_.store->is_salvaged());
    for (const auto& [extent, digest] : static_digests_) {
      ASSERT_EQ(fixture_.store->get_summary(extent).digest, digest);
    }
    uint64_t data_block_count = 0;
    for (uint32_t extent = 0; extent < extents_.size(); ++extent) {
      ExpectedExtent& expected = extents_[extent];
      fixture_.store->join_extent(make_extent(extent), expected.join);
      for (uint32_t index = 0; index < expected.blocks.size(); ++index) {
        const BlockInfo info = fixture_.store->get_block_info(make_extent(extent), index);
        ASSERT_GE(info.version.minor, expected.blocks[index].minimum_counter) << "a write is lost";
        if (info.version == Version{}) continue;
        ASSERT_TRUE(!expected.is_drop_durable || info.version.minor > expected.drop_counter)
            << "a dropped block has returned";
        ASSERT_GT(info.version.minor, expected.join_counter) << "a former join has returned";
        raise_minimum(expected.blocks[index], info.version);
        data_block_count += info.state == BlockState::data ? 1 : 0;
        if (!reads_data) continue;
        const Result<Block> block = fixture_.read(make_extent(extent), index);
        ASSERT_TRUE(block) << block.error().message;
        EXPECT_EQ(block->version, info.version);
        verify_contents(expected, *block);
      }
      if (!expected.is_drop_durable) expected.drop_counter = expected.join_counter;
      expected.is_drop_durable = true;
    }
    EXPECT_EQ(fixture_.store->get_usage().used_bytes, data_block_count * kBlockSize);
  }

  Random random_;
  StoreFixture fixture_;
  std::vector<ExpectedExtent> extents_;
  std::map<ExtentId, uint64_t> static_digests_;
  uint64_t counter_ = 0;
  uint64_t acknowledged_count_ = 0;
};

TEST(StoreCrashTest, MatchesReferenceModelAcrossPowerLosses) {
  const char* setting = std::getenv("EVAC_CRASH_SEED_COUNT");
  const uint64_t seed_count =
      setting == nullptr ? kDefaultSeedCount : std::strtoull(setting, nullptr, 10);
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    CrashScenario scenario(seed);
    scenario.run_crashes(30);
    EXPECT_GT(scenario.get_acknowledged_count(), 50);
  }
}

}  // namespace
}  // namespace evac::crash_test
