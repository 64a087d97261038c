#include <gtest/gtest.h>

#include <numeric>

#include "disk/engine/log/frame_format.h"
#include "support/journal_damage.h"
#include "support/logged_server.h"
#include "support/retained_table.h"

namespace evac::layer_test {
namespace {

/// The layer and the version counter of each record of a block, from the lowest to the head.
using Records = std::vector<std::pair<uint64_t, uint64_t>>;

Block make_layered_block(uint32_t index, uint64_t layer, uint64_t counter, bool is_zero = false) {
  Block block = is_zero ? make_zero_block(index, counter) : make_data_block(index, counter);
  block.layer = Layer{layer};
  return block;
}

class LayerTest : public testing::Test, protected StoreFixture {
 protected:
  explicit LayerTest(uint64_t disk_size = 8 * kMiB) : StoreFixture(disk_size, 128) {
    EVAC_CHECK(reopen().has_value());
  }

  void write_records(const Records& records) {
    for (const auto& [layer, counter] : records) {
      ASSERT_TRUE(write(extent_, make_layered_block(0, layer, counter)));
    }
  }
  Result<Block> read_version(uint64_t limit) {
    return runtime.run(store->read_version(extent_, 0, Layer{limit}, IoPriority::client));
  }
  Result<void> erase_version(uint64_t layer, uint64_t counter) {
    return runtime.run(
        store->erase_versions(extent_, {{.version = {1, counter}, .layer = Layer{layer}}}));
  }
  void set_layers(uint64_t head, const std::vector<uint64_t>& limits) {
    VolumeLayers layers{Layer{head}};
    for (const uint64_t limit : limits) layers.boundaries.push_back({Layer{limit}});
    const auto table = std::make_shared<LayerTable>();
    table->set_layers(extent_.volume, std::move(layers));
    store->set_layer_table(table);
  }
  uint64_t count_used_blocks() const { return store->get_usage().used_bytes / kBlockSize; }

  void expect_records(const Records& expected) {
    std::vector<BlockInfo> rows = get_retained_table(*store, extent_, 1);
    rows.push_back(store->get_block_info(extent_, 0));
    Records records;
    for (const BlockInfo& row : rows) {
      records.emplace_back(std::to_underlying(row.layer), row.version.minor);
      const Result<Block> block = read_version(records.back().first);
      ASSERT_TRUE(block);
      EXPECT_EQ(block->version, row.version);
      EXPECT_EQ(block->layer, row.layer);
      EXPECT_TRUE(row.state == BlockState::zero ? block->data.empty() : has_expected_data(*block));
    }
    EXPECT_EQ(records, expected);
  }
  void expect_durable_records(const Records& expected) {
    expect_records(expected);
    const RetainedSummary summary = store->get_summary(extent_).retained;
    ASSERT_TRUE(reopen());
    expect_records(expected);
    ASSERT_TRUE(write_checkpoint() && reopen());
    expect_records(expected);
    EXPECT_EQ(store->get_summary(extent_).retained, summary);
    EXPECT_FALSE(store->is_salvaged());
  }

