#include <gtest/gtest.h>

#include "support/logged_server.h"

namespace evac::write_log_crash_test {
namespace {

constexpr uint32_t kExtentCount = 2;
constexpr uint32_t kBlockCount = 12;
constexpr size_t kWorkersPerDisk = 3;

enum class Variant : uint8_t {
  plain,
  /// The first disk serves its replayed frames from memory.
  unwritable_openings,
  /// The disks run without a host of their log before they replay it. The rings are large enough
  /// for batches, and for writers to wait.
  late_hosts,
};

/// Runs random operations on all disks of a server, with power losses and faults, and checks each
/// result against the contract of BlockStore.
class CrashRun {
 public:
  CrashRun(uint64_t seed, bool has_flash, Variant variant)
      : server_(has_flash ? 2 : 3, has_flash, seed,
                (variant == Variant::late_hosts ? 128 : 32) * kMiB),
        has_only_flash_(has_flash && seed % 2 != 0),
        variant_(variant),
        worker_count_(variant == Variant::late_hosts ? 3 * kWorkersPerDisk : kWorkersPerDisk) {
    server_.options.uses_hard_disks = !has_only_flash_;
    server_.options.host_replacement_interval = 3s;
    server_.options.binding_lead_time = 1s;
    server_.options.stall_penalty = 1s;
    server_.options.destaging_interval = seed % 3 == 0 ? 200ms : 2s;
    server_.maximum_latency = seed % 4 == 1 ? 100us : 15ms;
    models_.resize(has_flash ? 2 : 3);
  }

  /// Returns the number of logged writes.
  uint64_t run() {
    uint64_t logged_count = 0;
    server_.restart();
    for (int round = 0; round < 8 && !testing::Test::HasFailure(); ++round) {
      TaskScope tasks;
      for (size_t index = 0; index < models_.size() * worker_count_; ++index) {
        tasks.spawn(run_operations(index % models_.size()));
      }
      if (get_random().draw_bool(0.6)) tasks.spawn(inject_faults());
      server_.runtime.run_for(from_seconds(8 * get_random().draw_fraction()));
      tasks.cancel_all();
      for (size_t index = 0; index < models_.size(); ++index) {
        logged_count += server_.get_statistics(index).logged_write_count;
      }
      restart_disks();
      for (size_t index = 0; index < models_.size(); ++index) check_recovered_disk(index);
    }
    return logged_count;
  }

 private:
  struct ExtentModel {
    /// By block: the highest version that the store has reported.
    std::array<uint64_t, kBlockCount> reported_counters{};
    /// Versions up to this one were written before a drop.
    uint64_t dropped_counter = 0;
    uint32_t drop_count = 0;
    /// Until the drop is durable, a power loss may undo it.
    bool is_dropping = false;
    /// An operation has cancelled the extent's frames in the missing rings, if there are any.
    bool has_cancellation = false;
  };
  using DiskModel = std::array<ExtentModel, kExtentCount>;

  void restart_disks() {
    if (variant_ == Variant::late_hosts) return replay_late_host(get_random().draw_below(3));
    if (get_random().draw_bool(0.25)) {
      // A shard restarts within its process.
      TaskScope openings;
      for (LoggedServer::Disk& disk : server_.disks) {
        if (get_random().draw_bool(0.5))
          disk.inject_faults({.heal = true});
        else
          disk.store.reset(), openings.spawn(server_.open_disk(disk));
      }
      return server_.runtime.run(openings.join());
    }
    while (get_random().draw_bool(0.5)) {
      server_.start_restart();
      server_.runtime.run_for(from_seconds(get_random().draw_fraction()));
    }
    while (has_only_flash_ && get_random().draw_bool(0.4))
      run_without_disk(get_random().draw_below(2));
    // The disk serves its frames from memory, until inject_faults or the next restart heals it.
    server_.disks[0].faults.write_error_rate = variant_ == Variant::unwritable_openings ? 1 : 0;
    server_.restart();
    server_.disks[0].faults.write_error_rate = 0;
  }

  /// The flash ring has to keep the frames of the absent disk while the other one writes.
  void run_without_disk(size_t disk_index) {
    server_.disks[disk_index].is_absent = true;
    server_.restart();
    server_.disks[disk_index].is_absent = false;
    check_recovered_disk(1 - disk_index);
    TaskScope tasks;
    for (size_t count = 0; count < kWorkersPerDisk; ++count)
      tasks.spawn(run_operations(1 - disk_index));
    server_.runtime.run_for(from_seconds(4 * get_random().draw_fraction()));
  }

