#include "map/volume_layers.h"

#include <gtest/gtest.h>

#include "map/volume_record.h"

namespace evac::volume_layers_test {
namespace {

VolumeLayers make_layers() {
  return {.head = Layer{30},
          .boundaries = {{Layer{9}, SnapshotState::deleting},
                         {Layer{19}, SnapshotState::ready},
                         {Layer{29}, SnapshotState::pending}}};
}

TEST(VolumeLayersTest, FindsOnlyExactBoundaries) {
  EXPECT_TRUE(make_layers().has_boundary(Layer{9}));
  EXPECT_TRUE(make_layers().has_boundary(Layer{29}));
  EXPECT_FALSE(make_layers().has_boundary(Layer{10}));
  EXPECT_FALSE(make_layers().has_boundary(kHeadLimit));
}

TEST(VolumeLayersTest, PendingBoundarySealsNoLayer) {
  EXPECT_TRUE(make_layers().is_sealed(Layer::base));
  EXPECT_TRUE(make_layers().is_sealed(Layer{19}));
  EXPECT_FALSE(make_layers().is_sealed(Layer{20}));
  EXPECT_FALSE(VolumeLayers{}.is_sealed(Layer::base));
}

TEST(VolumeLayersTest, NeedsRecordBelowBoundaryOrUnknownLayer) {
  EXPECT_TRUE(make_layers().needs_record(Layer{20}, Layer{30}));
  EXPECT_TRUE(make_layers().needs_record(Layer{9}, Layer{10}));
  EXPECT_TRUE(make_layers().needs_record(Layer{30}, Layer{31}));
  EXPECT_FALSE(make_layers().needs_record(Layer{10}, Layer{19}));
  EXPECT_FALSE(VolumeLayers{.head = Layer{30}}.needs_record(Layer::base, Layer{30}));
}

TEST(VolumeLayersTest, SurvivesEncodingOfVolumeRecord) {
  const VolumeRecord volume{.layers = make_layers()};
  EXPECT_EQ(decode_value<VolumeRecord>(encode_value(volume)).value().layers, make_layers());
}

}  // namespace
}  // namespace evac::volume_layers_test
