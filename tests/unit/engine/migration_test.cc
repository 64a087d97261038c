#include <gtest/gtest.h>

#include "disk/engine/migration/disk_migration.h"
#include "map/extent_entry.h"
#include "support/journal_damage.h"
#include "support/old_disk_builder.h"

namespace evac::migration_test {
namespace {

enum class OldJournalState : uint8_t {
  first_half,
  incomplete_checkpoint,
  complete_checkpoint,
  /// The first copy of a page of the incomplete checkpoint is damaged.
  one_damaged_copy,
  /// Both copies of a page are destroyed, after a complete checkpoint.
  destroyed_page,
};

class MigrationFixture : public testing::Test, protected StoreFixture {
 protected:
  MigrationFixture() : StoreFixture(16 * kMiB, 16) {}

  Result<store::OldDiskReport> check_disk() {
    MemoryDevice device(disk);
    device.intercept_request = [](bool is_write, uint64_t offset, uint64_t /*size*/) {
      EXPECT_FALSE(is_write) << "offset=" << offset;
      return Result<void>();
    };
    return runtime.run(store::check_old_disk(device, options));
  }

  /// Opens the store, and cuts the power during write number `write_number`. Returns false if the
  /// opening has fewer writes.
  bool crash_during_opening(uint64_t write_number) {
    store.reset();
    auto device = std::make_unique<MemoryDevice>(
        disk, MemoryDeviceOptions{.maximum_latency = 1us, .seed = get_random()()});
    std::optional<MemoryDisk> crash_image;
    uint64_t write_count = 0;
    device->intercept_request = [&](bool is_write, uint64_t offset, uint64_t size) -> Result<void> {
      if (write_count > write_number && !crash_image) crash_image = *disk;
      if (!is_write) return {};
      EXPECT_TRUE(offset + size <= layout_.get_slot_offset(0) ||
                  offset >= layout_.get_slot_offset(layout_.slot_count));
      if (write_count++ != write_number) return {};
      return make_error(ErrorCode::io_error, "torn write");
    };
    EXPECT_TRUE(runtime.run(open_block_store(std::move(device), options)));
    if (crash_image) *disk = *crash_image;
    return write_count > write_number;
  }