  void replay_late_host(size_t host_index) {
    const std::vector<DiskModel> earlier_models = models_;
    std::vector<size_t> disk_indices = {0, 1, 2};
    std::erase(disk_indices, host_index);
    for (const size_t index : disk_indices) {
      for (ExtentModel& model : models_[index]) {
        model.reported_counters = {};
        model.has_cancellation = false;
      }
    }
    server_.disks[host_index].is_absent = true;
    do {
      server_.restart();
      TaskScope tasks;
      for (const size_t index : disk_indices) check_recovered_disk(index);
      for (const size_t index : disk_indices) {
        for (size_t count = 0; count < kWorkersPerDisk; ++count) tasks.spawn(run_operations(index));
      }
      server_.runtime.run_for(from_seconds(2 * get_random().draw_fraction()));
    } while (get_random().draw_bool(0.4));
    server_.disks[host_index].is_absent = false;
    server_.restart();
    for (const size_t index : disk_indices) {
      for (uint32_t extent_index = 0; extent_index < kExtentCount; ++extent_index) {
        ExtentModel& model = models_[index][extent_index];
        if (model.has_cancellation) continue;
        std::ranges::transform(model.reported_counters,
                               earlier_models[index][extent_index].reported_counters,
                               model.reported_counters.begin(), std::ranges::max);
      }
    }
  }

  Task<void> inject_faults() {
    for (Random& random = get_random();;) {
      co_await sleep_for(from_seconds(3 * random.draw_fraction()));
      const LoggedServer::Disk& disk = server_.disks[random.draw_below(server_.disks.size())];
      disk.inject_faults(random.draw_bool(0.5)
                             ? FaultInjection{.hang = Hang{}}
                             : FaultInjection{.write_error_rate = random.draw_bool(0.5) ? 1 : 0.3});
      co_await sleep_for(from_seconds(3 * random.draw_fraction()));
      disk.inject_faults({.heal = true});
    }
  }

  Task<void> run_operations(size_t disk_index) {
    BlockStore& store = *server_.disks[disk_index].store;
    for (Random& random = get_random();;) {
      co_await sleep_for(from_seconds(0.05 * random.draw_fraction()));
      const ExtentId extent = make_extent(random.draw_below(kExtentCount));
      ExtentModel& model = models_[disk_index][extent.index];
      const auto index = static_cast<uint32_t>(random.draw_below(kBlockCount));
      const uint64_t kind = random.draw_below(200);
      model.has_cancellation |= kind < 6;
      if (kind == 0) {
        co_await drop_extent(store, extent, model);
      } else if (kind < 3) {
        std::ignore = co_await store.raise_floor(extent, {1, ++counter_});
      } else if (kind < 6) {
        co_await change_version(store, extent, index);
      } else if (kind < 50) {
        co_await check_read(store, extent, index, model);
      } else {
        co_await write_blocks(store, extent, index, model);
      }
      check_catalog(store, extent, model);
    }
  }

  Task<void> drop_extent(BlockStore& store, ExtentId extent, ExtentModel& model) const {
    store.drop_extent(extent);
    model = {.dropped_counter = counter_,
             .drop_count = model.drop_count + 1,
             .is_dropping = true,
             .has_cancellation = true};
    const uint32_t drop_count = model.drop_count;
    if (co_await store.get_records().commit_records() && model.drop_count == drop_count) {
      model.is_dropping = false;
    }
  }

  Task<void> change_version(BlockStore& store, ExtentId extent, uint32_t index) {
    const BlockInfo info = store.get_block_info(extent, index);
    const uint64_t counter = ++counter_;
    if (info.state != BlockState::zero)
      data_counters_[counter] = data_counters_[info.version.minor];
    std::ignore = co_await store.change_version(extent, index, info.version, {1, counter});
  }

  Task<void> write_blocks(BlockStore& store, ExtentId extent, uint32_t index, ExtentModel& model) {
    const uint64_t counter = ++counter_;
    const bool is_zero = get_random().draw_bool(0.15);
    if (!is_zero) data_counters_[counter] = counter;
    const uint64_t count = get_random().draw_bool(0.9) ? 1 : 1 + get_random().draw_below(9);
    std::vector<Block> blocks;
    for (uint32_t next = index; next < std::min<uint64_t>(index + count, kBlockCount); ++next) {
      blocks.push_back(is_zero ? make_zero_block(next, counter) : make_data_block(next, counter));
    }
    const uint32_t drop_count = model.drop_count;
    const IoPriority priority =
        get_random().draw_bool(0.95) ? IoPriority::client : IoPriority::repair;
    if (!co_await store.write_blocks(extent, blocks, priority, SpaceClass::client) ||
        model.drop_count != drop_count) {
      co_return;
    }
    for (const Block& block : blocks) {
      EXPECT_GE(store.get_block_info(extent, block.index).version.minor, counter);
    }
    model.is_dropping = false;
  }

