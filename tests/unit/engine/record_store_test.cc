#include <gtest/gtest.h>

#include "support/store_fixture.h"

namespace evac::record_store_test {
namespace {

TEST(RecordStoreTest, RecoversPrefixOfChangesAcrossPowerLossesAndRotations) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    StoreFixture fixture(64 * kMiB, 16, DiskModel::none, seed);
    fixture.device_options.maximum_latency = 1ms;
    Random random(seed);
    // The states since the last completed commit.
    std::vector<RecordStore::Records> states(1);
    const auto change_records = [&]() -> Task<void> {
      for (RecordStore& records = fixture.store->get_records();;) {
        const std::string key = fmt::format("key-{}", random.draw_below(24));
        const std::string value(random.draw_below(random.draw_bool(0.5) ? 3 : 10'000),
                                static_cast<char>(random()));
        if (random.draw_bool(0.1)) {
          records.erase_record(key);
        } else if (records.put_record(key, value)) {
          EXPECT_EQ(records.list_records().at(key), value);
        }
        states.push_back(records.list_records());
        if (random.draw_bool(0.5)) continue;
        EXPECT_TRUE(co_await records.commit_records());
        states.erase(states.begin(), states.end() - 1);
      }
    };
    for (int crash = 0; crash < 100; ++crash) {
      ASSERT_TRUE(fixture.reopen());
      const RecordStore::Records& recovered = fixture.store->get_records().list_records();
      ASSERT_NE(std::ranges::find(states, recovered), states.end());
      states = {recovered};
      TaskScope writer;
      writer.spawn(change_records());
      fixture.runtime.run_for(Duration(random.draw_below(20'000'000)));
    }
    EXPECT_GT(states.back().size(), 12);
  }
}

TEST(RecordStoreTest, RefusesRecordsAboveCapacityAndKeepsRotating) {
  StoreFixture fixture(8 * kMiB, 16);
  ASSERT_TRUE(fixture.reopen());
  RecordStore& records = fixture.store->get_records();
  EXPECT_EQ(records.put_record(std::string(129, 'k'), "").error().code,
            ErrorCode::invalid_argument);
  Result<void> result;
  for (int index = 0; result; ++index) {
    result = records.put_record(std::to_string(index), std::string(100, 'v'));
    ASSERT_TRUE(fixture.runtime.run(records.commit_records()));
  }
  EXPECT_EQ(result.error().code, ErrorCode::no_space);
  EXPECT_LT(records.get_free_bytes(), 130);
  for (int count = 0; count < 200; ++count) {
    ASSERT_TRUE(records.put_record("0", fmt::format("{:100}", count)));
    ASSERT_TRUE(fixture.runtime.run(records.commit_records()));
  }
  const RecordStore::Records expected = records.list_records();
  ASSERT_TRUE(fixture.reopen());
  EXPECT_EQ(fixture.store->get_records().list_records(), expected);
}

TEST(RecordStoreTest, CommitsWithinOneSecondWithoutRequest) {
  StoreFixture fixture(8 * kMiB, 16, DiskModel::hdd);
  ASSERT_TRUE(fixture.reopen());
  ASSERT_TRUE(fixture.store->get_records().put_record("key", "value"));
  fixture.runtime.run_for(1s);
  ASSERT_TRUE(fixture.reopen());
  EXPECT_EQ(fixture.store->get_records().list_records().at("key"), "value");
}

}  // namespace
}  // namespace evac::record_store_test
