#include "server/copy/copy_source.h"

#include <gtest/gtest.h>

#include <numeric>

#include "support/store_fixture.h"

namespace evac::copy_source_test {
namespace {

constexpr uint32_t kBatchBlocks = BufferBudget::kBatchBlocks;

/// Batches 1 and 2 of `peer` hold all buffers of the disk, and one of `other_peer` waits.
class CopySourceTest : public testing::Test, protected StoreFixture {
 protected:
  CopySourceTest() : StoreFixture(64 * kMiB, 256) {
    EVAC_CHECK(reopen() && write_batch(make_extent(0), make_data_blocks(0, kBatchBlocks, 1)));
    other_peer->connection_number = 1;
    tasks.spawn(stage_batch(peer, 1));
    tasks.spawn(stage_batch(peer, 2));
    tasks.spawn(stage_batch(other_peer, 1));
    tasks.spawn(retain_forever(other_peer, {1}));
    runtime.run_for(100ms);
    EXPECT_EQ(staged_count, 2);
  }

  Task<void> stage_batch(RpcServer::Peer target, uint64_t batch_id) {
    FetchBlocksRequest request{.header = {.extent = make_extent(0)},
                               .indices = std::vector<uint32_t>(kBatchBlocks),
                               .batch_id = batch_id};
    std::iota(request.indices.begin(), request.indices.end(), 0);
    if (co_await source.stage_batch(request, target, *store)) ++staged_count;
  }

  Task<void> retain_forever(RpcServer::Peer target, std::vector<uint64_t> batch_ids) {
    for (const RetainBatchesRequest request{batch_ids};; co_await sleep_for(kRetainInterval)) {
      EXPECT_TRUE(co_await source.retain_batches(request, target));
    }
  }

  Result<PullChunkRequest::Response> pull_chunk(const RpcServer::Peer& target,
                                                const PullChunkRequest& request) {
    return runtime.run(source.pull_chunk(request, target));
  }

  std::shared_ptr<RpcPeer> peer = std::make_shared<RpcPeer>();
  std::shared_ptr<RpcPeer> other_peer = std::make_shared<RpcPeer>();
  size_t staged_count = 0;
  CopySource source;
  TaskScope tasks;
};

TEST_F(CopySourceTest, ReturnsRangeAcrossBlocks) {
  const auto chunks = pull_chunk(peer, {1, kBlockSize - 100, 300}).value().chunks;
  ASSERT_EQ(chunks.size(), 2);
  EXPECT_EQ(to_text(chunks[0].get_span()),
            to_text(make_data_block(0, 1).data.get_span().last(100)));
  EXPECT_EQ(to_text(chunks[1].get_span()),
            to_text(make_data_block(1, 1).data.get_span().first(200)));
}

TEST_F(CopySourceTest, RefusesRangeBeyondBatchAndBatchOfOtherConnection) {
  EXPECT_EQ(pull_chunk(peer, {1, UINT32_MAX, 2}).error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(pull_chunk(other_peer, {2, 0, 1}).error().code, ErrorCode::not_found);
}

TEST_F(CopySourceTest, PassesTheLatestProbeTimeFromOneTargetToAnother) {
  const Duration probe_time = source.get_probe_clock().get_time() + 70ms;
  EXPECT_TRUE(runtime.run(source.retain_batches({{}, probe_time}, peer)));
  EXPECT_EQ(runtime.run(source.retain_batches({}, other_peer)).value().probe_time, probe_time);
}

TEST_F(CopySourceTest, KeepsRetainedBatchUntilItIsPulled) {
  tasks.spawn(retain_forever(peer, {1, 2}));
  runtime.run_for(1min);
  EXPECT_EQ(staged_count, 2);
  EXPECT_TRUE(pull_chunk(peer, {1, 0, kBatchBlocks * kBlockSize}));
  runtime.run_for(100ms);
  EXPECT_EQ(staged_count, 3);
}

TEST_F(CopySourceTest, FreesBatchThatTargetGivesUp) {
  tasks.spawn(retain_forever(peer, {2}));
  runtime.run_for(100ms);
  EXPECT_EQ(staged_count, 3);
  EXPECT_FALSE(pull_chunk(peer, {1, 0, 1}));
  EXPECT_TRUE(pull_chunk(peer, {2, 0, 1}));
}

TEST_F(CopySourceTest, FreesBatchesOfClosedConnection) {
  peer->is_connected = false;
  runtime.run_for(300ms);
  EXPECT_EQ(staged_count, 3);
}

TEST_F(CopySourceTest, FreesBatchesOfSilentTarget) {
  runtime.run_for(5s);
  EXPECT_EQ(staged_count, 3);
}

class SharedScanTest : public testing::Test, protected StoreFixture {
 protected:
  SharedScanTest() : StoreFixture(64 * kMiB, 256) {
    EVAC_CHECK(reopen() && write_batch(make_extent(0), make_data_blocks(0, 256, 1)));
  }

  Task<void> read_blocks(uint64_t reader, uint32_t first_index, uint32_t remaining_count) {
    FetchBlocksRequest request{.header = {.extent = make_extent(0)},
                               .indices = std::vector<uint32_t>(16),
                               .priority = IoPriority::critical,
                               .shared_remaining_count = remaining_count};
    std::iota(request.indices.begin(), request.indices.end(), first_index);
    co_await scan.read_batch(reader, request, budget, *store);
  }

  BufferBudget budget;
  SharedScan scan;
};

TEST_F(SharedScanTest, TargetWithoutProgressDoesNotBlockTheOtherOne) {
  const auto repeat_first_batch = [&]() -> Task<void> {
    for (;; co_await sleep_for(500ms)) co_await read_blocks(1, 0, 256);
  };
  TaskScope failing_target;
  failing_target.spawn(repeat_first_batch());
  runtime.run_for(100ms);
  TaskScope last_batch;
  last_batch.spawn(read_blocks(2, 240, 16));
  runtime.run_for(2s);
  EXPECT_TRUE(last_batch.is_empty());
}

}  // namespace
}  // namespace evac::copy_source_test
