#include <gtest/gtest.h>

#include "disk/engine/metadata.h"
#include "support/store_fixture.h"

namespace evac::journal_overflow_test {
namespace {

constexpr uint32_t kDropCount = 200'000;

class JournalOverflowTest : public testing::Test, protected StoreFixture {
 protected:
  JournalOverflowTest() : StoreFixture(8 * kMiB, 4, DiskModel::ssd) {
    EVAC_CHECK(reopen() && write(extent_, make_data_block(0, 1)));
  }

  void expect_working_disk() {
    ASSERT_TRUE(write(extent_, make_zero_block(1, ++counter_)));
    ASSERT_TRUE(reopen());
    EXPECT_FALSE(store->is_salvaged());
    EXPECT_TRUE(has_expected_data(read(extent_, 0).value()));
    EXPECT_EQ(read(extent_, 1)->version.minor, counter_);
  }

  const ExtentId extent_ = make_extent(0);
  uint64_t counter_ = 0;
};

TEST_F(JournalOverflowTest, SurvivesDropsOfEmptyExtentsDuringAWrite) {
  ASSERT_TRUE(runtime.run(run_concurrently(2, 2, [&](size_t index) -> Task<Result<void>> {
    if (index == 0) {
      co_return co_await store->write_block(extent_, make_data_block(2, 1), IoPriority::client,
                                            SpaceClass::client);
    }
    co_await sleep_for(50us);
    for (uint32_t extent = 1; extent <= kDropCount; ++extent)
      store->drop_extent(make_extent(extent));
    co_return {};
  })));
  expect_working_disk();
}

TEST_F(JournalOverflowTest, SurvivesReplacementOfFullIndexAndAllRecordsAtAnyJournalPosition) {
  const auto fill_records = [&] {
    while (store->get_records().put_record(fmt::format("{:0100}", ++counter_), "")) {
    }
  };
  for (uint32_t commit_count = 0; commit_count < 32 && !HasFailure(); ++commit_count) {
    SCOPED_TRACE(fmt::format("commit_count={}", commit_count));
    fill_records();
    ASSERT_FALSE(runtime.run(run_concurrently(kDropCount, 64, [&](size_t index) {
      return store->write_block({VolumeId{1U << 30U}, static_cast<uint32_t>(~index)},
                                make_zero_block(0, 1), IoPriority::repair, SpaceClass::repair);
    })));
    for (uint32_t count = 0; count < commit_count; ++count) {
      ASSERT_TRUE(write(extent_, make_data_block(0, ++counter_)));
    }
    for (const ExtentId extent : store->list_extents()) {
      if (extent != extent_) store->drop_extent(extent);
    }
    RecordStore& records = store->get_records();
    while (!records.list_records().empty()) {
      records.erase_record(std::string(records.list_records().begin()->first));
    }
    fill_records();
    expect_working_disk();
  }
}

TEST_F(JournalOverflowTest, RecoversJournalThatAnOlderReleaseHasOverflowed) {
  const store::Layout layout(store->get_superblock());
  store.reset();
  {
    MemoryDevice device(disk);
    store::IoScheduler scheduler(device);
    store::Metadata metadata(layout, scheduler,
                             runtime.run(store::recover_state(device, layout)).value());
    store::JournalWriter& journal = metadata.get_journal();
    for (uint32_t extent = 1; extent <= kDropCount; ++extent) {
      journal.append_record({.type = store::RecordType::drop, .extent = make_extent(extent)});
    }
    ASSERT_FALSE(runtime.run(journal.commit(journal.get_appended_position())));
  }
  ASSERT_TRUE(reopen());
  expect_working_disk();
}

}  // namespace
}  // namespace evac::journal_overflow_test
