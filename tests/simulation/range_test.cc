// The rules of "Ranges" in docs/design/protocol.md, and read-ahead.

#include <gmock/gmock.h>

#include "protocol/range_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::range_test {
namespace {

using testing::ElementsAre;

class RangeTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 512;
  static constexpr uint8_t kOldValue = 1;
  static constexpr uint8_t kNewValue = 2;

  RangeTest()
      : ScriptedExtentTest(
            {.disk_size = 128 * kMiB, .disk_model = DiskModel::hdd, .extent_blocks = kBlockCount}) {
  }

  /// Runs `script` on a volume of one extent, whose first `filled_count` blocks have kOldValue.
  void run_on_volume(uint32_t filled_count,
                     const std::function<Task<Result<void>>(VolumeClient&, Volume&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      const CreateVolumeRequest request{
          .name = "volume", .size_bytes = kBlockCount * kBlockSize, .stripe_width = 1};
      extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
      entry = *map.find_entry(extent);
      co_await sleep_for(kStartTime);
      const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
      EVAC_CO_TRY(co_await volume->write(0, make_blocks(filled_count, kOldValue)));
      co_return co_await script(client, *volume);
    });
  }

  static Buffer make_blocks(uint32_t block_count, uint8_t value) {
    Buffer data = Buffer::allocate(block_count * kBlockSize);
    std::ranges::fill(data.get_span(), std::byte{value});
    return data;
  }

  /// Returns the last byte of each block.
  static Task<std::vector<int>> read_values(Volume& volume, uint64_t first_block,
                                            uint32_t block_count) {
    std::vector<int> values;
    for (const Buffer& data :
         (co_await volume.read(first_block * kBlockSize, block_count * kBlockSize))
             .value_or(std::vector<Buffer>())) {
      values.push_back(std::to_integer<int>(data.get_span().back()));
    }
    co_return values;
  }

  /// Stores kNewValue on one replica, at a version above those of the volume's writer.
  Task<Result<WriteBlockRequest::Response>> write_replica(VolumeClient& client, DiskId disk,
                                                          uint32_t index) {
    const Generation generation = map.find_volume(extent.volume)->generation;
    const Buffer data = make_block(kNewValue);
    const Block block{
        index, {std::to_underlying(generation), 1000}, compute_crc32c(data.get_span()), data};
    return call_replica(client, disk, generation, WriteBlockRequest{.block = block});
  }

  Task<Result<void>> prefetch_blocks(VolumeClient& client, DiskId disk, uint32_t first_index,
                                     uint32_t block_count) {
    EVAC_CO_TRY(co_await call_replica(client, disk, Generation::none,
                                      PrefetchBlocksRequest{{}, first_index, block_count}));
    co_return {};
  }

  /// Damages every stored copy, and counts those that are still served, and so are cached.
  Task<size_t> count_cached_blocks(VolumeClient& client) {
    co_await sleep_for(1s);
    for (const DiskId disk : entry.current) corrupt_blocks(disk, kOldValue);
    size_t count = 0;
    const auto read_replica = [&](DiskId disk) -> Task<void> {
      for (uint32_t index = 0; index < kBlockCount; index += kMaximumRangeBlocks) {
        const ReadRangeRequest request{.index = index,
                                       .range = BlockRange::cover_blocks(kMaximumRangeBlocks)};
        const auto response =
            (co_await call_replica(client, disk, Generation::none, request)).value();
        count += std::ranges::count_if(
            response.answers, [](const BlockAnswer& answer) { return !answer.block.data.empty(); });
      }
    };
    TaskScope reads;
    for (const DiskId disk : entry.current) reads.spawn(read_replica(disk));
    co_await reads.join();
    co_return count;
  }
};

TEST_F(RangeTest, ReadCombinesBlocksWhenEachReplicaLacksAnother) {
  run_on_volume(3, [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    for (uint32_t index = 0; index < kReplicaCount; ++index) {
      for (const DiskId disk : entry.current) {
        if (disk != entry.current[index]) EVAC_CO_TRY(co_await write_replica(client, disk, index));
      }
    }
    EXPECT_THAT(co_await read_values(volume, 0, 4),
                ElementsAre(kNewValue, kNewValue, kNewValue, 0));
    co_return {};
  });
}

