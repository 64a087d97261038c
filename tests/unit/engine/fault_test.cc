#include <gmock/gmock.h>

#include "disk/engine/journal_page.h"
#include "disk/engine/slot.h"
#include "support/store_fixture.h"

namespace evac::fault_test {
namespace {

using testing::HasSubstr;

class StoreFaultTest : public testing::Test, protected StoreFixture {
 protected:
  StoreFaultTest() : StoreFixture(64 * kMiB, 64) { EVAC_CHECK(reopen()); }

  uint64_t find_slot_offset(uint32_t index, uint64_t counter) {
    for (const auto& [page_index, page] : disk->pages) {
      const auto header = store::parse_slot_header(store->get_uuid(), page);
      if (header && header->key.index == index && header->version.minor == counter) {
        return page_index * kPageSize;
      }
    }
    ADD_FAILURE() << "no slot holds index=" << index << " counter=" << counter;
    return 0;
  }

  /// Each zero block takes one journal page.
  void commit_pages(uint64_t count) {
    for (uint64_t counter = 1; counter <= count; ++counter) {
      ASSERT_TRUE(write(extent_, make_zero_block(0, counter)));
    }
  }

  void corrupt_journal_copy(uint32_t half, uint32_t page_index, uint32_t copy) {
    disk->corrupt_byte(store::get_copy_offset(layout_, {half}, page_index, copy) + 20);
  }

  void expect_refusal(const std::string& message) {
    store.reset();
    write_request_count = 0;
    const Result<void> result = reopen();
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr(message));
    EXPECT_EQ(write_request_count, 0);
  }

  const store::Layout layout_{{.size_bytes = 64 * kMiB}};
  const ExtentId extent_ = make_extent(0);
};

TEST_F(StoreFaultTest, MarksDamagedBlockAndAcceptsEqualVersion) {
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 3, 1)));
  disk->corrupt_byte(find_slot_offset(1, 1) + 10000);
  EXPECT_EQ(runtime.run(store->read_blocks(extent_, {0, 1, 2}, IoPriority::scrub)).size(), 2);
  EXPECT_EQ(read(extent_, 1).error().code, ErrorCode::corrupt);
  EXPECT_EQ(store->get_block_info(extent_, 1).state, BlockState::corrupt);
  EXPECT_EQ(store->get_summary(extent_).corrupt_block_count, 1);
  EXPECT_EQ(store->list_corrupt_extents(), std::vector{extent_});
  const uint64_t error_count = store->get_statistics().faults.checksum_errors;
  EXPECT_GT(error_count, 0);
  EXPECT_FALSE(read(extent_, 1));
  EXPECT_EQ(store->get_statistics().faults.checksum_errors, error_count);

  ASSERT_TRUE(write(extent_, make_data_block(1, 1)));
  EXPECT_TRUE(store->list_corrupt_extents().empty());
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(has_expected_data(read(extent_, 1).value()));
}

TEST(StoreReadErrorTest, TracksManyUnreadableBlocksUntilTheyAreRewritten) {
  constexpr uint32_t kExtentBlocks = 64;
  constexpr uint32_t kExtentCount = 512;
  StoreFixture fixture(4 * kGiB, kExtentBlocks);
  ASSERT_TRUE(fixture.reopen());
  fixture.intercept_request = [](bool is_write, uint64_t offset, uint64_t) -> Result<void> {
    if (is_write || offset == 0) return {};
    return make_error(ErrorCode::io_error, "offset={} is unreadable", offset);
  };
  for (uint32_t extent_index = 0; extent_index < kExtentCount; ++extent_index) {
    const ExtentId extent = make_extent(extent_index);
    ASSERT_TRUE(fixture.write_batch(extent, make_data_blocks(0, kExtentBlocks, 1)));
    for (uint32_t index = 0; index < kExtentBlocks; ++index) {
      ASSERT_FALSE(fixture.read(extent, index));
    }
    ASSERT_TRUE(fixture.write(extent, make_data_block(0, 1)));
  }
  for (uint32_t extent_index = 0; extent_index < kExtentCount; ++extent_index) {
    const ExtentId extent = make_extent(extent_index);
    for (uint32_t index = 0; index < kExtentBlocks; ++index) {
      ASSERT_EQ(fixture.store->get_read_error_duration(extent, index).has_value(), index != 0);
    }
  }
}

