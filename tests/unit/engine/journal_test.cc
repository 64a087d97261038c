#include <gtest/gtest.h>

#include "disk/engine/block_writer.h"
#include "disk/engine/slot.h"
#include "disk/engine/startup_io.h"
#include "support/journal_damage.h"
#include "support/store_fixture.h"

namespace evac::journal_test {
namespace {

class JournalTest : public testing::Test, protected StoreFixture {
 protected:
  JournalTest() : StoreFixture(64 * kMiB, 64) { EVAC_CHECK(reopen()); }

  /// Each zero block takes one journal page.
  void commit_pages(uint64_t count) {
    for (; count > 0; --count) ASSERT_TRUE(write(extent_, make_zero_block(63, ++counter_)));
  }

  uint64_t get_page_index(uint32_t half, uint32_t page_index, uint32_t copy) const {
    return store::get_copy_offset(layout_, {half}, page_index, copy) / kPageSize;
  }

  void corrupt_block(uint32_t index, uint64_t counter) {
    const auto header = std::ranges::find_if(disk->pages, [&](const auto& page) {
      const auto parsed = store::parse_slot_header(store->get_uuid(), page.second);
      return parsed && parsed->key.index == index && parsed->version.minor == counter;
    });
    disk->corrupt_byte(header->first * kPageSize + 10000);
  }

  uint32_t scrub_journal() { return runtime.run(store->scrub_journal()).value(); }

  Result<void> read_back_journal() {
    return runtime.run(store->read_back_journal(IoPriority::evacuation));
  }

  void expect_complete_journal() {
    ASSERT_TRUE(reopen());
    EXPECT_FALSE(store->is_salvaged());
    EXPECT_EQ(read(extent_, 63)->version.minor, counter_);
  }