  const store::Layout layout_{{.size_bytes = 16 * kMiB}};
};

class MigrationTest : public MigrationFixture,
                      public testing::WithParamInterface<std::tuple<uint32_t, OldJournalState>> {
 protected:
  static constexpr uint32_t kExtentCount = 6;
  /// These have only trim records, which make the new checkpoint longer than the old journal.
  static constexpr uint32_t kTrimmedExtentCount = 20;

  MigrationTest() {
    store::OldDiskBuilder builder(*disk, format_version_, options.extent_blocks);
    builder.set_map_revision(Revision{77});
    for (uint32_t extent = 0; extent < kExtentCount; ++extent) {
      builder.write_blocks(make_extent(extent), make_data_blocks(0, 4, 1));
    }
    std::vector<Block> zeros(options.extent_blocks);
    for (uint32_t index = 0; index < zeros.size(); ++index) {
      zeros[index] = {index, {mix_bits(index + 1), ~mix_bits(index + 1)}};
    }
    for (uint32_t extent = 0; extent < kTrimmedExtentCount; ++extent) {
      builder.write_blocks(make_extent(kExtentCount + extent), zeros);
    }
    if (journal_state_ != OldJournalState::first_half) {
      const bool is_complete =
          journal_state_ == OldJournalState::complete_checkpoint || is_damaged_;
      builder.write_checkpoint(is_complete ? SIZE_MAX : 3);
    }
    builder.write_blocks(make_extent(0), {make_data_block(0, 2)});
    if (format_version_ < 3) {
      builder.write_armed_slot(100, make_extent(1), make_data_block(0, 2));
    } else {
      builder.write_blocks(make_extent(1), {make_data_block(0, 2)});
    }
    if (format_version_ > 1) builder.put_value("key", "value");

    const uint64_t first_page = layout_.get_journal_offset(1, 0) / kPageSize;
    const bool is_paired = format_version_ == 1;
    if (is_damaged_ || journal_state_ == OldJournalState::one_damaged_copy) {
      disk->pages.erase(first_page + (is_paired ? 2 : 1));
    }
    if (is_damaged_) disk->pages.erase(first_page + (is_paired ? 3 : layout_.half_page_count + 1));
  }

  void expect_migrated_store() {
    const Result<void> opened = reopen();
    ASSERT_TRUE(opened) << opened.error().message;
    EXPECT_EQ(store->get_superblock().format_version, store::kFormatVersion);
    ASSERT_EQ(store->is_salvaged(), is_damaged_);
    for (uint32_t extent = 0; extent < kExtentCount; ++extent) {
      for (uint32_t index = 0; index < 4; ++index) {
        const Block block = read(make_extent(extent), index).value_or(Block());
        ASSERT_EQ(block.version.minor, extent < 2 && index == 0 ? 2 : 1);
        ASSERT_TRUE(has_expected_data(block));
      }
    }
    if (is_damaged_) return;
    EXPECT_EQ(store->get_map_revision(), Revision{77});
    EXPECT_EQ(store->get_records().list_records().contains("key"), format_version_ > 1);
    ASSERT_EQ(store->list_trimmed_extents().size(), kTrimmedExtentCount);
    for (const TrimmedExtent& trimmed : store->list_trimmed_extents()) {
      ASSERT_EQ(trimmed.record_count, options.extent_blocks);
    }
  }

  const uint32_t format_version_ = std::get<0>(GetParam());
  const OldJournalState journal_state_ = std::get<1>(GetParam());
  const bool is_damaged_ = journal_state_ == OldJournalState::destroyed_page;
};

TEST_P(MigrationTest, CheckReportsContentsAndWritesNothing) {
  const store::OldDiskReport report = check_disk().value();
  EXPECT_EQ(report.format_version, format_version_);
  EXPECT_EQ(report.needs_salvage, is_damaged_);
  EXPECT_EQ(report.extent_count, is_damaged_ ? 0 : kExtentCount + kTrimmedExtentCount);
  EXPECT_EQ(report.data_block_count, is_damaged_ ? 0 : 4 * kExtentCount);
}

TEST_P(MigrationTest, KeepsAllDataAcrossTwoPowerLossesAtAnyWrites) {
  const MemoryDisk old_image = *disk;
  uint64_t first_write = 0;
  // The repetitions vary the pages that a torn write stores.
  for (int repetition = 0; repetition < 4; ++repetition) {
    for (first_write = 0; *disk = old_image, crash_during_opening(first_write); ++first_write) {
      const MemoryDisk crash_image = *disk;
      bool has_crashed = true;
      for (uint64_t second_write = 0; has_crashed; ++second_write) {
        SCOPED_TRACE(fmt::format("first_write={} second_write={}", first_write, second_write));
        has_crashed = crash_during_opening(second_write);
        ASSERT_NO_FATAL_FAILURE(expect_migrated_store());
        store.reset();
        *disk = crash_image;
      }
    }
  }
  EXPECT_GE(first_write, 5);
}

TEST_P(MigrationTest, WritesBothCopiesOfTheJournal) {
  ASSERT_TRUE(reopen());
  store.reset();
  const MemoryDisk image = *disk;
  for (const uint32_t copy : {0, 1}) {
    for (uint32_t page = 0; page < 2 * layout_.half_page_count; ++page) {
      disk->pages.erase(store::get_copy_offset(layout_, {page % 2}, page / 2, copy) / kPageSize);
    }
    expect_migrated_store();
    store.reset();
    *disk = image;
  }
}

TEST_P(MigrationTest, NeverReturnsToTheOldJournalAfterAnInterruptedSwitch) {
  const Buffer old_superblock = disk->pages.at(1);
  ASSERT_TRUE(reopen());
  disk->pages[1] = old_superblock;
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(write(make_extent(0), make_data_block(9, 3)));
  disk->unreadable_pages = {0, disk->size_bytes / kPageSize - 1};
  expect_migrated_store();
  EXPECT_EQ(read(make_extent(0), 9).value().version.minor, 3);
}

INSTANTIATE_TEST_SUITE_P(OldFormats, MigrationTest,
                         testing::Combine(testing::Values(1U, 2U, 3U),
                                          testing::Values(OldJournalState::first_half,
                                                          OldJournalState::incomplete_checkpoint,
                                                          OldJournalState::complete_checkpoint,
                                                          OldJournalState::one_damaged_copy,
                                                          OldJournalState::destroyed_page)));

using OldDiskTest = MigrationFixture;

TEST_F(OldDiskTest, MigratesEmptyDiskOfEachFormatAndAddsAnEndCopy) {
  for (const uint32_t format_version : {1, 2, 3}) {
    store.reset();
    const store::OldDiskBuilder builder(*disk, format_version, options.extent_blocks);
    ASSERT_TRUE(reopen());
    ASSERT_TRUE(write(make_extent(0), make_data_block(0, 1)));
    for (const uint64_t page_index : {0, 1}) disk->pages.erase(page_index);
    ASSERT_TRUE(reopen());
    EXPECT_FALSE(store->is_salvaged());
    EXPECT_TRUE(has_expected_data(read(make_extent(0), 0).value()));
    EXPECT_EQ(check_disk().error().code, ErrorCode::invalid_argument);
  }
}

TEST_F(OldDiskTest, PowerLossesBesideLongPairedCheckpointCauseNoSalvage) {
  // The last pages of these journals lie where the new format has its second copy.
  const uint32_t middle = layout_.half_page_count / 2;
  for (const uint32_t extent_count : {middle - 1, middle, middle + 1, middle + 8}) {
    for (const bool has_end_marker : {false, true}) {
      store.reset();
      store::OldDiskBuilder builder(*disk, 1, options.extent_blocks);
      for (uint32_t extent = 0; extent < extent_count; ++extent) {
        builder.write_blocks(make_extent(extent), {make_data_block(0, 1)});
      }
      builder.write_checkpoint(extent_count - 1);
      if (has_end_marker) builder.switch_to_format(3);
      builder.write_blocks(make_extent(0), {make_data_block(0, 2)});
      const MemoryDisk old_image = *disk;
      uint64_t first_write = 0;
      for (; *disk = old_image, crash_during_opening(first_write); ++first_write) {
        const MemoryDisk crash_image = *disk;
        bool has_crashed = true;
        for (uint64_t second_write = 0; has_crashed; ++second_write) {
          SCOPED_TRACE(fmt::format("extent_count={} has_end_marker={} writes={},{}", extent_count,
                                   has_end_marker, first_write, second_write));
          has_crashed = crash_during_opening(second_write);
          ASSERT_TRUE(reopen());
          ASSERT_FALSE(store->is_salvaged());
          ASSERT_EQ(read(make_extent(0), 0).value().version.minor, 2);
          ASSERT_EQ(store->list_extents().size(), extent_count);
          store.reset();
          *disk = crash_image;
        }
      }
      EXPECT_GE(first_write, 5);
    }
  }
}

TEST_F(OldDiskTest, MigratesDiskThatStoppedBetweenFormats1And2) {
  for (const bool has_changed_half : {false, true}) {
    store.reset();
    store::OldDiskBuilder builder(*disk, 1, options.extent_blocks);
    builder.write_blocks(make_extent(0), {make_data_block(0, 1)});
    builder.switch_to_format(2);
    builder.write_blocks(make_extent(1), {make_data_block(0, 1)});
    if (has_changed_half) builder.write_checkpoint(1);
    ASSERT_TRUE(reopen());
    EXPECT_FALSE(store->is_salvaged());
    EXPECT_EQ(store->get_usage().used_bytes, 2 * kBlockSize);
  }
}

TEST_F(OldDiskTest, OpeningPositionProvesContinuityOnlyWithoutARollback) {
  store::OldDiskBuilder builder(*disk, 3, options.extent_blocks);
  const MemoryDisk earlier_image = *disk;
  builder.write_blocks(make_extent(0), {make_zero_block(0, 1)});
  for (int restart = 0; restart < 2; ++restart) {
    ASSERT_TRUE(reopen());
    EXPECT_TRUE(store->get_opening_position().includes_position(builder.get_position()));
  }
  store.reset();
  *disk = earlier_image;
  ASSERT_TRUE(reopen());
  EXPECT_FALSE(store->get_opening_position().includes_position(builder.get_position()));
}

TEST_F(OldDiskTest, RefusesDiskOfAnotherClusterWithoutAWrite) {
  const store::OldDiskBuilder builder(*disk, 3, options.extent_blocks);
  options.cluster_id = {9, 9};
  EXPECT_EQ(check_disk().error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(reopen().error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(write_request_count, 0);
}

TEST_F(OldDiskTest, KeepsOldFormatWhileTheDriveLosesJournalWrites) {
  store::OldDiskBuilder builder(*disk, 3, options.extent_blocks);
  builder.write_blocks(make_extent(0), {make_zero_block(0, 1)});
  intercept_request = [&](bool /*is_write*/, uint64_t /*offset*/, uint64_t /*size*/) {
    erase_journal(*disk, 1, 2);
    return Result<void>();
  };
  const Result<void> opened = reopen();
  ASSERT_FALSE(opened);
  EXPECT_EQ(opened.error().code, ErrorCode::unavailable);
  EXPECT_EQ(check_disk().value_or(store::OldDiskReport()).extent_count, 1);
}

/// Extent 0 has a stored entry of epoch 6, and extent 1 has none. The disk has seen revision 100,
/// and an offer of revision 110.
class MigratedJoinTest : public MigrationFixture {
 protected:
  MigratedJoinTest() {
    store::OldDiskBuilder builder(*disk, 3, options.extent_blocks);
    builder.set_map_revision(Revision{100});
    builder.put_value("e" + encode_value(make_extent(0)), encode_value(ExtentEntry{Epoch{6}}));
    builder.put_value("offer", encode_value(Revision{110}));
    for (const uint32_t extent : {0, 1}) {
      builder.write_blocks(make_extent(extent), make_data_blocks(0, 2, 1));
    }
    EVAC_CHECK(reopen());
  }
};

TEST_F(MigratedJoinTest, DataBelongsOnlyToTheJoinOfTheStoredEntry) {
  EXPECT_FALSE(store->has_former_join(make_extent(0), {}));
  EXPECT_FALSE(store->has_former_join(make_extent(0), {Epoch{6}, Revision{90}}));
  // A join of map format 2 has no revision.
  EXPECT_TRUE(store->has_former_join(make_extent(0), {Epoch{7}}));
}

TEST_F(MigratedJoinTest, DataWithoutStoredEntryBelongsToNoJoinAfterTheLastCommit) {
  EXPECT_FALSE(store->has_former_join(make_extent(1), {Epoch{6}, Revision{109}}));
  EXPECT_TRUE(store->has_former_join(make_extent(1), {Epoch{6}, Revision{110}}));
}

TEST_F(MigratedJoinTest, SalvageKeepsMigratedBlocksOnlyForTheirJoin) {
  store->join_extent(make_extent(1), {Epoch{8}, Revision{120}});
  for (const uint32_t extent : {1, 0}) {
    ASSERT_TRUE(write(make_extent(extent), make_data_block(5, 2)));
  }
  erase_journal(*disk);
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->get_summary(make_extent(0)).data_block_count, 3);
  EXPECT_EQ(store->get_summary(make_extent(1)).data_block_count, 1);
}

}  // namespace
}  // namespace evac::migration_test