  const ExtentId extent_ = make_extent(0);
  const store::Layout layout_{{.size_bytes = 8 * kMiB}};
};

TEST_F(LayerTest, WriteReplacesOnlyItsOwnLayerAndReadFollowsTheLimit) {
  write_records({{3, 1}, {3, 2}, {7, 3}, {9, 4}, {9, 5}});
  expect_durable_records({{3, 2}, {7, 3}, {9, 5}});
  EXPECT_EQ(count_used_blocks(), 3);
  EXPECT_EQ(read_version(2)->version, Version{});
  EXPECT_EQ(read_version(6)->version.minor, 2);
  EXPECT_EQ(read(extent_, 0)->version.minor, 5);
}

TEST_F(LayerTest, WriteReplacesLowerVersionsOfHigherLayers) {
  write_records({{0, 1}, {2, 2}, {4, 3}, {6, 4}, {8, 9}, {1, 5}});
  expect_durable_records({{0, 1}, {1, 5}, {8, 9}});
  write_records({{0, 10}});
  expect_durable_records({{0, 10}});
  EXPECT_EQ(count_used_blocks(), 1);
}

TEST_F(LayerTest, EveryOrderOfWritesGivesTheSameRecordsAndDigests) {
  Records records{{0, 1}, {1, 3}, {2, 2}, {3, 4}};
  std::set<std::pair<uint64_t, uint64_t>> digests;
  do {
    store->drop_extent(extent_);
    write_records(records);
    expect_records({{0, 1}, {1, 3}, {3, 4}});
    const ExtentSummary summary = store->get_summary(extent_);
    digests.emplace(summary.digest, summary.retained.digest);
  } while (std::ranges::next_permutation(records).found);
  ASSERT_EQ(digests.size(), 1);
  ASSERT_TRUE(erase_version(1, 3));
  EXPECT_EQ(store->get_summary(extent_).digest, digests.begin()->first);
  EXPECT_NE(store->get_summary(extent_).retained.digest, digests.begin()->second);
}

TEST_F(LayerTest, QueuedWritesOfDifferentLayersDoNotMerge) {
  write_records({{1, 1}});
  TaskScope writes;
  const auto write_layer = [&](uint64_t layer) -> Task<void> {
    EXPECT_TRUE(co_await store->write_block(extent_, make_layered_block(0, layer, layer),
                                            IoPriority::client, SpaceClass::client));
  };
  Records expected{{1, 1}};
  for (uint64_t layer = 2; layer < 80; ++layer) {
    writes.spawn(write_layer(layer));
    expected.emplace_back(layer, layer);
  }
  runtime.run(writes.join());
  expect_durable_records(expected);
}

TEST_F(LayerTest, ErasureNeedsTheStoredVersionAndPromotesThePredecessorOfAHead) {
  write_records({{0, 1}, {1, 2}, {2, 3}, {3, 4}});
  ASSERT_TRUE(erase_version(1, 3) && erase_version(2, 3) && erase_version(3, 4));
  expect_durable_records({{0, 1}, {1, 2}});
  ASSERT_TRUE(erase_version(0, 1) && erase_version(1, 2) && reopen());
  EXPECT_TRUE(store->list_extents().empty());
}

TEST_F(LayerTest, FullDiskRefusesOnlyAFirstOverwriteAndErasureFreesSpace) {
  uint64_t layer = 0;
  while (write(extent_, make_layered_block(0, layer, layer + 1))) ++layer;
  EXPECT_EQ(write(extent_, make_layered_block(0, layer, 200)).error().code, ErrorCode::no_space);
  EXPECT_EQ(count_used_blocks(), layer);
  EXPECT_TRUE(write(extent_, make_layered_block(0, layer - 1, 201)));
  // More rounds than the disk has slots, so that a leaked slot fails the test.
  for (uint64_t counter = 300; counter < 600; ++counter) {
    const BlockInfo oldest = get_retained_table(*store, extent_, 1).front();
    ASSERT_TRUE(runtime.run(store->erase_versions(extent_, {oldest})));
    ASSERT_TRUE(write(extent_, make_layered_block(0, counter, counter)));
  }
  EXPECT_TRUE(write(extent_, make_layered_block(0, 600, 600, /*is_zero=*/true)));
}

TEST_F(LayerTest, ReclaimsOnlyWhatNoPresentOrFutureSnapshotReads) {
  write_records({{0, 1}, {2, 2}, {4, 3}, {6, 4}, {8, 5}, {9, 6}});
  set_layers(8, {3});
  ASSERT_TRUE(runtime.run(store->reclaim_versions(extent_)));
  expect_durable_records({{2, 2}, {8, 5}, {9, 6}});
  EXPECT_EQ(count_used_blocks(), 3);
}

/// One block has a version for each of 256 snapshots, in layers that take 8 bytes each.
class LongChainTest : public LayerTest {
 protected:
  static constexpr uint64_t kFirstLayer = uint64_t{1} << 51U;
  static constexpr uint64_t kHeadLayer = kFirstLayer + kMaximumBoundaryCount;

  LongChainTest() : LayerTest(32 * kMiB) {
    for (uint64_t layer = kFirstLayer; layer <= kHeadLayer; ++layer) {
      records_.emplace_back(layer, layer);
    }
    write_records(records_);
  }