  const store::Layout layout_{{.size_bytes = 64 * kMiB}};
  const ExtentId extent_ = make_extent(0);
  uint64_t counter_ = 0;
};

TEST_F(JournalTest, FailsReadOfWriteThatIsDamagedDirectlyAfterItsAcknowledgement) {
  model = DiskModel::hdd;
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(write(extent_, make_data_block(5, 1)));
  ASSERT_TRUE(write(extent_, make_data_block(5, 2)));
  corrupt_block(5, 2);
  ASSERT_TRUE(reopen());
  EXPECT_EQ(read(extent_, 5).error().code, ErrorCode::corrupt);
  EXPECT_EQ(store->get_block_info(extent_, 5).version.minor, 2);
}

TEST_F(JournalTest, SalvagesWriteIfBothCopiesOfLastCommitAreDestroyed) {
  // The loop includes the first commit of the disk, and the first and last one of each half.
  for (counter_ = 1; counter_ < 2 * layout_.half_page_count + 5; ++counter_) {
    SCOPED_TRACE(fmt::format("counter={}", counter_));
    const MemoryDisk previous_image = *disk;
    ASSERT_TRUE(write(extent_, make_data_block(0, counter_)));
    const MemoryDisk image = *disk;
    store.reset();
    for (const auto& [index, page] : image.pages) {
      const auto previous = previous_image.pages.find(index);
      if (index < get_page_index(2, 0, 0) &&
          (previous == previous_image.pages.end() ||
           !std::ranges::equal(previous->second.get_span(), page.get_span()))) {
        disk->pages.erase(index);
      }
    }
    ASSERT_TRUE(reopen());
    ASSERT_EQ(store->get_block_info(extent_, 0).version.minor, counter_);
    ASSERT_TRUE(store->is_salvaged());
    store.reset();
    *disk = image;
    ASSERT_TRUE(reopen());
  }
}

TEST_F(JournalTest, RestoresEndMarkersAfterCommitThatLacksThem) {
  commit_pages(1);
  const Buffer end_marker = disk->pages.at(get_page_index(0, 2, 1));
  commit_pages(1);
  store.reset();
  // A power loss has ended the first copy's write before its end marker.
  disk->pages[get_page_index(0, 2, 1)] = end_marker;
  for (const uint32_t copy : {0, 1}) disk->pages.erase(get_page_index(0, 3, copy));
  for (int count = 0; count < 2; ++count) {
    expect_complete_journal();
    runtime.run_for(1s);
  }
}

TEST_F(JournalTest, SalvagesWriteIfLateCommitOfEarlierOpeningReplacesItsFirstCopy) {
  const MemoryDisk first_image = *disk;
  ASSERT_TRUE(write(extent_, make_zero_block(1, 1)));
  const MemoryDisk late_image = *disk;
  store.reset();
  *disk = first_image;
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(write(extent_, make_data_block(0, 2)));
  for (const uint64_t index : {get_page_index(0, 1, 0), get_page_index(0, 2, 0)}) {
    disk->pages[index] = late_image.pages.at(index);
  }
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->get_block_info(extent_, 0).version.minor, 2);
  EXPECT_TRUE(store->is_salvaged());
}

TEST_F(JournalTest, WritesNothingWhileIdle) {
  for (const Block& block : make_data_blocks(0, 3, 1)) ASSERT_TRUE(write(extent_, block));
  runtime.run_for(1s);
  write_request_count = 0;
  EXPECT_EQ(scrub_journal(), 0);
  runtime.run_for(1h);
  EXPECT_EQ(write_request_count, 0);
}

TEST_F(JournalTest, OpensWithBadSectorsAnywhereInJournal) {
  commit_pages(layout_.half_page_count + 20);
  const MemoryDisk image = *disk;
  for (uint64_t page = 0; page < get_page_index(2, 0, 0); ++page) {
    SCOPED_TRACE(fmt::format("page={}", page));
    store.reset();
    *disk = image;
    for (uint64_t count = 0; count < 16; ++count) disk->unreadable_pages.insert(page + count);
    expect_complete_journal();
  }
}

TEST_F(JournalTest, CommitsWhileOneCopyCannotBeWritten) {
  intercept_request = [&](bool is_write, uint64_t offset, uint64_t /*size*/) -> Result<void> {
    if (!is_write || offset / kPageSize != get_page_index(0, 3, 0)) return {};
    return make_error(ErrorCode::io_error, "offset={} cannot be written", offset);
  };
  commit_pages(5);
  disk->unreadable_pages.insert(get_page_index(0, 3, 0));
  expect_complete_journal();
}

TEST_F(JournalTest, ScrubReplacesDamagedCopyWithTheOther) {
  commit_pages(100);
  for (const uint32_t copy : {0, 1, 0}) {
    for (const uint32_t page : {0, 70, 100}) disk->pages.erase(get_page_index(0, page, copy));
    EXPECT_EQ(scrub_journal(), 3);
    EXPECT_EQ(scrub_journal(), 0);
  }
  expect_complete_journal();
}

TEST_F(JournalTest, ScrubRewritesJournalWhenBothCopiesAreDamaged) {
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  commit_pages(20);
  erase_journal(*disk);
  EXPECT_GT(scrub_journal(), 40);
  expect_complete_journal();
  EXPECT_TRUE(has_expected_data(read(extent_, 0).value()));
}

TEST_F(JournalTest, ReadBackNeedsOneCopyAndReadsEachPageOnce) {
  commit_pages(100);
  disk->pages.erase(get_page_index(0, 70, 0));
  EXPECT_TRUE(read_back_journal());
  commit_pages(1);
  read_byte_count = 0;
  EXPECT_TRUE(read_back_journal());
  EXPECT_TRUE(read_back_journal());
  EXPECT_EQ(read_byte_count, kPageSize);
}

TEST_F(JournalTest, ConcurrentReadBacksShareTheirReadsAndRepairADamagedCopy) {
  commit_pages(100);
  disk->pages.erase(get_page_index(0, 70, 0));
  read_byte_count = 0;
  ASSERT_TRUE(runtime.run(run_concurrently(
      8, 8, [&](size_t) { return store->read_back_journal(IoPriority::repair); })));
  EXPECT_LE(read_byte_count, (100 + store::kMaximumAttempts + 1) * kPageSize);
  EXPECT_EQ(scrub_journal(), 0);
}

TEST_F(JournalTest, ReadBackFindsADroppedCommitAtAnyPositionAndRewritesTheJournal) {
  // With this index, a checkpoint takes several commits, during which both halves are needed.
  std::vector<Block> blocks(64);
  for (uint32_t index = 0; index < 64; ++index) blocks[index] = {index, {UINT64_MAX, index + 1}};
  for (uint32_t index = 1; index <= 60; ++index) {
    ASSERT_TRUE(write_batch(make_extent(index), blocks));
  }
  ASSERT_TRUE(reopen());
  const MemoryDisk image = *disk;
  for (uint32_t count = 0; count < layout_.half_page_count + 10; ++count) {
    SCOPED_TRACE(fmt::format("count={}", count));
    store.reset();
    *disk = image;
    ASSERT_TRUE(reopen());
    commit_pages(count);
    const MemoryDisk earlier_image = *disk;
    commit_pages(1);
    *disk = earlier_image;
    commit_pages(1);
    // A checkpoint that has since replaced the dropped commit makes it harmless.
    if (!read_back_journal()) EXPECT_TRUE(read_back_journal());
    expect_complete_journal();
  }
}

TEST_F(JournalTest, OpeningCompletesSecondCopyOfLastCommit) {
  commit_pages(3);
  disk->pages.erase(get_page_index(0, 3, 1));
  expect_complete_journal();
  runtime.run_for(1ms);
  disk->pages.erase(get_page_index(0, 3, 0));
  expect_complete_journal();
}

TEST_F(JournalTest, RecognizesDamageToBothCopiesOfLastCommit) {
  commit_pages(3);
  for (const uint32_t copy : {0, 1})
    disk->corrupt_byte(get_page_index(0, 3, copy) * kPageSize + 30);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->is_salvaged());
}