TEST_F(StoreFaultTest, DetectsMisdirectedWrite) {
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 2, 1)));
  const uint64_t source = find_slot_offset(0, 1) / kPageSize;
  const uint64_t target = find_slot_offset(1, 1) / kPageSize;
  for (uint64_t page = 0; page < store::kSlotSize / kPageSize; ++page) {
    disk->pages.at(target + page) = disk->pages.at(source + page);
  }
  EXPECT_EQ(read(extent_, 1).error().code, ErrorCode::corrupt);
}

TEST_F(StoreFaultTest, ClearsCorruptMarkWhenReadSucceedsAgain) {
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  // The first copy of the superblock is unreadable too.
  intercept_request = [slot_offset = find_slot_offset(0, 1)](bool /*is_write*/, uint64_t offset,
                                                             uint64_t /*size*/) -> Result<void> {
    if (offset != 0 && offset != slot_offset) return {};
    return make_error(ErrorCode::io_error, "unreadable sector at offset={}", offset);
  };
  EXPECT_EQ(read(extent_, 0).error().code, ErrorCode::corrupt);
  EXPECT_EQ(store->list_corrupt_extents(), std::vector{extent_});
  intercept_request = nullptr;
  EXPECT_TRUE(read(extent_, 0));
  EXPECT_TRUE(store->list_corrupt_extents().empty());
}

TEST_F(StoreFaultTest, MarksNoBlockWhileWholeDeviceFailsReads) {
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  for (const FaultInjection& injection :
       {FaultInjection{.read_error_rate = 1}, FaultInjection{.read_error_rate = 0.95},
        FaultInjection{.corruption_rate = 1}}) {
    ASSERT_TRUE(store->get_device().inject_faults(injection));
    size_t failure_count = 0;
    for (int attempt = 0; attempt < 100; ++attempt) {
      if (const Result<Block> block = read(extent_, 0); !block) {
        EXPECT_EQ(block.error().code, ErrorCode::corrupt);
        ++failure_count;
      }
      ASSERT_TRUE(store->list_corrupt_extents().empty());
    }
    EXPECT_GT(failure_count, 0);
    ASSERT_TRUE(store->get_device().inject_faults({.heal = true}));
    EXPECT_TRUE(read(extent_, 0));
  }
}

TEST_F(StoreFaultTest, LosesNothingAtErrorRateOfOneHalf) {
  faults = {.read_error_rate = 0.5, .write_error_rate = 0.5};
  for (uint64_t counter = 1; counter < 20; ++counter) {
    ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 32, counter)));
    for (const Block& block : make_data_blocks(32, 32, counter)) ASSERT_TRUE(write(extent_, block));
    ASSERT_TRUE(reopen());
    for (uint32_t index = 0; index < 64; ++index) {
      ASSERT_EQ(read(extent_, index).value().version.minor, counter);
    }
  }
  EXPECT_GT(store->get_statistics().faults.read_errors, 0);
}

TEST_F(StoreFaultTest, OpensAndServesNoWrongDataUnderSilentCorruption) {
  faults = {.corruption_rate = 0.5};
  uint64_t counter = 0;
  uint64_t readable_count = 0;
  for (int restart = 0; restart < 30; ++restart) {
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(write(extent_, make_data_block(get_random().draw_below(64), ++counter)));
    }
    ASSERT_TRUE(reopen());
    for (uint32_t index = 0; index < 64; ++index) {
      const Result<Block> block = read(extent_, index);
      if (!block || block->version == Version{}) continue;
      ASSERT_TRUE(has_expected_data(*block));
      ++readable_count;
    }
  }
  EXPECT_GT(readable_count, 30 * 64 / 3);
}

TEST_F(StoreFaultTest, AvoidsSlotThatCannotBeWritten) {
  intercept_request = [&](bool is_write, uint64_t offset, uint64_t /*size*/) -> Result<void> {
    if (is_write && offset == layout_.get_slot_offset(0)) {
      return make_error(ErrorCode::io_error, "bad");
    }
    return {};
  };
  ASSERT_TRUE(write(extent_, make_data_block(0, 1)));
  EXPECT_GT(store->get_statistics().faults.write_errors, 0);
}

