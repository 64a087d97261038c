#include <gtest/gtest.h>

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
    layered.apply_layer_change(extent,
                               make_layer_change(index, {}, {{Layer{kRebuiltRevision}, entry}}));
  }
  EXPECT_EQ(layered.get_block_info({extent, 777}).layer, Layer{kRebuiltRevision});
  EXPECT_LT(layered.get_checkpoint_size(), plain.get_checkpoint_size() + kBlockCount / 2);
  layered.erase_extent(extent);
  EXPECT_EQ(layered.get_checkpoint_size(), 0);
}

}  // namespace
}  // namespace evac::store::layer_index_test
