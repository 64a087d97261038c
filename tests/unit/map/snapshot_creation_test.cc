#include "map/snapshot_creation.h"

#include <gtest/gtest.h>

#include "map/ownership.h"
#include "map/snapshot_lineage.h"
#include "map/snapshots.h"

namespace evac::snapshot_creation_test {
namespace {

/// Applies events to the records of two volumes, as the controllers do.
class SnapshotRecordTest : public testing::Test {
 protected:
  Revision advance_revision() { return Revision{++revision}; }

  OwnershipDecision apply_event(VolumeRecord& record, const OwnershipEvent& event) {
    return apply_ownership_event(record, event, advance_revision());
  }

  void start_writer(VolumeRecord& record) {
    apply_event(record, ActivateEvent{writer, record.generation, true});
    writer.token.limit = record.sessions.last_claim;
    ASSERT_EQ(apply_event(record, ClaimEvent{writer}).outcome, SessionOutcome::granted);
  }

  Result<void> request(std::string name, size_t member_count = 1, SnapshotOptions options = {}) {
    members = std::span(volumes).first(member_count);
    SnapshotCreation creation{{++revision, 0}, std::move(name), options};
    for (const VolumeRecord& member : members) creation.members.push_back(member.id);
    EVAC_TRY(request_snapshot(members, creation));
    advance_creation();
    return {};
  }

  Uuid take_snapshot(const std::string& name, SnapshotOptions options = {}) {
    EXPECT_TRUE(request(name, 1, options));
    return find_ready_snapshot(volume, name).value().uuid;
  }

  void advance_creation() { advance_snapshot_creation(members, advance_revision(), {}); }

  void report_progress(VolumeRecord& record, WriterProgress progress) {
    record_writer_progress(record, record.generation, record.layers.head, progress);
    advance_creation();
  }

  static std::vector<std::string> list_names(const VolumeRecord& record) {
    std::vector<std::string> names;
    for (const SnapshotRecord& snapshot : list_ready_snapshots(record)) {
      names.push_back(snapshot.name);
    }
    return names;
  }

  /// Makes `volume` the rebuilt form of `stored`, and returns the rebuilt map's revision base.
  Revision rebuild_from(const VolumeRecord& stored) {
    volume = stored;
    revision += 1000;
    apply_event(volume, RebuildEvent{});
    volume.settled_generation = volume.generation;
    return Revision{++revision};
  }

  using Names = std::vector<std::string>;