TEST_F(RangeTest, ReadWritesBackTheBlockThatOnlyOneReplicaHolds) {
  run_on_volume(3, [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_replica(client, entry.current[0], 2));
    get_server(entry.current[1]).pause_process();
    EXPECT_THAT(co_await read_values(volume, 0, 3), ElementsAre(kOldValue, kOldValue, kNewValue));
    get_server(entry.current[1]).resume_process();
    get_server(entry.current[0]).pause_process();
    EXPECT_THAT(co_await read_values(volume, 0, 3), ElementsAre(kOldValue, kOldValue, kNewValue));
    co_return {};
  });
}

TEST_F(RangeTest, PartialWriteKeepsTheBytesOfARangeWriteBeforeIt) {
  run_on_volume(2, [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    const Buffer byte = make_block(9).slice(0, 1);
    EVAC_CO_TRY(co_await volume.write(kBlockSize, byte));
    EVAC_CO_TRY(co_await volume.write(0, make_blocks(2, kNewValue)));
    EVAC_CO_TRY(co_await volume.write(kBlockSize, byte));
    EXPECT_THAT(co_await read_values(volume, 0, 2), ElementsAre(kNewValue, kNewValue));
    co_return {};
  });
}

TEST_F(RangeTest, PartialWriteFencesEachBlockOfAFailedRangeWrite) {
  run_on_volume(2, [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    EXPECT_FALSE(co_await volume.write(0, make_blocks(2, kNewValue)));
    for (Machine& server : cluster.get_servers()) server.start_process();
    const Generation generation = map.find_volume(extent.volume)->generation;
    EVAC_CO_TRY(co_await volume.write(kBlockSize, make_block(9).slice(0, 1)));
    EXPECT_GT(map.find_volume(extent.volume)->generation, generation);
    EXPECT_THAT(co_await read_values(volume, 0, 2), ElementsAre(kOldValue, kOldValue));
    co_return {};
  });
}

TEST_F(RangeTest, RefusesRangeWhoseLastBlockDoesNotMatchItsChecksum) {
  run_on_volume(2, [&](VolumeClient& client, Volume&) -> Task<Result<void>> {
    const Generation generation = map.find_volume(extent.volume)->generation;
    const Version version{std::to_underlying(generation), 1000};
    const Buffer data = make_block(kNewValue);
    const uint32_t checksum = compute_crc32c(data.get_span());
    const WriteRangeRequest request{
        .blocks = {{0, version, checksum, data}, {1, version, checksum + 1, data}}};
    const auto response = co_await call_replica(client, entry.current[0], generation, request);
    EXPECT_TRUE(!response && response.error().code == ErrorCode::retry);
    co_return {};
  });
}

TEST_F(RangeTest, RefusesRangesThatAreEmptyTooLongOrBeyondTheExtent) {
  run_on_volume(1, [&](VolumeClient& client, Volume&) -> Task<Result<void>> {
    const auto is_invalid = [&](auto request) -> Task<bool> {
      const auto response =
          co_await call_replica(client, entry.current[0], Generation::none, request);
      co_return !response && response.error().code == ErrorCode::invalid_argument;
    };
    EXPECT_TRUE(co_await is_invalid(ReadRangeRequest{.range = {0, 0}}));
    EXPECT_TRUE(co_await is_invalid(ReadRangeRequest{.range = {kBlockSize, 1}}));
    EXPECT_TRUE(
        co_await is_invalid(ReadRangeRequest{.range = {1, kMaximumRangeBlocks * kBlockSize}}));
    EXPECT_TRUE(
        co_await is_invalid(ReadRangeRequest{.index = kBlockCount - 1, .range = {1, kBlockSize}}));
    EXPECT_TRUE(co_await is_invalid(ReadBlockRequest{.range = {1, kBlockSize}}));
    EXPECT_TRUE(co_await is_invalid(WriteRangeRequest{}));
    EXPECT_TRUE(co_await is_invalid(WriteRangeRequest{.blocks = {{0}, {0}}}));
    EXPECT_TRUE(
        co_await is_invalid(WriteRangeRequest{.blocks = {{kBlockCount - 1}, {kBlockCount}}}));
    EXPECT_TRUE(co_await is_invalid(
        PrefetchBlocksRequest{{}, 0, PrefetchBlocksRequest::kMaximumBlocks + 1}));
    EXPECT_TRUE(co_await is_invalid(PrefetchBlocksRequest{{}, kBlockCount - 1, 2}));
    co_return {};
  });
}

