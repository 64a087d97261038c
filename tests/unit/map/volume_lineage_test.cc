#include "map/volume_lineage.h"

#include <gtest/gtest.h>

namespace evac::volume_lineage_test {
namespace {

constexpr Revision kMissedRevision{20};
constexpr Revision kRevisionBase{100};

VolumeRecord make_rebuilt_volume(VolumeState state) {
  VolumeRecord volume{.name = "scans", .state = state};
  volume.rebuilds.origin = {Revision{10}, kRevisionBase, compute_access_digest(volume)};
  return volume;
}

void merge_copy(VolumeRecord& volume, const std::string& name, VolumeState state) {
  const VolumeRecord copy{.name = name, .state = state, .name_revision = kMissedRevision};
  ASSERT_TRUE(has_missed_change(volume, copy, kMissedRevision));
  merge_missed_change(volume, copy, kMissedRevision);
  EXPECT_FALSE(has_missed_change(volume, copy, kMissedRevision));
}

TEST(VolumeLineageTest, MissedDeletionDoesNotUndoALaterRestore) {
  VolumeRecord volume = make_rebuilt_volume(VolumeState::ready);
  volume.name_revision = kRevisionBase;
  merge_copy(volume, "scans", VolumeState::trashed);
  EXPECT_EQ(volume.state, VolumeState::ready);
}

TEST(VolumeLineageTest, MissedRestoreDoesNotUndoALaterDeletion) {
  VolumeRecord volume = make_rebuilt_volume(VolumeState::trashed);
  volume.name_revision = kRevisionBase;
  merge_copy(volume, "scans", VolumeState::ready);
  EXPECT_EQ(volume.state, VolumeState::trashed);
}

TEST(VolumeLineageTest, MissedOwnerIsTakenUnlessTheVolumeHasHadALaterWriter) {
  for (const std::string missed_owner : {"", "missed"}) {
    for (const bool has_later_writer : {false, true}) {
      VolumeRecord volume = make_rebuilt_volume(VolumeState::ready);
      VolumeRecord copy = volume;
      copy.owner = missed_owner;
      volume.owner = "rebuilt";
      volume.sessions.last_claim =
          Generation{std::to_underlying(kRevisionBase) + (has_later_writer ? 1 : 0)};
      merge_missed_change(volume, copy, kMissedRevision);
      EXPECT_EQ(volume.owner, has_later_writer ? "rebuilt" : missed_owner);
    }
  }
}

TEST(VolumeLineageTest, MissedSettingsAreTakenUnlessTheyHaveChangedSince) {
  for (const Revision revision : {Revision::none, kRevisionBase}) {
    VolumeRecord volume = make_rebuilt_volume(VolumeState::ready);
    VolumeRecord copy = volume;
    copy.settings = {.revision = Revision{19}, .disk_class = DiskKind::ssd};
    volume.settings = {.revision = revision, .disk_class = DiskKind::hdd};
    merge_missed_change(volume, copy, kMissedRevision);
    EXPECT_EQ(volume.settings.disk_class,
              revision == kRevisionBase ? DiskKind::hdd : DiskKind::ssd);
  }
}

TEST(VolumeLineageTest, MissedRenameIsMergedWithALaterFence) {
  VolumeRecord volume = make_rebuilt_volume(VolumeState::ready);
  volume.fences.owners = {"host"};
  merge_copy(volume, "renamed", VolumeState::ready);
  EXPECT_EQ(volume.name, "renamed");
  EXPECT_EQ(volume.fences.owners, std::vector<std::string>{"host"});
}

TEST(VolumeLineageTest, MissedDeletionIsMergedWithALaterFence) {
  VolumeRecord volume = make_rebuilt_volume(VolumeState::ready);
  volume.fences.owners = {"host"};
  merge_copy(volume, "scans", VolumeState::trashed);
  EXPECT_EQ(volume.state, VolumeState::trashed);
}

TEST(VolumeLineageTest, MissedUnfenceLiftsAFenceOnlyIfItCannotHaveBeenRepeated) {
  for (const uint64_t generation : {100, 105}) {
    VolumeRecord volume = make_rebuilt_volume(VolumeState::ready);
    volume.fences.owners = {"host"};
    volume.rebuilds.origin.access_digest = compute_access_digest(volume);
    volume.sessions.last_claim = Generation{generation};
    merge_copy(volume, "scans", VolumeState::ready);
    EXPECT_EQ(volume.fences.owners.empty(), Revision{generation} == kRevisionBase);
  }
}

TEST(VolumeLineageTest, MissedRenameRestoresNoLiftedFenceButAMissedFenceIsAdded) {
  for (const bool has_missed_fence : {false, true}) {
    VolumeRecord volume{.name = "scans", .state = VolumeState::ready};
    volume.fences = {.owners = {"host"}, .addition_revision = Revision{10}};
    volume.rebuilds.origin = {Revision{10}, kRevisionBase, compute_access_digest(volume)};
    VolumeRecord copy{.name = "archive",
                      .state = VolumeState::ready,
                      .name_revision = kMissedRevision,
                      .fences = volume.fences};
    if (has_missed_fence) copy.fences = {.owners = {"other"}, .addition_revision = kMissedRevision};
    volume.fences.owners.clear();
    volume.fences.removal_revision = Revision{std::to_underlying(kRevisionBase) + 1};
    merge_missed_change(volume, copy, kMissedRevision);
    EXPECT_EQ(volume.name, "archive");
    EXPECT_EQ(volume.fences.owners,
              has_missed_fence ? copy.fences.owners : std::vector<std::string>());
  }
}

}  // namespace
}  // namespace evac::volume_lineage_test
