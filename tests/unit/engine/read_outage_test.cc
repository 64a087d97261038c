#include <gtest/gtest.h>

#include "disk/device/forwarding_device.h"
#include "support/journal_damage.h"
#include "support/old_disk_builder.h"

namespace evac::read_outage_test {
namespace {

enum class OutageKind : uint8_t { errors, zeros, garbage };

/// Affects all reads whose number is in [start, end).
struct ReadOutage {
  OutageKind kind = OutageKind::errors;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t read_count = 0;
};

class OutageDevice final : public ForwardingDevice {
 public:
  OutageDevice(Device& inner, ReadOutage& outage) : ForwardingDevice(inner), outage_(outage) {}

  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    const uint64_t number = outage_.read_count++;
    if (number < outage_.start || number >= outage_.end) {
      co_return co_await inner_->read(offset, destination);
    }
    if (outage_.kind == OutageKind::errors) co_return make_error(ErrorCode::io_error, "outage");
    std::memset(destination.data(), outage_.kind == OutageKind::zeros ? 0 : 0x5A,
                destination.size());
    co_return {};
  }

 private:
  ReadOutage& outage_;
};

class ArmedSlotTest : public testing::Test, protected StoreFixture {
 protected:
  ArmedSlotTest() : StoreFixture(8 * kMiB, 4) {
    old_disk_.write_blocks(extent_, {make_data_block(0, 1)});
  }

  /// Stores each block in its slot as release 0.2 does: without a hash or a journal record.
  void write_armed_slots(const std::map<uint32_t, Block>& blocks) {
    for (const auto& [slot, block] : blocks) old_disk_.write_armed_slot(slot, extent_, block);
  }

  void expect_block(uint32_t index, uint64_t counter) {
    const Result<Block> block = read(extent_, index);
    ASSERT_TRUE(block) << block.error().message;
    ASSERT_EQ(block->version.minor, counter);
    EXPECT_TRUE(has_expected_data(*block));
  }
  void TearDown() override { store.reset(); }

  const ExtentId extent_ = make_extent(0);
  const store::Layout layout_{{.size_bytes = 8 * kMiB}};
  MemoryDevice device_{disk};
  store::OldDiskBuilder old_disk_{*disk, 2, options.extent_blocks};
};

TEST_F(ArmedSlotTest, MarksBlockCorruptWhenDamagedArmedWriteExposesReusedSlot) {
  write_armed_slots({{1, make_data_block(0, 2)}, {0, make_data_block(2, 1)}});
  disk->corrupt_byte(layout_.get_slot_offset(1) + 10000);
  ASSERT_TRUE(reopen());
  EXPECT_EQ(read(extent_, 0).error().code, ErrorCode::corrupt);
  expect_block(2, 1);
}

TEST_F(ArmedSlotTest, TornWriteLeavesPreviousVersion) {
  write_armed_slots({{1, make_data_block(0, 2)}});
  disk->corrupt_byte(layout_.get_slot_offset(1) + 10000);
  ASSERT_TRUE(reopen());
  expect_block(0, 1);
}

TEST_F(ArmedSlotTest, UnreadableSlotMakesTheDiskDependOnItsPeers) {
  write_armed_slots({{1, make_data_block(0, 2)}});
  disk->unreadable_pages = {layout_.get_slot_offset(1) / kPageSize};
  for (int restart = 0; restart < 2; ++restart) {
    ASSERT_TRUE(reopen());
    EXPECT_TRUE(store->is_salvaged());
    runtime.run_for(1s);
  }
}

class ReadOutageTest : public ArmedSlotTest, public testing::WithParamInterface<OutageKind> {
 protected:
  void open_during_outage(uint64_t start, uint64_t length) {
    outage_ = {GetParam(), start, start + length};
    for (int attempt = 0; !store; ++attempt) {
      ASSERT_LT(attempt, 1000);
      auto opened =
          runtime.run(open_block_store(std::make_unique<OutageDevice>(device_, outage_), options));
      if (opened) {
        store = *std::move(opened);
      } else if (GetParam() == OutageKind::errors) {
        ASSERT_EQ(opened.error().code, ErrorCode::unavailable) << opened.error().message;
      }
    }
  }

  /// Calls `verify` after an outage from each read of the opening on.
  void run_outages(std::initializer_list<uint64_t> lengths, const std::function<void()>& verify) {
    store.reset();
    const MemoryDisk image = *disk;
    open_during_outage(0, 0);
    const uint64_t read_count = outage_.read_count;
    for (const uint64_t length : lengths) {
      for (uint64_t start = 0; start < read_count && !HasFailure(); ++start) {
        SCOPED_TRACE(fmt::format("start={} length={}", start, length));
        store.reset();
        *disk = image;
        ASSERT_NO_FATAL_FAILURE(open_during_outage(start, length));
        outage_ = {};
        verify();
      }
    }
  }

  void expect_both_writes_after_outages() {
    run_outages({1, 2, 3, 4, 6, 9, 20, 64, 100, 200, 700}, [&] {
      EXPECT_FALSE(store->is_salvaged());
      expect_block(0, 2);
      expect_block(1, 1);
    });
  }

  ReadOutage outage_;
};

TEST_P(ReadOutageTest, LosesNoWriteAndStartsNoSalvage) {
  ASSERT_TRUE(reopen());
  // The journal continues in its second half.
  for (uint64_t counter = 1; counter <= 40; ++counter) {
    ASSERT_TRUE(write(extent_, make_zero_block(2, counter)));
  }
  ASSERT_TRUE(write(extent_, make_data_block(1, 1)));
  runtime.run_for(1s);
  ASSERT_TRUE(write(extent_, make_data_block(0, 2)));
  expect_both_writes_after_outages();
}

TEST_P(ReadOutageTest, MigrationLosesNoWriteAndStartsNoSalvage) {
  for (const uint32_t format_version : {1, 2}) {
    SCOPED_TRACE(fmt::format("format_version={}", format_version));
    store.reset();
    store::OldDiskBuilder builder(*disk, format_version, options.extent_blocks);
    builder.write_blocks(extent_, {make_data_block(0, 1)});
    builder.write_checkpoint();
    builder.write_blocks(extent_, {make_data_block(1, 1)});
    builder.write_armed_slot(9, extent_, make_data_block(0, 2));
    expect_both_writes_after_outages();
  }
}

TEST_P(ReadOutageTest, HidesNoBlockFromASalvage) {
  ASSERT_TRUE(reopen());
  erase_journal(*disk);
  run_outages({2, 100}, [&] { expect_block(0, 1); });
}

TEST_P(ReadOutageTest, MarksNoBlockOfAnOpenDisk) {
  store.reset();
  open_during_outage(0, 0);
  for (uint64_t length = 1; length < 50; ++length) {
    outage_ = {GetParam(), 0, length};
    std::ignore = read(extent_, 0);
    ASSERT_TRUE(store->list_corrupt_extents().empty()) << "length=" << length;
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, ReadOutageTest,
                         testing::Values(OutageKind::errors, OutageKind::zeros,
                                         OutageKind::garbage));

}  // namespace
}  // namespace evac::read_outage_test
