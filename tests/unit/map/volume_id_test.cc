#include "map/volume_id.h"

#include <gtest/gtest.h>

#include "map/purge_record.h"
#include "support/virtual_runtime.h"

namespace evac::volume_id_test {
namespace {

TEST(VolumeIdTest, IdsAscendAboveMigratedOnesAndDifferBetweenHistories) {
  const VirtualRuntime runtime(1);
  const VolumeId migrated_id{7};
  const VolumeId id = draw_volume_id(migrated_id);
  EXPECT_GT(id, VolumeId{UINT32_MAX});
  EXPECT_EQ(get_creation_number(id), 8);
  EXPECT_NE(draw_volume_id(migrated_id), id);
  EXPECT_EQ(get_creation_number(draw_volume_id(id)), 9);
}

TEST(VolumeIdTest, KeysKeepAllBitsAndTheFormOfMigratedIds) {
  EXPECT_EQ(make_page_key({VolumeId{7}, 32}), "extents/00000007/00000002");
  for (const VolumeId id : {VolumeId{7}, make_volume_id(1, 7), VolumeId{UINT64_MAX}}) {
    EXPECT_EQ(parse_volume_key(make_volume_key(id)).value(), id);
    EXPECT_EQ(parse_page_key(make_page_key({id, 33})).value(), (ExtentId{id, 32}));
  }
  for (const char* key : {"extents/00000007", "extents/7/00000002", "extents/00000007/100000002"}) {
    EXPECT_FALSE(parse_page_key(key)) << key;
  }
}

TEST(VolumeIdTest, PurgesOfConsecutiveCreationsShareOneRange) {
  PurgeRecord record;
  record.add_volume({.id = VolumeId{5}});
  for (uint32_t count = 1; count < 100; ++count) {
    const VolumeId id = make_volume_id(5 + count * kPurgeKeyCount, count * 7919);
    ASSERT_EQ(make_purge_key(id), make_purge_key(VolumeId{5}));
    ASSERT_FALSE(record.has_creation_number(id));
    record.add_volume({.id = id});
    ASSERT_TRUE(record.has_creation_number(id));
  }
  EXPECT_EQ(record.purged_numbers.size(), 1);
}

}  // namespace
}  // namespace evac::volume_id_test