  uint64_t revision = 10;
  std::vector<VolumeRecord> volumes{
      {.id = VolumeId{1}, .name = "data", .state = VolumeState::ready},
      {.id = VolumeId{2}, .name = "log", .state = VolumeState::ready}};
  VolumeRecord& volume = volumes[0];
  std::span<VolumeRecord> members;
  SessionIdentity writer{{TokenId{7}}, {0, 7}, "host"};
};

TEST_F(SnapshotRecordTest, IdleVolumeIsReadyAtOnceWithABoundaryBelowItsNewHead) {
  const Uuid uuid = take_snapshot("first");
  const Layer limit = find_snapshot(volume, uuid)->limit;
  EXPECT_TRUE(volume.layers.is_sealed(limit));
  EXPECT_GT(volume.layers.head, limit);
  EXPECT_FALSE(volume.snapshots.creation);
  EXPECT_EQ(request("first").error().code, ErrorCode::already_exists);
}

TEST_F(SnapshotRecordTest, WaitsForTheReportOfThePresentAttempt) {
  start_writer(volume);
  ASSERT_TRUE(request("first"));
  EXPECT_EQ(request("second").error().code, ErrorCode::retry);
  record_writer_progress(volume, volume.generation, Layer::base, WriterProgress::completed);
  record_writer_progress(volume, Generation{1}, volume.layers.head, WriterProgress::completed);
  advance_creation();
  EXPECT_TRUE(awaits_writer_report(volume));
  report_progress(volume, WriterProgress::completed);
  EXPECT_EQ(list_names(volume), Names{"first"});
}

TEST_F(SnapshotRecordTest, CreationTimeIsThatOfTheBoundary) {
  start_writer(volume);
  ASSERT_TRUE(request("first"));
  record_writer_progress(volume, volume.generation, volume.layers.head, WriterProgress::completed);
  advance_snapshot_creation(members, advance_revision(), RetentionTime() + 12s);
  EXPECT_EQ(find_ready_snapshot(volume, "first").value().creation_time, WallTime());
}

TEST_F(SnapshotRecordTest, FenceOfAHostSparesOnlyATransferThatBeginsLater) {
  start_writer(volume);
  apply_event(volume, EvictEvent{});
  ASSERT_TRUE(is_fenced_client(volume, "host"));
  writer = {{TokenId{8}, volume.sessions.last_claim}, {0, 8}, "host"};
  const auto activate_writer = [&] {
    return apply_event(volume, ActivateEvent{writer, volume.generation, true}).outcome;
  };
  EXPECT_EQ(activate_writer(), SessionOutcome::refused);
  volume.transfer = {.token = writer.token.id};
  EXPECT_EQ(activate_writer(), SessionOutcome::granted);
  EXPECT_EQ(apply_event(volume, ClaimEvent{writer}).outcome, SessionOutcome::granted);
  apply_event(volume, EvictEvent{});
  EXPECT_EQ(activate_writer(), SessionOutcome::refused);
  EXPECT_EQ(volume.fences.owners, Names{"host"});
}

TEST_F(SnapshotRecordTest, BarrierAbortsTheAttemptUntilTheVolumeIsSettled) {
  start_writer(volume);
  ASSERT_TRUE(request("first"));
  apply_event(volume, SnapshotBarrierEvent{});
  advance_creation();
  EXPECT_TRUE(volume.layers.boundaries.empty());
  volume.settled_generation = volume.generation;
  advance_creation();
  EXPECT_EQ(list_names(volume), Names{"first"});
  EXPECT_EQ(volume.owner, "host");
  EXPECT_TRUE(has_activation(volume, writer.activation_id));
}

TEST_F(SnapshotRecordTest, WriterThatClaimsAfterTheBarrierMustReportAgain) {
  start_writer(volume);
  ASSERT_TRUE(request("first"));
  apply_event(volume, SnapshotBarrierEvent{});
  const Generation last_claim = volume.sessions.last_claim;
  apply_event(volume, ClaimEvent{writer});
  EXPECT_EQ(volume.sessions.last_claim, last_claim);
  volume.settled_generation = volume.generation;
  advance_creation();
  EXPECT_TRUE(awaits_writer_report(volume));
}

TEST_F(SnapshotRecordTest, RefusesSharedReservedPartialAndFullVolumes) {
  volume.is_shared = true;
  EXPECT_TRUE(request("a").error().message.contains("shared"));
  volume.is_shared = false;
  volume.reserved_bytes = 1;
  EXPECT_TRUE(request("a").error().message.contains("--allow-thin"));
  volume.transfer.emplace();
  EXPECT_TRUE(request("a", 1, {.allows_thin = true}).error().message.contains("partial"));
  volume.transfer.reset();
  for (size_t count = 0; count < kMaximumBoundaryCount; ++count) {
    take_snapshot(std::to_string(count), {.allows_thin = true});
  }
  EXPECT_TRUE(request("a", 1, {.allows_thin = true}).error().message.contains("maximum of 256"));
}

TEST_F(SnapshotRecordTest, GroupIsReadyOnlyAfterAllWritersHavePausedAndCompleted) {
  for (VolumeRecord& member : volumes) start_writer(member);
  ASSERT_TRUE(request("both", 2));
  report_progress(volumes[0], WriterProgress::paused);
  EXPECT_TRUE(volumes[0].snapshots.creation->needs_pause());
  EXPECT_FALSE(awaits_writer_report(volumes[0]));
  report_progress(volumes[1], WriterProgress::paused);
  EXPECT_FALSE(volumes[0].snapshots.creation->needs_pause());
  report_progress(volumes[0], WriterProgress::completed);
  EXPECT_EQ(list_names(volumes[0]), Names{});
  report_progress(volumes[1], WriterProgress::completed);
  EXPECT_NE(find_ready_snapshot(volumes[0], "both").value().uuid,
            find_ready_snapshot(volumes[1], "both").value().uuid);
}

TEST_F(SnapshotRecordTest, ExpiredPauseRestartsTheGroupOnceNoWriterIsSilent) {
  for (VolumeRecord& member : volumes) start_writer(member);
  ASSERT_TRUE(request("both", 2));
  const Layer first_layer = volume.layers.head;
  report_progress(volumes[0], WriterProgress::expired);
  EXPECT_EQ(volume.layers.head, first_layer);
  report_progress(volumes[1], WriterProgress::paused);
  EXPECT_GT(volume.layers.head, first_layer);
  EXPECT_EQ(volume.layers.boundaries.size(), 1);
  EXPECT_EQ(get_pause_timeout(*volume.snapshots.creation), 200ms);
}

TEST_F(SnapshotRecordTest, NewGenerationOfOneMemberAbortsTheAttemptOfAll) {
  for (VolumeRecord& member : volumes) start_writer(member);
  ASSERT_TRUE(request("both", 2));
  apply_event(volumes[1], SnapshotBarrierEvent{});
  report_progress(volumes[0], WriterProgress::completed);
  EXPECT_TRUE(volumes[0].layers.boundaries.empty());
  EXPECT_EQ(volumes[0].snapshots.creation->progress, WriterProgress::unaware);
}

TEST_F(SnapshotRecordTest, LockOnlyGrowsAndProtectsLikeAHold) {
  const Uuid uuid = take_snapshot("first", {.lock_duration = 10s});
  EXPECT_FALSE(mark_snapshot_deleting(volume, uuid, 9s));
  EXPECT_FALSE(lock_snapshot(volume, uuid, {9s}));
  EXPECT_TRUE(lock_snapshot(volume, uuid, {20s}));
  EXPECT_FALSE(check_purgeable(volume, 19s));
  EXPECT_TRUE(hold_snapshot(volume, uuid, "audit"));
  EXPECT_FALSE(mark_snapshot_deleting(volume, uuid, 20s));
  release_snapshot(volume, uuid, "audit");
  EXPECT_TRUE(mark_snapshot_deleting(volume, uuid, 20s));
  EXPECT_EQ(volume.layers.boundaries.at(0).state, SnapshotState::deleting);
  EXPECT_FALSE(hold_snapshot(volume, uuid, "audit"));
}

TEST_F(SnapshotRecordTest, ExpirySparesTheNewestAndTheProtectedSnapshots) {
  take_snapshot("kept");
  take_snapshot("expired", {.keep_duration = 5s});
  take_snapshot("locked", {.keep_duration = 5s, .lock_duration = 1h});
  take_snapshot("young", {.keep_duration = 1h});
  take_snapshot("newest", {.keep_duration = 5s});
  mark_expired_snapshots(volume, 10s);
  EXPECT_EQ(list_names(volume), (Names{"kept", "locked", "young", "newest"}));
}

TEST_F(SnapshotRecordTest, OnlyTheSessionOfItsTransferWritesToAPartialVolume) {
  volume.transfer = {TokenId{8}};
  EXPECT_EQ(apply_event(volume, ActivateEvent{writer, volume.generation, true}).outcome,
            SessionOutcome::refused);
  volume.transfer = {writer.token.id};
  start_writer(volume);
}

TEST_F(SnapshotRecordTest, MergeAppliesMissedDeletionsLocksAndSnapshots) {
  const Uuid deleted = take_snapshot("deleted");
  const Uuid locked = take_snapshot("locked");
  const VolumeRecord stored = volume;
  ASSERT_TRUE(mark_snapshot_deleting(volume, deleted, 0s));
  ASSERT_TRUE(lock_snapshot(volume, locked, {1h}));
  take_snapshot("missed");
  const VolumeRecord later = volume;
  const Revision base = rebuild_from(stored);
  merge_missed_snapshots(volume, later, base);
  EXPECT_EQ(list_names(volume), (Names{"locked", "missed"}));
  EXPECT_EQ(volume.layers.head, later.layers.head);
  EXPECT_FALSE(mark_snapshot_deleting(volume, locked, 0s));
}

TEST_F(SnapshotRecordTest, MissedSnapshotStaysLostAfterAWriterOfTheRebuiltVolume) {
  const VolumeRecord stored = volume;
  take_snapshot("missed");
  const VolumeRecord later = volume;
  const Revision base = rebuild_from(stored);
  start_writer(volume);
  merge_missed_snapshots(volume, later, base);
  EXPECT_EQ(list_names(volume), Names{});
}

TEST_F(SnapshotRecordTest, MissedSnapshotWithAnUnknownLimitReturnsBeforeALaterOneOfItsName) {
  const VolumeRecord stored = volume;
  const Uuid missed = take_snapshot("daily");
  const VolumeRecord later = volume;
  const Revision base = rebuild_from(stored);
  volume.layers.keep_unknown_limits(Layer{std::to_underlying(base)});
  EXPECT_TRUE(volume.layers.needs_record(Layer::base, volume.layers.head));
  EXPECT_TRUE(volume.layers.record_loss(7));
  take_snapshot("daily");
  const VolumeRecord without_missed = volume;
  merge_missed_snapshots(volume, later, base);
  merge_missed_snapshots(volume, without_missed, base);
  EXPECT_EQ(list_names(volume), (Names{"daily-2", "daily"}));
  volume.layers.boundaries.front().is_unproven = false;
  EXPECT_TRUE(volume.layers.has_loss(find_snapshot(volume, missed)->limit, 7));
}

TEST_F(SnapshotRecordTest, RebuildDropsAPendingSnapshot) {
  start_writer(volume);
  ASSERT_TRUE(request("pending"));
  rebuild_from(auto(volume));
  EXPECT_TRUE(volume.layers.boundaries.empty());
  EXPECT_FALSE(volume.snapshots.creation);
}

TEST_F(SnapshotRecordTest, HoldsAndSnapshotsEndAtTheSizeLimitOfTheRecord) {
  Result<void> result;
  for (size_t number = 0; result; ++number) {
    ASSERT_LT(number, kMaximumBoundaryCount - 1);
    const Uuid uuid = take_snapshot(fmt::format("{:064}", number));
    for (size_t count = 0; count < 16 && result; ++count) {
      result = hold_snapshot(volume, uuid, fmt::format("{:064}", count));
    }
  }
  EXPECT_GT(encode_value(volume).size(), kMaximumVolumeRecordSize);
  EXPECT_EQ(request("refused").error().message, result.error().message);
  for (size_t count = 0; count < 16; ++count) {
    release_snapshot(volume, volume.snapshots.records.front().uuid, fmt::format("{:064}", count));
  }
  EXPECT_TRUE(request("admitted"));
}

}  // namespace
}  // namespace evac::snapshot_creation_test
