#include <gtest/gtest.h>

#include <numeric>

#include "support/expected_failure.h"
#include "support/logged_server.h"

namespace evac::spill_test {
namespace {

constexpr uint32_t kBlockCount = LoggedServer::kExtentBlocks;
constexpr uint32_t kExtentCount = 4;
/// Every third block is rewritten.
constexpr uint32_t kStride = 3;

/// One hard disk with a flash ring. Extent 0 is being copied, and extents 1 to 4 are full.
struct SpillingServer : LoggedServer {
  explicit SpillingServer(uint64_t seed = 0) : LoggedServer(1, true, seed, kGiB, 32 * kMiB) {
    options.ring_slot_divisor = WriteLogOptions().ring_slot_divisor;
    restart();
    for (uint32_t extent = 0; extent <= kExtentCount; ++extent) {
      EVAC_CHECK(runtime.run(get_store().write_blocks(make_extent(extent),
                                                      make_data_blocks(0, kBlockCount - 1, 1),
                                                      IoPriority::repair, SpaceClass::client)));
    }
    bind_disk(0);
    runtime.run_for(1min);
  }

  BlockStore& get_store() { return *disks[0].store; }

  static std::vector<uint32_t> list_indices() {
    std::vector<uint32_t> indices(kBlockCount - 1);
    std::iota(indices.begin(), indices.end(), 0);
    return indices;
  }

  Task<void> run_copy() {
    for (;;) {
      co_await get_store().read_blocks(make_extent(0), list_indices(), IoPriority::evacuation);
    }
  }

  /// The area has about 290 slots.
  void fill_spill_area() {
    for (uint32_t extent = 10; extent < 30; ++extent) {
      TaskScope copy;
      copy.spawn(run_copy());
      for (uint32_t index = 0; index < kBlockCount; index += 2) {
        EVAC_CHECK(write(0, make_data_block(index, 1), make_extent(extent)));
      }
      runtime.run_for(3s);
    }
  }

  /// Writes one block in each of many extents, whose zones have room for more.
  void write_sparse_extents(uint64_t counter) {
    for (uint32_t extent = 100; extent < 170; ++extent) {
      EVAC_CHECK(write(0, make_data_block(0, counter), make_extent(extent)));
    }
  }

  /// Returns when the disk resumes, with frames that are old enough for an urgent round.
  void rewrite_sparse_extents_during_pause() {
    constexpr Duration kPauseTime = 4500ms;
    const TimePoint end_time = get_now() + kPauseTime;
    disks[0].inject_faults({.hang = Hang{kPauseTime}});
    write_sparse_extents(2);
    runtime.run_for(end_time - get_now());
  }

  /// Returns the seeks of the writes to slots, once the blocks are destaged.
  int rewrite_blocks_during_copy(uint64_t counter) {
    bind_disk(0);
    TaskScope copy;
    copy.spawn(run_copy());
    runtime.run_for(1s);
    return count_destaging_seeks([&] {
      for (uint32_t extent = 1; extent <= kExtentCount; ++extent) {
        for (uint32_t index = 0; index < kBlockCount - 1; index += kStride) {
          EVAC_CHECK(write(0, make_data_block(index, counter), make_extent(extent)));
        }
      }
    });
  }

  int count_destaging_seeks(const std::function<void()>& write_blocks) {
    int seek_count = 0;
    disks[0].intercept_request = [&, end_offset = uint64_t{0}](bool is_write, uint64_t offset,
                                                               uint64_t size) mutable {
      if (is_write && size % store::kSlotSize == 0) {
        seek_count += std::exchange(end_offset, offset + size) != offset ? 1 : 0;
      }
      return Result<void>();
    };
    write_blocks();
    runtime.run_for(4s);
    EVAC_CHECK(get_statistics(0).dirty_block_count == 0);
    disks[0].intercept_request = {};
    return seek_count;
  }