  /// Removes the boundaries, and the expected records, whose index satisfies `is_deleted`.
  void delete_snapshots(const auto& is_deleted) {
    std::erase_if(records_, [&](const auto& record) {
      return record.first != kHeadLayer && is_deleted(record.first - kFirstLayer);
    });
    std::vector<uint64_t> limits;
    for (const auto& [layer, counter] : records_) {
      if (layer != kHeadLayer) limits.push_back(layer);
    }
    set_layers(kHeadLayer, limits);
  }

  Records records_;
};

TEST_F(LongChainTest, ReclaimsBothEnds) {
  delete_snapshots([](uint64_t index) { return index == 0 || index == 254; });
  ASSERT_TRUE(runtime.run(store->reclaim_versions(extent_)));
  expect_durable_records(records_);
  EXPECT_EQ(count_used_blocks(), 255);
}

TEST_F(LongChainTest, WriteInNewLayerErasesOldestVersion) {
  std::vector<uint64_t> limits(kMaximumBoundaryCount);
  std::iota(limits.begin(), limits.end(), kFirstLayer + 1);
  set_layers(kHeadLayer + 1, limits);
  records_.erase(records_.begin());
  records_.emplace_back(kHeadLayer + 1, kHeadLayer + 1);
  write_records({records_.back()});
  expect_durable_records(records_);
}

TEST_F(LongChainTest, WriteErasesEveryOtherVersion) {
  delete_snapshots([](uint64_t index) { return index % 2 == 0; });
  ++records_.back().second;
  write_records({records_.back()});
  expect_durable_records(records_);
  EXPECT_EQ(count_used_blocks(), 129);
}

TEST_F(LayerTest, FullDiskAcceptsAnOverwriteThatNoSnapshotSeparates) {
  uint32_t block_count = 0;
  while (write(extent_, make_layered_block(block_count, 0, 1))) ++block_count;
  set_layers(5, {4});
  EXPECT_FALSE(write(extent_, make_layered_block(0, 5, 2)));
  set_layers(5, {});
  for (uint32_t index = 0; index < block_count; ++index) {
    ASSERT_TRUE(write(extent_, make_layered_block(index, 5, 2)));
  }
  expect_durable_records({{5, 2}});
  EXPECT_EQ(count_used_blocks(), block_count);
}

TEST_F(LayerTest, FloorReplacesATrimRecordOnceItCoversNothing) {
  write_records({{0, 1}});
  ASSERT_TRUE(write(extent_, make_layered_block(0, 1, 2, /*is_zero=*/true)));
  EXPECT_TRUE(store->list_trimmed_extents().empty());
  ASSERT_TRUE(write(extent_, make_layered_block(1, 1, 3, /*is_zero=*/true)));
  EXPECT_EQ(store->list_trimmed_extents().at(0).record_count, 1);
  ASSERT_TRUE(runtime.run(store->raise_floor(extent_, {1, 5})));
  EXPECT_EQ(store->get_record_table(extent_, 0, 2).size(), 2);
  set_layers(1, {});
  ASSERT_TRUE(runtime.run(store->reclaim_versions(extent_)) && reopen());
  EXPECT_TRUE(store->get_record_table(extent_, 0, 2).empty());
  EXPECT_EQ(store->get_block_info(extent_, 1).layer, Layer::base);
}

TEST_F(LayerTest, FloorReplacesATrimRecordThatCoversOnlyTrims) {
  ASSERT_TRUE(write(extent_, make_layered_block(0, 1, 1, /*is_zero=*/true)));
  ASSERT_TRUE(write(extent_, make_layered_block(0, 2, 2, /*is_zero=*/true)));
  ASSERT_EQ(store->list_trimmed_extents().size(), 1);
  ASSERT_TRUE(
      runtime.run(store->raise_floor(extent_, store->list_trimmed_extents()[0].highest_version)));
  EXPECT_TRUE(store->get_record_table(extent_, 0, 1).empty());
}

TEST_F(LayerTest, RetainedTrimsLeaveTheIndexToOtherExtents) {
  write_records({{0, 1}});
  store->set_quota(extent_, 2);
  for (uint64_t layer = 1; write(extent_, make_layered_block(layer % 64, layer, layer + 1, true));)
    ++layer;
  EXPECT_TRUE(store->get_usage().has_excess_retained_trims);
  const uint64_t free_count = store->get_usage().get_limit(SpaceClass::client) / kBlockSize - 2;
  EXPECT_TRUE(write_batch(make_extent(1), make_data_blocks(0, free_count, 1)));
  set_layers(1U << 20U, {});
  ASSERT_TRUE(runtime.run(store->reclaim_versions(extent_)));
  EXPECT_FALSE(store->get_usage().has_excess_retained_trims);
}

TEST_F(LayerTest, HoldOmitsABlockWhileAnyOfItsVersionsHasData) {
  store->set_quota(extent_, 2);
  write_records({{0, 1}});
  ASSERT_TRUE(write(extent_, make_layered_block(0, 1, 2, /*is_zero=*/true)));
  EXPECT_EQ(store->get_usage().held_bytes, kBlockSize);
  ASSERT_TRUE(write_checkpoint() && reopen());
  store->set_quota(extent_, 2);
  EXPECT_EQ(store->get_usage().held_bytes, kBlockSize);
  set_layers(1, {});
  ASSERT_TRUE(runtime.run(store->reclaim_versions(extent_)));
  EXPECT_EQ(store->get_usage().held_bytes, 2 * kBlockSize);
}

TEST_F(LayerTest, RecordTableHasAllLayersInTheOrderOfTheirSlots) {
  const Records writes{{0, 0}, {1, 0}, {1, 3}, {0, 3}, {2, 3}, {1, 4}};
  for (uint64_t counter = 0; const auto& [index, layer] : writes) {
    ASSERT_TRUE(write(extent_, make_layered_block(index, layer, ++counter)));
  }
  Records rows;
  for (const BlockInfo& row : store->get_record_table(extent_, 0, 128)) {
    rows.emplace_back(row.index, std::to_underlying(row.layer));
  }
  EXPECT_EQ(rows, writes);
}

TEST_F(LayerTest, DropFreesTheSlotsOfRetainedVersions) {
  for (uint32_t count = 0; count < layout_.slot_count && !HasFailure(); ++count) {
    write_records({{1, 1}, {2, 2}, {3, 3}});
    store->drop_extent(extent_);
    EXPECT_EQ(count_used_blocks(), 0);
  }
}

TEST_F(LayerTest, HoldOfAReservedExtentDoesNotAdmitRetainedBlocks) {
  store->set_quota(extent_, 8);
  const uint64_t limit_bytes = store->get_usage().get_limit(SpaceClass::client);
  uint64_t layer = 0;
  while (write(extent_, make_layered_block(0, layer, layer + 1))) ++layer;
  EXPECT_EQ(store->get_usage().get_committed_bytes(), limit_bytes);
  for (uint32_t index = 1; index < 8; ++index) {
    EXPECT_TRUE(write(extent_, make_layered_block(index, layer, 200)));
  }
}

TEST_F(LayerTest, FloorKeepsATrimRecordThatCoversARetainedVersion) {
  write_records({{0, 1}});
  ASSERT_TRUE(write(extent_, make_layered_block(0, 1, 2, /*is_zero=*/true)));
  ASSERT_TRUE(runtime.run(store->raise_floor(extent_, {1, 5})));
  expect_durable_records({{0, 1}, {1, 2}});
  EXPECT_TRUE(read_version(1)->data.empty());
}

TEST_F(LayerTest, TrimOfARangeReplacesTheLayersOfItsBlocks) {
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 8, 1)));
  ASSERT_TRUE(write_batch(extent_, {make_layered_block(0, 1, 2), make_layered_block(4, 1, 2)}));
  ASSERT_TRUE(runtime.run(
      store->trim_range(extent_, 0, 8, {1, 3}, IoPriority::client, SpaceClass::client)));
  expect_durable_records({{0, 3}});
  EXPECT_EQ(count_used_blocks(), 0);
}