TEST_F(JournalTest, DoesNotTakeOlderHalfForJournal) {
  commit_pages(layout_.half_page_count + 20);
  erase_journal(*disk, 1, 2);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->is_salvaged());
}

TEST_F(JournalTest, SalvagesHighestVersionOfEachBlock) {
  for (uint64_t counter = 1; counter <= 2; ++counter) {
    ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 8, counter)));
  }
  commit_pages(200);
  corrupt_block(7, 2);
  for (const uint32_t copy : {0, 1}) disk->pages.erase(get_page_index(1, 30, copy));
  faults.read_error_rate = 0.3;
  for (int restart = 0; restart < 2; ++restart) {
    read_byte_count = 0;
    ASSERT_TRUE(reopen());
    EXPECT_EQ(read_byte_count > disk->size_bytes / 2, restart == 0);
    EXPECT_TRUE(store->is_salvaged());
    for (uint32_t index = 0; index < 7; ++index) {
      EXPECT_EQ(read(extent_, index).value().version.minor, 2);
    }
    EXPECT_EQ(read(extent_, 7).error().code, ErrorCode::corrupt);
  }
}

TEST_F(JournalTest, StoresAWriteAgainWhoseSalvagedSlotIsDamaged) {
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 8, 1)));
  commit_pages(200);
  corrupt_block(7, 1);
  for (const uint32_t copy : {0, 1}) disk->pages.erase(get_page_index(1, 30, copy));
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(store->is_salvaged());
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(7, 1, 1)));
  EXPECT_TRUE(read(extent_, 7));
}

TEST_F(JournalTest, WritesNothingWhileMostOfDiskIsUnreadable) {
  commit_pages(3);
  for (uint64_t page = 2; page < 8192; ++page) disk->unreadable_pages.insert(page);
  write_request_count = 0;
  EXPECT_EQ(reopen().error().code, ErrorCode::io_error);
  EXPECT_EQ(write_request_count, 0);
  disk->unreadable_pages.clear();
  expect_complete_journal();
}

TEST_F(JournalTest, SkipsOptionalRecordsAndFieldsAndRefusesUnknownRequiredRecord) {
  const auto write_record = [&, uuid = store->get_uuid()](const store::JournalRecord& record) {
    Encoder encoder;
    encoder.encode(record);
    encoder.add_tagged_field(0, 99, "future");
    store.reset();
    erase_journal(*disk);
    const Buffer page = disk->pages[get_page_index(0, 0, 0)] =
        store::build_journal_page(uuid, {}, {encode_value(encoder.body + encoder.tagged_fields)});
    disk->pages[get_page_index(0, 1, 0)] =
        store::build_end_marker(uuid, 1, store::get_page_prefix(page).checksum);
  };
  for (const uint8_t type : {uint8_t{0}, store::kFirstOptionalRecordType}) {
    write_record({.type = store::RecordType{type}});
    expect_complete_journal();
  }
  const std::vector<store::JournalRecord> refused_records{
      {.type = store::RecordType{99}}, {.type = store::RecordType::put, .layer = 1}};
  for (const store::JournalRecord& record : refused_records) {
    write_record(record);
    const Result<void> opened = reopen();
    ASSERT_FALSE(opened);
    EXPECT_EQ(opened.error().code, ErrorCode::invalid_argument);
  }
}

}  // namespace
}  // namespace evac::journal_test