  Task<void> check_read(BlockStore& store, ExtentId extent, uint32_t index, ExtentModel& model) {
    const ExtentModel before = model;
    const IoPriority priority =
        get_random().draw_bool(0.9) ? IoPriority::client : IoPriority::scrub;
    const Result<Block> block = co_await store.read_block(extent, index, priority);
    if (model.drop_count != before.drop_count || (!block && priority == IoPriority::scrub))
      co_return;
    EXPECT_TRUE(block) << block.error().message;
    if (!block) co_return;
    EXPECT_GE(block->version.minor, before.reported_counters[index]);
    const auto data_counter = data_counters_.find(block->version.minor);
    EXPECT_EQ(block->data.empty(), data_counter == data_counters_.end());
    if (block->data.empty() || data_counter == data_counters_.end()) co_return;
    Block original = *block;
    original.version.minor = data_counter->second;
    EXPECT_TRUE(has_expected_data(original));
  }

  /// Whatever the catalog shows must survive a power loss.
  void check_catalog(const BlockStore& store, ExtentId extent, ExtentModel& model) const {
    ExtentSummary expected{.version_floor = store.get_summary(extent).version_floor};
    expected.digest = store::hash_block(UINT32_MAX, expected.version_floor);
    for (const BlockInfo& block : store.get_table(extent, 0, kBlockCount)) {
      EXPECT_EQ(block.version, store.get_block_info(extent, block.index).version);
      EXPECT_NE(block.state, BlockState::corrupt);
      EXPECT_GT(block.version.minor, model.dropped_counter);
      expected.digest += store::hash_block(block.index, block.version);
      expected.data_block_count += block.state == BlockState::data ? 1 : 0;
    }
    uint64_t used_bytes = 0;
    for (const ExtentId other : store.list_extents())
      used_bytes += store.get_summary(other).data_block_count * kBlockSize;
    EXPECT_EQ(store.get_usage().used_bytes, used_bytes);
    EXPECT_EQ(store.get_summary(extent).digest, expected.digest);
    uint64_t range_sum = store::hash_block(UINT32_MAX, expected.version_floor);
    for (const RangeDigest& range : store.list_range_digests(extent)) range_sum += range.digest;
    EXPECT_EQ(range_sum, expected.digest);
    EXPECT_EQ(store.get_summary(extent).data_block_count, expected.data_block_count);
    for (uint32_t index = 0; index < kBlockCount; ++index) {
      const BlockInfo block = store.get_block_info(extent, index);
      uint64_t& reported = model.reported_counters[index];
      EXPECT_GE(block.version.minor, reported) << "index=" << index;
      // Only a later trim turns data into the zeros of a floor.
      if (block.state == BlockState::zero && block.version == expected.version_floor &&
          data_counters_.contains(reported)) {
        EXPECT_TRUE(has_zero_version(reported, block.version.minor)) << "index=" << index;
      }
      reported = block.version.minor;
    }
  }

  bool has_zero_version(uint64_t first_counter, uint64_t end_counter) const {
    while (first_counter < end_counter && data_counters_.contains(first_counter)) ++first_counter;
    return first_counter < end_counter;
  }

  void check_recovered_disk(size_t disk_index) {
    BlockStore& store = *server_.disks[disk_index].store;
    EXPECT_TRUE(variant_ == Variant::late_hosts || !store.is_salvaged());
    for (uint32_t extent_index = 0; extent_index < kExtentCount; ++extent_index) {
      ExtentModel& model = models_[disk_index][extent_index];
      const ExtentId extent = make_extent(extent_index);
      if (model.is_dropping) server_.runtime.run(drop_extent(store, extent, model));
      check_catalog(store, extent, model);
      for (uint32_t index = 0; index < kBlockCount; ++index) {
        server_.runtime.run(check_read(store, extent, index, model));
      }
    }
  }

  LoggedServer server_;
  const bool has_only_flash_;
  const Variant variant_;
  const size_t worker_count_;
  std::vector<DiskModel> models_;
  uint64_t counter_ = 0;
  /// For each version with data, the version under which that data was first written.
  std::map<uint64_t, uint64_t> data_counters_;
};

void run_seeds(bool has_flash, Variant variant = Variant::plain) {
  const char* const count_text = std::getenv("EVAC_LOG_SEED_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 30;
  uint64_t logged_count = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    logged_count += CrashRun(seed, has_flash, variant).run();
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed=" << seed;
  }
  EXPECT_GT(logged_count, 200 * seed_count);
}

TEST(WriteLogCrashTest, KeepsEveryReportedVersionWithFlash) { run_seeds(true); }

TEST(WriteLogCrashTest, KeepsEveryReportedVersionWithHardDisks) { run_seeds(false); }

TEST(WriteLogCrashTest, KeepsEveryReportedVersionOfDiskThatCannotStoreItsReplay) {
  run_seeds(true, Variant::unwritable_openings);
}

TEST(WriteLogCrashTest, LateReplayRestoresEveryUncancelledVersionAndNoDroppedOne) {
  run_seeds(false, Variant::late_hosts);
}

}  // namespace
}  // namespace evac::write_log_crash_test
