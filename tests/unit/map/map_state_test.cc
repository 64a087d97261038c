#include "map/map_state.h"

#include <gtest/gtest.h>

namespace evac::map_state_test {
namespace {

constexpr ExtentId kExtent{VolumeId{7}, 0};

class MapStateTest : public testing::Test {
 protected:
  MapStateTest() {
    apply_page({entry}, Revision{5});
    state.take_changes();
  }

  void apply_page(const ExtentPage& page, Revision revision) {
    ASSERT_TRUE(state.apply(encode_record(make_page_key(kExtent), page), revision));
    state.advance_revision(revision);
  }

  ExtentEntry entry{Epoch::first, {DiskId{1}, DiskId{2}, DiskId{3}}};
  MapState state;
};

TEST_F(MapStateTest, IndexesBothDisksDuringMoveAndOnlyTargetAfterCutover) {
  const ExtentEntry moving = entry.start_transition({DiskId{2}, DiskId{3}, DiskId{4}});
  apply_page({moving}, Revision{6});
  EXPECT_EQ(std::ranges::count(state.get_disk_extents(DiskId{1}), kExtent), 1);
  EXPECT_EQ(std::ranges::count(state.get_disk_extents(DiskId{4}), kExtent), 1);
  EXPECT_EQ(state.get_moving_extents().size(), 1U);

  apply_page({moving.cut_over()}, Revision{7});
  EXPECT_TRUE(state.get_disk_extents(DiskId{1}).empty());
  EXPECT_TRUE(state.get_moving_extents().empty());
  ExtentSet changed;
  EXPECT_TRUE(state.collect_changed_extents(DiskId{1}, Revision{6}, changed));
  EXPECT_TRUE(changed.contains(kExtent));
  EXPECT_FALSE(state.has_changed_extents(DiskId{1}, Revision{7}));
}

TEST_F(MapStateTest, IndexesExtentsOfAPageThatReusesTheNumbersOfADeletedOne) {
  constexpr ExtentId kLater{VolumeId{9}, 3 * kEntriesPerPage};
  ASSERT_TRUE(state.apply({make_page_key(kExtent)}, Revision{6}));
  ASSERT_TRUE(state.apply(encode_record(make_page_key(kLater), ExtentPage(2, entry)), Revision{7}));
  const DiskExtents extents = state.get_disk_extents(DiskId{2});
  EXPECT_EQ(std::set(extents.begin(), extents.end()),
            (std::set{kLater, ExtentId{kLater.volume, kLater.index + 1}}));
  EXPECT_EQ(state.find_entry(kExtent), nullptr);
  EXPECT_EQ(state.find_entry({kLater.volume, 0}), nullptr);
  EXPECT_EQ(state.list_keys(), std::vector{make_page_key(kLater)});
  ExtentSet changed;
  EXPECT_TRUE(state.collect_changed_extents(DiskId{2}, Revision{5}, changed));
  EXPECT_TRUE(changed.contains(kExtent));
}

TEST_F(MapStateTest, CountsAssignedBytesByTheExtentSizeOfEachVolume) {
  const auto apply_change = [&](const KeyValue& change) {
    ASSERT_TRUE(state.apply(change, Revision{6}));
  };
  apply_change(encode_record(kClusterKey, ClusterRecord{.extent_blocks = kGiB / kBlockSize}));
  constexpr ExtentId kLarge{VolumeId{9}, 2 * kEntriesPerPage};
  // As in a load, the page precedes the record of its volume.
  apply_change(encode_record(make_page_key(kLarge), ExtentPage(2, entry)));
  apply_change(encode_record(make_volume_key(kLarge.volume),
                             VolumeRecord{.id = kLarge.volume, .extent_size_shift = 4}));
  EXPECT_EQ(state.get_extent_size(kLarge.volume), 16 * kGiB);
  EXPECT_EQ(state.get_assigned_bytes(DiskId{1}), 33 * kGiB);

  const ExtentEntry moved = entry.start_transition({DiskId{2}, DiskId{3}, DiskId{4}}).cut_over();
  apply_change(encode_record(make_page_key(kLarge), ExtentPage{entry, moved}));
  EXPECT_EQ(state.get_assigned_bytes(DiskId{1}), 17 * kGiB);
  EXPECT_EQ(state.get_assigned_bytes(DiskId{4}), 16 * kGiB);
  EXPECT_EQ(state.get_assigned_bytes(), 33 * kGiB);

  apply_change({make_volume_key(kLarge.volume)});
  apply_change({make_page_key(kLarge)});
  EXPECT_EQ(state.get_assigned_bytes(DiskId{1}), kGiB);
  EXPECT_EQ(state.get_assigned_bytes(DiskId{4}), 0);
  EXPECT_EQ(state.get_assigned_bytes(), kGiB);
}

TEST_F(MapStateTest, ReportsAChangeOfAVolumeOnlyToItsMembersUnlessItsNameChanges) {
  const auto change_volume = [&](const VolumeRecord& volume, Revision revision) {
    ASSERT_TRUE(state.apply(encode_record(make_volume_key(volume.id), volume), revision));
    state.advance_revision(revision);
  };
  const auto collect_volumes = [&](DiskId disk, Revision revision) {
    VolumeSet volumes;
    state.collect_changed_volumes(std::array{disk}, revision, volumes);
    return volumes;
  };
  change_volume({.id = kExtent.volume, .generation = Generation{6}}, Revision{6});
  const MapState::Changes changes = state.take_changes();
  EXPECT_FALSE(changes.affects_all_shards);
  EXPECT_EQ(changes.volume_members.list_disks(), (std::vector{DiskId{1}, DiskId{2}, DiskId{3}}));
  EXPECT_EQ(collect_volumes(DiskId{3}, Revision{5}), VolumeSet{kExtent.volume});
  EXPECT_TRUE(collect_volumes(DiskId{3}, Revision{6}).empty());
  EXPECT_FALSE(state.has_changed_volumes(std::array{DiskId{4}}, Revision{5}));

  // A shard that is behind the log gets the records of all its volumes.
  for (uint64_t count = 0; count < VolumeChangeLog::kCapacity; ++count) {
    change_volume({.id = VolumeId{8}}, Revision{7 + count});
  }
  EXPECT_EQ(collect_volumes(DiskId{3}, Revision{5}), VolumeSet{kExtent.volume});
  EXPECT_TRUE(collect_volumes(DiskId{3}, Revision{6}).empty());

  const Revision revision = state.get_revision();
  change_volume({.id = kExtent.volume, .name_revision = revision}, Revision{1'000'000});
  EXPECT_TRUE(state.take_changes().affects_all_shards);
  EXPECT_EQ(std::ranges::count(state.list_renamed_volumes(revision), kExtent.volume), 1);
}

TEST_F(MapStateTest, BuildsDeferredIndexesFromTheLastStateOfEachPage) {
  const ExtentEntry moving = entry.start_transition({DiskId{2}, DiskId{3}, DiskId{4}});
  MapState loaded;
  loaded.defer_indexes();
  for (const KeyValue& change :
       {encode_record(kClusterKey, ClusterRecord{.extent_blocks = 1}),
        encode_record(make_page_key(kExtent), ExtentPage{entry, entry, entry}),
        encode_record(make_volume_key(kExtent.volume),
                      VolumeRecord{.id = kExtent.volume, .extent_size_shift = 1}),
        encode_record(make_page_key(kExtent), ExtentPage{moving.cut_over(), moving})}) {
    ASSERT_TRUE(loaded.apply(change, Revision{5}));
  }
  loaded.advance_revision(Revision{5});
  const DiskExtents extents = loaded.get_disk_extents(DiskId{1});
  EXPECT_EQ(std::vector(extents.begin(), extents.end()),
            (std::vector{ExtentId{kExtent.volume, 1}}));
  EXPECT_EQ(loaded.get_assigned_bytes(DiskId{4}), 4 * kBlockSize);
  EXPECT_EQ(loaded.get_moving_extents().size(), 1);
}

TEST_F(MapStateTest, RefusesAPageWithTooManyEntriesOrAnImpossibleIndex) {
  const ExtentPage long_page(kEntriesPerPage + 1, entry);
  EXPECT_FALSE(state.apply(encode_record(make_page_key(kExtent), long_page), Revision{6}));
  EXPECT_FALSE(state.apply(
      encode_record(make_page_key({kExtent.volume, UINT32_MAX}), ExtentPage{entry}), Revision{6}));
  EXPECT_EQ(state.get_extent_count(), 1U);
}

TEST_F(MapStateTest, KeepsFormerTargetAsMemberUntilCutover) {
  const ExtentEntry cancelled =
      entry.start_transition({DiskId{2}, DiskId{3}, DiskId{4}}).start_transition(entry.current);
  EXPECT_TRUE(cancelled.has_member(DiskId{4}));
  EXPECT_FALSE(contains_disk(cancelled.get_active_members(), DiskId{4}));
  EXPECT_FALSE(cancelled.cut_over().has_member(DiskId{4}));
  EXPECT_EQ(cancelled.cut_over().epoch, Epoch{4});
}

TEST_F(MapStateTest, ReportsIncompleteLogForRevisionBeforeLoad) {
  ExtentSet changed;
  EXPECT_FALSE(state.collect_changed_extents(DiskId{1}, Revision{4}, changed));
}

TEST_F(MapStateTest, ErasesDeletedPage) {
  EXPECT_EQ(state.make_condition(make_page_key(kExtent)).revision, Revision{5});
  ASSERT_TRUE(state.apply({make_page_key(kExtent)}, Revision{6}));
  EXPECT_EQ(state.find_entry(kExtent), nullptr);
  EXPECT_EQ(state.get_extent_count(), 0U);
  EXPECT_EQ(state.make_condition(make_page_key(kExtent)).revision, Revision::none);
  EXPECT_EQ(state.take_changes().disk_extents.size(), 3U);
}

TEST_F(MapStateTest, RefusesNewerFormatVersion) {
  KeyValue change = encode_record(kSettingsKey, Settings());
  change.value->front() = kTaggedMapFormatVersion + 1;
  const Result<void> result = state.apply(change, Revision{6});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, "unsupported map format: version=3, expected at most 2");
}

}  // namespace
}  // namespace evac::map_state_test