TEST_F(LayerTest, CopiedTrimsRetainTheDataOfEachBlock) {
  ASSERT_TRUE(write_batch(extent_, make_data_blocks(0, 2, 1)));
  ASSERT_TRUE(write_batch(extent_, {make_layered_block(0, 1, 2, /*is_zero=*/true),
                                    make_layered_block(1, 1, 2, /*is_zero=*/true)}));
  expect_durable_records({{0, 1}, {1, 2}});
  EXPECT_EQ(runtime
                .run(store->read_versions(extent_, {{0, Layer::base}, {1, Layer::base}},
                                          IoPriority::repair))
                .at(1)
                .value_or(Block())
                .version.minor,
            1);
}

TEST_F(LayerTest, ChangeOfVersionKeepsItsLayerAndItsSlotWhenItIsRetained) {
  write_records({{0, 1}, {1, 2}});
  ASSERT_TRUE(runtime.run(store->change_version(extent_, 0, {1, 2}, {1, 3})));
  write_records({{2, 4}});
  ASSERT_TRUE(write_checkpoint() && reopen());
  Block block = read_version(1).value_or(Block());
  EXPECT_EQ(block.layer, Layer{1});
  EXPECT_EQ(std::exchange(block.version.minor, 2), 3);
  EXPECT_TRUE(has_expected_data(block));
  EXPECT_EQ(count_used_blocks(), 3);
}

