#include "simulation/scripted_extent.h"

namespace evac::simulation::range_digest_test {
namespace {

constexpr uint32_t kRangeCount = 16;
constexpr uint64_t kRangeSize = kDigestRangeBlocks * kBlockSize;

class RangeDigestTest : public ScriptedExtentTest {
 protected:
  /// Creates one extent of 1 GiB in a cluster of much smaller ones, and fills the first block of
  /// each range with its number plus 1.
  Task<Result<std::shared_ptr<Volume>>> write_ranges(VolumeClient& client) {
    const CreateVolumeRequest request{.name = "volume",
                                      .size_bytes = kRangeCount * kRangeSize,
                                      .stripe_width = 1,
                                      .extent_blocks = kRangeCount * kDigestRangeBlocks};
    extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
    entry = *map.find_entry(extent);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint8_t number = 0; number < kRangeCount; ++number) {
      EVAC_CO_TRY(co_await volume->write(number * kRangeSize, make_block(number + 1)));
    }
    co_await sleep_for(2s);
    co_return volume;
  }

  Task<Result<GetTableRequest::Response>> fetch_table(VolumeClient& client, DiskId disk,
                                                      std::vector<uint32_t> range_numbers = {}) {
    return call_replica(client, disk, Generation::none,
                        GetTableRequest{.block_count = kMaximumExtentBlocks,
                                        .range_numbers = std::move(range_numbers)});
  }
};

TEST_F(RangeDigestTest, RestoresRolledBackAndCorruptBlocksOfFewRanges) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await write_ranges(client));
    const DiskId disk = entry.current[0];
    const MemoryDisk old_image = get_image(disk);
    EVAC_CO_TRY(co_await volume->write(5 * kRangeSize, make_block(50)));
    EVAC_CO_TRY(co_await volume->write(kRangeCount * kRangeSize - kBlockSize, make_block(51)));
    co_await restart_server(client, disk, old_image);

    corrupt_blocks(disk, 10);
    EXPECT_EQ(
        EVAC_CO_TRY(co_await call_replica(client, disk, Generation::none, CheckExtentRequest{}))
            .corrupt_blocks.at(0)
            .index,
        9 * kDigestRangeBlocks);
    co_await sleep_for(kStartTime);

    const auto table = EVAC_CO_TRY(co_await fetch_table(client, disk));
    EXPECT_TRUE(table.status.is_verified);
    EXPECT_EQ(table.blocks.size(), kRangeCount + 1);
    EXPECT_EQ(encode_value(table.summary),
              encode_value(EVAC_CO_TRY(co_await fetch_table(client, entry.current[1])).summary));
    co_return {};
  });
}

TEST_F(RangeDigestTest, ListsOnlyRequestedRangesAndRefusesInvalidOnes) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_ranges(client));
    std::vector<uint32_t> indices;
    const auto table = EVAC_CO_TRY(co_await fetch_table(client, entry.current[0], {3, 15}));
    indices.reserve(table.blocks.size());
    for (const BlockInfo& block : table.blocks) indices.push_back(block.index);
    EXPECT_EQ(indices, (std::vector{3 * kDigestRangeBlocks, 15 * kDigestRangeBlocks}));
    for (const auto& numbers : std::vector<std::vector<uint32_t>>{{3, 3}, {4, 3}, {1U << 22U}}) {
      const auto refusal = co_await fetch_table(client, entry.current[0], numbers);
      EXPECT_TRUE(!refusal && refusal.error().code == ErrorCode::invalid_argument);
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::range_digest_test