  bool is_sequential(uint32_t extent) {
    return std::ranges::is_sorted(get_store().get_table(make_extent(extent), 0, kBlockCount), {},
                                  &BlockInfo::index);
  }

  void expect_blocks(uint64_t rewritten_counter) {
    for (uint32_t extent = 1; extent <= kExtentCount; ++extent) {
      const std::vector<Block> blocks = runtime.run(
          get_store().read_blocks(make_extent(extent), list_indices(), IoPriority::client));
      ASSERT_EQ(blocks.size(), kBlockCount - 1);
      for (const Block& block : blocks) {
        EXPECT_EQ(block.version.minor, block.index % kStride == 0 ? rewritten_counter : 1);
        EXPECT_TRUE(has_expected_data(block));
      }
    }
  }
};

TEST(SpillTest, CopyingDiskDestagesWithOneSeekAndReturnsBlocksToTheirSlots) {
  SpillingServer server;
  EXPECT_EQ(server.rewrite_blocks_during_copy(2), 1);
  EXPECT_FALSE(server.is_sequential(1));
  server.runtime.run_for(2min);
  for (uint32_t extent = 1; extent <= kExtentCount; ++extent) {
    EXPECT_TRUE(server.is_sequential(extent));
  }
  server.expect_blocks(2);
}

TEST(PlacementTest, RewrittenRunSkipsTheHolesOfSingleBlocks) {
  // The longer run is not logged.
  for (const uint32_t run_length : {4, 20}) {
    SpillingServer server;
    const auto write_run = [&](uint32_t first_index, uint32_t block_count, uint64_t counter) {
      EVAC_CHECK(server.runtime.run(server.get_store().write_blocks(
          make_extent(1), make_data_blocks(first_index, block_count, counter), IoPriority::client,
          SpaceClass::client)));
    };
    for (const uint32_t index : {1, 3, 5})
      ASSERT_TRUE(server.write(0, make_zero_block(index, 2), make_extent(1)));
    ASSERT_TRUE(server.runtime.run(server.get_store().trim_range(
        make_extent(1), 10, run_length, {1, 2}, IoPriority::client, SpaceClass::client)));
    server.runtime.run_for(4s);
    server.bind_disk(0);
    EXPECT_EQ(server.count_destaging_seeks([&] { write_run(40, run_length, 3); }), 1) << run_length;
  }
}

TEST(SpillTest, FullSpillAreaFallsBackToTheZonesOfTheExtents) {
  SpillingServer server;
  server.fill_spill_area();
  EXPECT_GT(server.rewrite_blocks_during_copy(2), kExtentCount);
  server.expect_blocks(2);
}

TEST(SpillTest, RoundSpillsItsRemainingBlocksOnceItIsUrgent) {
  SpillingServer server;
  server.write_sparse_extents(1);
  EXPECT_LE(server.count_destaging_seeks([&] { server.rewrite_sparse_extents_during_pause(); }), 2);
  for (uint32_t extent = 100; extent < 170; ++extent) {
    const Block block = server.read(0, 0, make_extent(extent)).value();
    EXPECT_EQ(block.version.minor, 2);
    EXPECT_TRUE(has_expected_data(block));
  }
  server.expect_blocks(1);
}

TEST(SpillTest, DirectWriteDoesNotAwaitAnUrgentRoundThatCannotSpill) {
  SpillingServer server;
  server.fill_spill_area();
  server.write_sparse_extents(1);
  server.rewrite_sparse_extents_during_pause();
  const TimePoint start_time = get_now();
  ASSERT_TRUE(server.write(0, make_data_block(0, 1), make_extent(30)));
  // Its commit yields to the round for 24 service times.
  EXPECT_LT((get_now() - start_time) / 1ms, 600);
  EXPECT_KNOWN_FAILURE(EXPECT_LT((get_now() - start_time) / 1ms, 300));
  // The round is still far from its end.
  server.runtime.run_for(300ms);
  EXPECT_GT(server.get_statistics(0).dirty_block_count, 0);
}

TEST(SpillTest, PowerLossDuringTheReturnKeepsEveryBlock) {
  for (int request_count = 1; request_count < 110; request_count += 7) {
    SCOPED_TRACE(request_count);
    SpillingServer server(request_count);
    server.rewrite_blocks_during_copy(2);
    int write_count = 0;
    server.disks[0].intercept_request = [&](bool is_write, uint64_t, uint64_t) {
      write_count += is_write ? 1 : 0;
      return Result<void>();
    };
    for (const TimePoint end_time = get_now() + 1min;
         write_count < request_count && get_now() < end_time;) {
      server.runtime.run_for(3ms);
    }
    server.disks[0].intercept_request = {};
    server.restart();
    server.expect_blocks(2);
    // The opening resumes the return.
    server.runtime.run_for(2min);
    EXPECT_TRUE(server.is_sequential(kExtentCount));
    server.restart();
    server.expect_blocks(2);
  }
}

TEST(SpillTest, RetainedVersionsReturnInTheirLayer) {
  SpillingServer server;
  server.rewrite_blocks_during_copy(2);
  Block block = make_data_block(0, 3);
  block.layer = Layer{7};
  ASSERT_TRUE(server.write(0, block, make_extent(1)));
  server.runtime.run_for(2min);
  server.restart();
  uint64_t read_offset = 0;
  server.disks[0].intercept_request = [&](bool, uint64_t offset, uint64_t) {
    read_offset = offset;
    return Result<void>();
  };
  const Result<Block> retained = server.runtime.run(
      server.get_store().read_version(make_extent(1), 0, Layer::base, IoPriority::client));
  server.disks[0].intercept_request = {};
  EXPECT_EQ(retained->version.minor, 2);
  EXPECT_LT(read_offset, kGiB / 2);
  EXPECT_EQ(server.read(0, 0, make_extent(1))->version.minor, 3);
}

TEST(SpillTest, DamagedHomeSlotLeavesTheBlockInItsSpillSlot) {
  SpillingServer server;
  server.rewrite_blocks_during_copy(2);
  std::set<uint64_t> home_offsets;
  size_t damaged_count = 0;
  server.disks[0].intercept_request = [&](bool is_write, uint64_t offset, uint64_t size) {
    if (is_write && size == store::kSlotSize) home_offsets.insert(offset);
    return Result<void>();
  };
  // Each home slot loses a data page as soon as that reaches the medium.
  auto& pages = server.disks[0].image->pages;
  for (const TimePoint end_time = get_now() + 2min; get_now() < end_time;) {
    server.runtime.run_for(1ms);
    for (const uint64_t offset : home_offsets) damaged_count += pages.erase(offset / kPageSize + 1);
  }
  server.disks[0].intercept_request = {};
  EXPECT_GT(damaged_count, 0);
  server.expect_blocks(2);
}

TEST(SpillTest, ReturnDoesNotUndoALaterWriteOrDrop) {
  for (const bool is_dropped : {false, true}) {
    SpillingServer server;
    server.rewrite_blocks_during_copy(2);
    int write_count = 0;
    server.disks[0].intercept_request = [&](bool is_write, uint64_t, uint64_t size) {
      write_count += is_write && size == store::kSlotSize ? 1 : 0;
      return Result<void>();
    };
    // The first returned block is then written, but has no record.
    while (write_count == 0) server.runtime.run_for(1ms);
    if (is_dropped) {
      server.get_store().drop_extent(make_extent(1));
    } else {
      ASSERT_TRUE(server.runtime.run(server.get_store().write_block(
          make_extent(1), make_data_block(0, 3), IoPriority::repair, SpaceClass::client)));
    }
    server.runtime.run_for(2min);
    server.disks[0].intercept_request = {};
    server.restart();
    EXPECT_EQ(server.read(0, 0, make_extent(1))->version.minor, is_dropped ? 0 : 3);
  }
}

}  // namespace
}  // namespace evac::spill_test
