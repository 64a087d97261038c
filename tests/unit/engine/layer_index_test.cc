#include <gtest/gtest.h>

#include "base/random.h"
#include "disk/engine/block_index.h"

namespace evac::store::layer_index_test {
namespace {

/// A rebuilt map has revisions of this size.
constexpr uint64_t kRebuiltRevision = 1'800'000'000'000'000;

TEST(HeadLayerGroupTest, KeepsEveryNumberOfDistinctLayers) {
  for (uint64_t count = 1; count <= EntryGroup::kSize; ++count) {
    HeadLayerGroup::Layers layers{};
    for (uint64_t offset = 0; offset < layers.size(); ++offset) {
      const uint64_t number = offset * 37 % EntryGroup::kSize % count;
      layers[offset] = number == 1 ? Layer::base : Layer{kRebuiltRevision + number * 1000};
    }
    const HeadLayerGroup group(layers);
    EXPECT_EQ(HeadLayerGroup::unpack_layers(group.get_bytes()), layers);
    for (uint32_t offset = 0; offset < layers.size(); ++offset) {
      EXPECT_EQ(group.get_layer(offset), layers[offset]);
    }
    EXPECT_LE(group.get_bytes().size(), 1 + 48 + 8 + 2 * count);
  }
  EXPECT_TRUE(HeadLayerGroup(HeadLayerGroup::Layers{}).get_bytes().empty());
}

TEST(HeadLayerGroupTest, RefusesMalformedBytes) {
  const std::string bytes = HeadLayerGroup({Layer{1}, Layer{300}}).get_bytes();
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_FALSE(HeadLayerGroup::unpack_layers(bytes.substr(0, size)));
  }
  EXPECT_FALSE(HeadLayerGroup::unpack_layers(bytes + '\1'));
  std::string beyond_table = bytes;
  beyond_table[1] = beyond_table[1 + sizeof(uint64_t)] = '\1';
  EXPECT_FALSE(HeadLayerGroup::unpack_layers(beyond_table));
}

TEST(LayerIndexTest, HeadsOfOneLayerTakeUnderOneByteEachInACheckpoint) {
  constexpr uint32_t kBlockCount = 16384;
  const ExtentId extent{VolumeId{1}};
  BlockIndex plain;
  BlockIndex layered;
  for (uint32_t index = 0; index < kBlockCount; ++index) {
    const IndexEntry entry{{1, index + 1}, index};
    plain.set_entry({extent, index}, entry);
    layered.apply_layer_changes(extent,
                                make_layer_changes(index, {}, {{Layer{kRebuiltRevision}, entry}}));
  }
  EXPECT_EQ(layered.get_block_info({extent, 777}).layer, Layer{kRebuiltRevision});
  EXPECT_LT(layered.get_checkpoint_size(), plain.get_checkpoint_size() + kBlockCount / 2);
  layered.erase_extent(extent);
  EXPECT_EQ(layered.get_checkpoint_size(), 0);
}

/// A crash can leave any prefix of the changes.
TEST(LayerIndexTest, EveryPrefixOfChangesGivesEachSnapshotItsPreviousOrNextVersion) {
  constexpr uint64_t kLayerCount = 24;
  const BlockKey key{{VolumeId{1}}};
  Random random(1);
  size_t maximum_change_count = 0;
  for (uint32_t round = 0; round < 2000; ++round) {
    VersionChain previous;
    VolumeLayers layers{Layer{kLayerCount}};
    for (uint32_t layer = 0; layer < kLayerCount; ++layer) {
      if (random.draw_below(4) != 0)
        previous.push_back({Layer{layer}, {{1, 2 * layer + 2}, layer}});
      if (random.draw_below(2) != 0) layers.boundaries.push_back({Layer{layer}});
    }
    const uint64_t layer = random.draw_below(kLayerCount + 1);
    const Version version{1, 2 * (layer + random.draw_below(3)) + 3};
    VersionChain next = previous;
    insert_version(next, {Layer{layer}, {version, kLayerCount}});
    erase_unneeded_versions(next, layers, version);

    BlockIndex index;
    index.apply_layer_changes(key.extent, make_layer_changes(key.index, {}, previous));
    const std::vector<LayerChange> changes = make_layer_changes(key.index, previous, next);
    maximum_change_count = std::max(maximum_change_count, changes.size());
    layers.boundaries.push_back({layers.head});
    for (const LayerChange& change : changes) {
      EXPECT_LE(change.retained.size(), 1);
      index.apply_layer_changes(key.extent, {&change, 1});
      const VersionChain chain = index.get_chain(key);
      const auto is_write_applied = std::ranges::any_of(
          chain, [&](const auto& stored) { return stored.entry.version == version; });
      for (const Boundary& boundary : layers.boundaries) {
        const StoredVersion* const expected =
            find_version(is_write_applied ? next : previous, boundary.limit);
        ASSERT_EQ(index.get_version({key, boundary.limit}).entry.version,
                  expected != nullptr ? expected->entry.version : Version{})
            << "round=" << round;
      }
    }
    ASSERT_TRUE(std::ranges::equal(index.get_chain(key), next, &StoredVersion::is_same_record));
  }
  EXPECT_GT(maximum_change_count, 4);
}

}  // namespace
}  // namespace evac::store::layer_index_test