TEST_F(StoreFaultTest, ResumesWhenPersistentWriteErrorsEnd) {
  ASSERT_TRUE(store->get_device().inject_faults({.write_error_rate = 1}));
  EXPECT_EQ(write(extent_, make_data_block(0, 1)).error().code, ErrorCode::io_error);
  EXPECT_EQ(write(extent_, make_zero_block(1, 1)).error().code, ErrorCode::io_error);
  EXPECT_TRUE(store->list_extents().empty());
  ASSERT_TRUE(store->get_device().inject_faults({.heal = true}));
  runtime.run_for(1s);
  EXPECT_TRUE(write(extent_, make_data_block(0, 1)));
}

TEST_F(StoreFaultTest, FailsEveryRequestOnDeadDevice) {
  ASSERT_TRUE(store->get_device().inject_faults({.fail = true}));
  EXPECT_TRUE(store->has_failed());
  EXPECT_EQ(read(extent_, 0).error().code, ErrorCode::io_error);
  EXPECT_EQ(write(extent_, make_zero_block(0, 1)).error().code, ErrorCode::io_error);
  faults.is_dead = true;
  expect_refusal("dead");
}

TEST_F(StoreFaultTest, SurvivesDamageToOneCopyOfEveryMetadataPage) {
  commit_pages(200);
  disk->corrupt_byte(20);
  for (uint32_t page = 0; page < layout_.half_page_count; ++page) {
    corrupt_journal_copy(0, page, page % 2);
    corrupt_journal_copy(1, page, page % 2);
  }
  ASSERT_TRUE(reopen());
  EXPECT_EQ(read(extent_, 0)->version.minor, 200);
}

TEST_F(StoreFaultTest, IgnoresLeftoverPageOfTornCommit) {
  commit_pages(1);
  std::vector<Task<Result<void>>> writes;
  writes.reserve(500);
  for (uint32_t extent = 1; extent <= 500; ++extent) {
    writes.push_back(store->write_block(make_extent(extent), make_zero_block(0, 1),
                                        IoPriority::client, SpaceClass::client));
  }
  runtime.run(wait_for_all(std::move(writes)));
  ASSERT_TRUE(disk->pages.contains(store::get_copy_offset(layout_, {0}, 3, 0) / kPageSize));
  for (const uint32_t copy : {0, 1}) {
    disk->pages.erase(store::get_copy_offset(layout_, {0}, 2, copy) / kPageSize);
  }
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(write(extent_, make_zero_block(1, 1)));
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->list_extents(), std::vector{extent_});
}

TEST_F(StoreFaultTest, RecognizesDamageInMiddleOfJournal) {
  commit_pages(20);
  for (const uint32_t copy : {0, 1}) corrupt_journal_copy(0, 10, copy);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->is_salvaged());
}

TEST_F(StoreFaultTest, RecognizesDamageToFirstPageOfNewerHalf) {
  commit_pages(layout_.half_page_count + 20);
  for (const uint32_t copy : {0, 1}) corrupt_journal_copy(1, 0, copy);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->is_salvaged());
}

TEST_F(StoreFaultTest, RefusesDamagedSuperblock) {
  commit_pages(1);
  for (const uint64_t offset : store->get_superblock().list_copy_offsets())
    disk->pages.erase(offset / kPageSize);
  expect_refusal("not blank");
}

TEST_F(StoreFaultTest, RefusesForeignDataAtEitherEnd) {
  for (const uint64_t offset : {size_t{510}, 64 * kMiB - 512}) {
    disk->pages.clear();
    disk->corrupt_byte(offset);
    expect_refusal("not blank");
  }
}

TEST_F(StoreFaultTest, RefusesOtherClusterExtentSizeDeviceSizeAndFormat) {
  disk->size_bytes /= 2;
  expect_refusal("size_bytes=33554432");
  disk->size_bytes *= 2;
  options.extent_blocks = 128;
  expect_refusal("extent_blocks=128");
  options.cluster_id = {9, 9};
  expect_refusal("cluster_id=");
  disk->pages[0] = store::build_page(store::PageType::superblock, {},
                                     encode_value(store::Superblock{.format_version = 5}));
  expect_refusal("format_version=5");
  disk->size_bytes = kMiB;
  expect_refusal("below the minimum");
}

}  // namespace
}  // namespace evac::fault_test