TEST_F(LayerTest, CorruptRetainedVersionIsReportedAndReplaced) {
  write_records({{1, 1}, {2, 2}});
  for (const uint32_t slot : {0, 1}) {
    disk->corrupt_byte(layout_.get_slot_offset(slot) + 10000);
    EXPECT_EQ(read_version(slot + 1).error().code, ErrorCode::corrupt);
  }
  write_records({{3, 3}});
  EXPECT_EQ(store->get_summary(extent_).retained.corrupt_block_count, 2);
  EXPECT_EQ(store->get_version_info(extent_, 0, Layer{1}).state, BlockState::corrupt);
  EXPECT_EQ(store->get_summary(extent_).corrupt_block_count, 0);
  EXPECT_EQ(store->list_corrupt_extents(), std::vector{extent_});
  ASSERT_TRUE(write_batch(extent_, {make_layered_block(0, 1, 1), make_layered_block(0, 2, 2)}));
  expect_durable_records({{1, 1}, {2, 2}, {3, 3}});
  EXPECT_TRUE(store->list_corrupt_extents().empty());
}

TEST_F(LayerTest, LostRetainedVersionOutlastsARestartAndCanBeReverted) {
  write_records({{0, 1}, {3, 5}});
  ASSERT_TRUE(runtime.run(store->write_lost_version(extent_, {.version = {1, 4}, .layer = Layer{2}},
                                                    SpaceClass::repair)));
  ASSERT_TRUE(write_checkpoint() && reopen());
  EXPECT_EQ(read_version(2).error().code, ErrorCode::corrupt);
  ASSERT_TRUE(runtime.run(store->revert_block(extent_, make_layered_block(0, 1, 2), {1, 4})));
  expect_durable_records({{0, 1}, {1, 2}, {3, 5}});
}

TEST_F(LayerTest, SalvageRestoresTheLayersFromSlotHeaders) {
  write_records({{5, 6}, {2, 3}, {0, 1}, {3, 4}, {2, 5}});
  erase_journal(*disk);
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(store->is_salvaged());
  expect_records({{0, 1}, {2, 5}, {5, 6}});
  ASSERT_TRUE(reopen());
  expect_records({{0, 1}, {2, 5}, {5, 6}});
}

TEST_F(LayerTest, SuperblockGetsItsFeatureWithTheFirstLayer) {
  write_records({{0, 1}});
  EXPECT_EQ(store->get_superblock().required_features & store::kLayerFeature, 0);
  EXPECT_EQ(write(extent_, make_layered_block(0, UINT64_MAX, 2)).error().code,
            ErrorCode::invalid_argument);
  write_records({{1, 2}});
  ASSERT_TRUE(reopen());
  EXPECT_NE(store->get_superblock().required_features & store::kLayerFeature, 0);
}

TEST(LayeredFrameTest, ErasureIncludesALoggedWrite) {
  LoggedServer server(1, /*has_flash=*/true);
  server.restart();
  const auto& store = server.disks[0].store;
  uint64_t layer = 0;
  while (store->get_log_statistics().logged_write_count == 0) {
    ASSERT_LT(++layer, 100);
    ASSERT_TRUE(server.write(0, make_layered_block(0, layer, layer)));
  }
  const BlockInfo head = store->get_block_info(make_extent(0), 0);
  ASSERT_TRUE(server.runtime.run(store->erase_versions(make_extent(0), {head})));
  server.restart();
  EXPECT_EQ(store->get_block_info(make_extent(0), 0).layer, Layer{layer - 1});
}