TEST_F(RangeTest, FencedDiscardOfHolesIsRefusedWhenOnlyALateMemberKnowsTheFence) {
  run_on_volume(1, [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await call_replica(client, entry.current[0], Generation{1'000'000},
                                      ReadBlockRequest{.is_version_only = true}));
    get_server(entry.current[0]).pause_process();
    std::optional<Result<void>> result;
    TaskScope discard;
    discard.spawn(internal::store_result(volume.write_zeroes(kBlockSize, 2 * kBlockSize), result));
    // Longer than a query of holes waits for the member, and too short to replace it.
    co_await sleep_for(80ms);
    get_server(entry.current[0]).resume_process();
    co_await discard.join();
    // The other members have stored the discard, and a ballot has replaced it.
    EXPECT_TRUE(!*result && result->error().code == ErrorCode::fenced);
    result = co_await volume.write_zeroes(kBlockSize, 2 * kBlockSize);
    EXPECT_TRUE(!*result && result->error().code == ErrorCode::fenced);
    co_return {};
  });
}

using ReadAheadTest = RangeTest;

TEST_F(ReadAheadTest, ServesNoBlockThatWasWrittenAfterItsPrefetch) {
  run_on_volume(3, [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    for (const DiskId disk : entry.current)
      EVAC_CO_TRY(co_await prefetch_blocks(client, disk, 0, 3));
    EVAC_CO_TRY(co_await volume.write(kBlockSize, make_block(kNewValue)));
    EVAC_CO_TRY(co_await volume.write_zeroes(2 * kBlockSize, kBlockSize));
    EXPECT_THAT(co_await read_values(volume, 0, 3), ElementsAre(kOldValue, kNewValue, 0));
    co_return {};
  });
}

TEST_F(ReadAheadTest, CheckFindsDamageOfCachedBlocks) {
  run_on_volume(2, [&](VolumeClient& client, Volume&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await prefetch_blocks(client, entry.current[0], 0, 2));
    corrupt_blocks(entry.current[0], kOldValue);
    const auto check = EVAC_CO_TRY(
        co_await call_replica(client, entry.current[0], Generation::none, CheckExtentRequest{}));
    EXPECT_THAT(check.corrupt_blocks, ElementsAre(testing::Field(&BlockInfo::index, 0),
                                                  testing::Field(&BlockInfo::index, 1)));
    co_return {};
  });
}

TEST_F(ReadAheadTest, StaysWithinItsBudget) {
  run_on_volume(kBlockCount, [&](VolumeClient& client, Volume&) -> Task<Result<void>> {
    constexpr uint32_t kChunkBlocks = PrefetchBlocksRequest::kMaximumBlocks;
    for (uint32_t index = 0; index < kBlockCount; index += kChunkBlocks) {
      EVAC_CO_TRY(co_await prefetch_blocks(client, entry.current[0], index, kChunkBlocks));
    }
    EXPECT_EQ(co_await count_cached_blocks(client), PrefetchBlocksRequest::kBlocksPerDisk);
    co_return {};
  });
}

TEST_F(ReadAheadTest, SequentialReadsStartIt) {
  run_on_volume(64, [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    for (uint64_t block = 0; block < 16; block += 2) co_await read_values(volume, block, 2);
    EXPECT_GE(co_await count_cached_blocks(client), 32);
    co_return {};
  });
}

TEST_F(ReadAheadTest, RandomReadsStartNone) {
  run_on_volume(128, [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    for (int count = 0; count < 1000; ++count) {
      EXPECT_THAT(co_await read_values(volume, get_random().draw_below(128), 1),
                  ElementsAre(kOldValue));
    }
    EXPECT_EQ(co_await count_cached_blocks(client), 0);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::range_test
