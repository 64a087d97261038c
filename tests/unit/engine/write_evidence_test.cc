#include <gtest/gtest.h>

#include "disk/engine/slot.h"
#include "support/journal_damage.h"
#include "support/store_fixture.h"

namespace evac::write_evidence_test {
namespace {

/// Each page ends with its own CRC32C, so all these blocks and their mixtures have one CRC32C.
Block make_self_checksummed_block(uint64_t counter, uint8_t value) {
  Block block{0, {1, counter}, 0, Buffer::allocate(kBlockSize)};
  for (size_t offset = 0; offset < kBlockSize; offset += kPageSize) {
    const auto body = block.data.get_span().subspan(offset, kPageSize - sizeof(uint32_t));
    std::ranges::fill(body, std::byte{value});
    const uint32_t checksum = compute_crc32c(body);
    std::memcpy(body.data() + body.size(), &checksum, sizeof checksum);
  }
  block.checksum = compute_crc32c(block.data.get_span());
  return block;
}

/// What a store accepts as proof that it holds a write.
class WriteEvidenceTest : public testing::Test, protected StoreFixture {
 protected:
  WriteEvidenceTest() : StoreFixture(64 * kMiB, 64) { EVAC_CHECK(reopen()); }

  void expect_contents(const Block& expected) {
    const Result<Block> block = read(extent_, 0);
    ASSERT_TRUE(block) << block.error().message;
    EXPECT_TRUE(std::ranges::equal(block->data.get_span(), expected.data.get_span()));
  }

  const ExtentId extent_ = make_extent(0);
  const store::Layout layout_{{.size_bytes = 64 * kMiB}};
  /// The header of the first write.
  const uint64_t header_page_index_ = layout_.get_slot_offset(0) / kPageSize;
  const Block first_ = make_self_checksummed_block(1, 1);
  const Block other_ = make_self_checksummed_block(1, 2);
};

TEST_F(WriteEvidenceTest, DetectsForeignPageWithEqualCrc) {
  ASSERT_EQ(first_.checksum, other_.checksum);
  ASSERT_TRUE(write(extent_, first_));
  disk->pages.at(header_page_index_ + 3) = other_.data.slice(0, kPageSize);
  ASSERT_TRUE(reopen());
  EXPECT_FALSE(read(extent_, 0));
  erase_journal(*disk);
  ASSERT_TRUE(reopen());
  EXPECT_EQ(store->get_block_info(extent_, 0).state, BlockState::corrupt);
}

TEST_F(WriteEvidenceTest, DetectsStaleReceiveBufferWithEqualCrc) {
  ASSERT_TRUE(write(extent_, first_));
  Block received = read(extent_, 0).value();
  EXPECT_TRUE(is_intact(received));
  received.data = other_.data;
  EXPECT_FALSE(is_intact(received));
}

TEST_F(WriteEvidenceTest, TornWriteLeavesPreviousVersionAndIsStoredAgain) {
  ASSERT_TRUE(write(extent_, first_));
  const Block second = make_self_checksummed_block(2, 3);
  MemoryDisk torn = *disk;
  ASSERT_TRUE(write(extent_, second));
  const uint64_t page_index = layout_.get_slot_offset(1) / kPageSize;
  torn.pages[page_index] = disk->pages.at(page_index);
  for (uint64_t page = 1; page <= kBlockSize / kPageSize; ++page) {
    torn.pages[page_index + page] = other_.data.slice(0, kPageSize);
  }
  store.reset();
  *disk = torn;
  ASSERT_TRUE(reopen());
  expect_contents(first_);
  ASSERT_TRUE(write(extent_, second));
  expect_contents(second);
}

TEST_F(WriteEvidenceTest, AcknowledgedWriteWithErasedHeaderDoesNotRevert) {
  ASSERT_TRUE(write(extent_, first_));
  ASSERT_TRUE(write(extent_, make_data_block(0, 2)));
  ASSERT_EQ(disk->pages.erase(layout_.get_slot_offset(1) / kPageSize), 1);
  ASSERT_TRUE(reopen());
  EXPECT_FALSE(read(extent_, 0));
}

TEST_F(WriteEvidenceTest, RefusesEqualVersionWithOtherContents) {
  ASSERT_TRUE(write(extent_, first_));
  ASSERT_TRUE(write(extent_, make_zero_block(1, 1)));
  for (const Block& block : {other_, make_zero_block(0, 1), make_data_block(1, 1)}) {
    const Result<void> result = write(extent_, block);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::conflict);
  }
  EXPECT_TRUE(write(extent_, first_));
  EXPECT_TRUE(write(extent_, make_zero_block(1, 1)));
  expect_contents(first_);
}

TEST_F(WriteEvidenceTest, AcknowledgesOneOfConcurrentWritesWithEqualVersion) {
  for (const DiskModel disk_model : {DiskModel::ssd, DiskModel::hdd}) {
    model = disk_model;
    ASSERT_TRUE(reopen());
    std::vector<Block> blocks;
    std::vector<Task<Result<void>>> writes;
    for (uint8_t value = 0; value < 3; ++value) {
      blocks.push_back(make_self_checksummed_block(model == DiskModel::ssd ? 1 : 2, value));
      writes.push_back(
          store->write_block(extent_, blocks.back(), IoPriority::client, SpaceClass::client));
    }
    const auto results = runtime.run(wait_for_all(std::move(writes)));
    EXPECT_EQ(std::ranges::count(results, true, &Result<void>::has_value), 1);
    for (size_t index = 0; index < results.size(); ++index) {
      if (results[index]) expect_contents(blocks[index]);
    }
  }
}

TEST_F(WriteEvidenceTest, RepeatedWriteReplacesSlotWithUndetectedDamage) {
  ASSERT_TRUE(write(extent_, first_));
  disk->corrupt_byte(layout_.get_slot_offset(0) + 10000);
  ASSERT_TRUE(write(extent_, first_));
  expect_contents(first_);
}

}  // namespace
}  // namespace evac::write_evidence_test