TEST(LayeredFrameTest, ReclamationIncludesARecordThatADestagingHasNotCommitted) {
  LoggedServer server(1, /*has_flash=*/true);
  server.restart();
  BlockStore& store = *server.disks[0].store;
  ASSERT_TRUE(server.write(0, make_layered_block(0, 0, 1)));
  // The first write outside the base layer is direct, because it changes the superblock.
  ASSERT_TRUE(server.write(0, make_layered_block(1, 1, 1)));
  server.bind_disk(0);
  // Without a layer table, the destaging keeps the version of layer 0.
  ASSERT_TRUE(server.write(0, make_layered_block(0, 1, 2)));
  for (int count = 0; !store.has_incomplete_write(make_extent(0), {1, 2}, 0); ++count) {
    ASSERT_LT(count, 5000);
    server.runtime.run_for(1ms);
  }
  const auto table = std::make_shared<LayerTable>();
  table->set_layers(make_extent(0).volume, {.head = Layer{1}});
  store.set_layer_table(table);
  ASSERT_TRUE(server.runtime.run(store.reclaim_versions(make_extent(0))));
  server.runtime.run_for(3s);
  EXPECT_EQ(store.count_retained_records(make_extent(0)), 0);
}

TEST(LayeredFrameTest, DestagingErasesAnUnneededVersionBelowTheHead) {
  for (const bool is_trim : {true, false}) {
    SCOPED_TRACE(is_trim);
    LoggedServer server(1, /*has_flash=*/true);
    server.restart();
    BlockStore& store = *server.disks[0].store;
    ASSERT_TRUE(server.write(0, make_layered_block(0, 0, 1)));
    server.bind_disk(0);
    Block block = make_layered_block(0, 0, 2);
    if (is_trim) block = {.index = 0, .version = block.version};
    const uint64_t logged_count = store.get_log_statistics().logged_write_count;
    ASSERT_TRUE(server.write(0, block));
    // The first write outside the base layer is direct, so it precedes the frame in the index.
    ASSERT_TRUE(server.write(0, make_layered_block(0, 1, 3)));
    ASSERT_EQ(store.get_log_statistics().logged_write_count, logged_count + 1);
    // The snapshot is deleted, and the only reclamation precedes the destaging.
    const auto table = std::make_shared<LayerTable>();
    table->set_layers(make_extent(0).volume, {.head = Layer{1}});
    store.set_layer_table(table);
    ASSERT_TRUE(server.runtime.run(store.reclaim_versions(make_extent(0))));
    ASSERT_EQ(store.count_retained_records(make_extent(0)), 0);
    ASSERT_EQ(store.get_record_table(make_extent(0), 0, 1).size(), 2);
    server.runtime.run_for(3s);
    EXPECT_EQ(store.get_record_table(make_extent(0), 0, 1).size(), 1);
    EXPECT_EQ(store.get_block_info(make_extent(0), 0).version, (Version{1, 3}));
    EXPECT_TRUE(server.read(0, 0));
  }
}

TEST(LayeredFrameTest, LargestHeaderFitsInItsPage) {
  const store::FrameIdentity identity{UINT64_MAX,
                                      UINT64_MAX,
                                      {{VolumeId{UINT64_MAX}, UINT32_MAX}, kMaximumExtentBlocks},
                                      {UINT64_MAX, UINT64_MAX},
                                      true,
                                      Layer{UINT64_MAX - 1}};
  const store::FrameHeader header{UINT64_MAX,
                                  UINT64_MAX,
                                  UINT64_MAX,
                                  UINT64_MAX,
                                  std::vector(store::kMaximumRingStreams, UINT64_MAX),
                                  std::vector(store::kMaximumRequestFrames, identity),
                                  identity,
                                  UINT32_MAX,
                                  UINT64_MAX};
  EXPECT_LE(encode_value(header).size(), kPageSize - sizeof(store::PagePrefix));
}

}  // namespace
}  // namespace evac::layer_test
