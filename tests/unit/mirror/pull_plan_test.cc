#include "mirror/pull_plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "map/snapshot_creation.h"

namespace evac::pull_plan_test {
namespace {

/// The records of a group of two volumes and of their secondaries. The cluster time stays at zero.
class PullPlanTest : public testing::Test {
 protected:
  using Names = std::vector<std::string>;

  /// Takes a snapshot of the first `member_count` sources, and returns the UUID of the first.
  Uuid take_snapshot(const std::string& name, SnapshotOptions options = {},
                     size_t member_count = 2) {
    const std::span members = std::span(sources).first(member_count);
    const SnapshotCreation creation{{++revision, 0}, name, options};
    EXPECT_TRUE(request_snapshot(members, creation));
    advance_snapshot_creation(members, Revision{++revision}, {});
    return creation.id;
  }

  void delete_snapshot(const std::string& name) {
    for (VolumeRecord& source : sources) {
      if (const Result<SnapshotRecord> snapshot = find_ready_snapshot(source, name))
        remove_snapshots(source, {snapshot->limit});
    }
  }

  void supersede_snapshots_after(Uuid id) {
    for (size_t index = 0; index < sources.size(); ++index)
      supersede_later_snapshots(sources[index], compute_snapshot_uuid(id, index));
  }

  /// Applies `plan` as FinishPullRequest does.
  void apply_plan(const PullPlan& plan) {
    for (const auto& [index, snapshot, base] : plan.copies) {
      VolumeRecord& copy = copies[index];
      if (find_snapshot(copy, snapshot.uuid) == nullptr)
        add_idle_snapshot(copy, snapshot, Revision{++revision});
      copy.transfer.reset();
      if (snapshot.is_superseded) {
        copy.transfer.emplace();
      } else {
        copy.mirror.last_snapshot = snapshot.uuid;
        copy.mirror.source_limit = snapshot.limit;
      }
    }
  }

  /// Pulls until nothing is due, and returns the names, in parentheses for superseded copies.
  Names pull_snapshots() {
    Names names;
    for (size_t count = 0; count < kMaximumBoundaryCount; ++count) {
      const Result<PullPlan> plan = plan_next_pull(sources, copies, 0s);
      if (!plan) names.emplace_back("error");
      if (!plan || plan->copies.empty()) return names;
      const SnapshotRecord& snapshot = plan->copies.front().snapshot;
      names.push_back(snapshot.is_superseded ? fmt::format("({})", snapshot.name) : snapshot.name);
      apply_plan(*plan);
    }
    ADD_FAILURE() << "the pulls do not end";
    return names;
  }

  uint64_t revision = 10;
  std::vector<VolumeRecord> sources{{.id = VolumeId{1}, .name = "data"},
                                    {.id = VolumeId{2}, .name = "log"}};
  std::vector<VolumeRecord> copies = sources;
};

TEST_F(PullPlanTest, PullsLockedAndLongerLivedSnapshotsInOrder) {
  take_snapshot("manual");
  take_snapshot("minutely-1", {.keep_duration = 1h});
  take_snapshot("locked", {.keep_duration = 1h, .lock_duration = 1min});
  take_snapshot("daily", {.keep_duration = 7 * 24h});
  take_snapshot("minutely-2", {.keep_duration = 1h + 1min});
  take_snapshot("minutely-3", {.keep_duration = 1h + 2min});
  EXPECT_EQ(pull_snapshots(), (Names{"locked", "daily", "minutely-3"}));
}

TEST_F(PullPlanTest, DoesNotGoBackAfterADeletionOnTheSource) {
  take_snapshot("monthly");
  take_snapshot("recent");
  EXPECT_EQ(pull_snapshots(), Names{"recent"});
  delete_snapshot("recent");
  EXPECT_EQ(pull_snapshots(), Names{"error"});
  take_snapshot("next");
  EXPECT_EQ(pull_snapshots(), Names{"next"});
}

TEST_F(PullPlanTest, SecondaryWithoutASourceLimitComparesCreationTimes) {
  take_snapshot("monthly");
  take_snapshot("recent");
  pull_snapshots();
  for (VolumeRecord& copy : copies) {
    copy.mirror.source_limit.reset();
    copy.snapshots.records.back().creation_time += 1h;
  }
  delete_snapshot("recent");
  EXPECT_EQ(pull_snapshots(), Names{"error"});
}

TEST_F(PullPlanTest, GoesBackToTheSnapshotThatTheRoleOfItsSourceNames) {
  const Uuid common = take_snapshot("common");
  take_snapshot("diverged");
  pull_snapshots();
  for (size_t index = 0; index < sources.size(); ++index) {
    sources[index].mirror = {.role = MirrorRole::secondary,
                             .last_snapshot = compute_snapshot_uuid(common, index)};
  }
  EXPECT_EQ(pull_snapshots(), Names{"common"});
}

TEST_F(PullPlanTest, SupersededSnapshotIsCopiedOnlyIfLockedAndNeverBecomesTheLastOne) {
  const Uuid intact = take_snapshot("intact");
  pull_snapshots();
  take_snapshot("encrypted", {.lock_duration = 1h});
  take_snapshot("before-revert");
  supersede_snapshots_after(intact);
  EXPECT_EQ(pull_snapshots(), (Names{"(encrypted)", "(encrypted)", "intact"}));
  take_snapshot("reverted");
  EXPECT_EQ(pull_snapshots(), Names{"reverted"});
}

TEST_F(PullPlanTest, LockedSnapshotOfOneMemberIsCopiedBeforeALaterSet) {
  take_snapshot("single", {.lock_duration = 1h}, 1);
  take_snapshot("both");
  EXPECT_EQ(pull_snapshots(), (Names{"(single)", "both"}));
}

TEST_F(PullPlanTest, SkippedSnapshotIsCopiedOnceItIsLockedAndDelaysNoLaterOne) {
  const Uuid skipped = take_snapshot("skipped");
  take_snapshot("recent");
  EXPECT_EQ(pull_snapshots(), Names{"recent"});
  ASSERT_TRUE(lock_snapshot(sources[0], skipped, RetentionTime() + 1h));
  take_snapshot("next");
  EXPECT_EQ(pull_snapshots(), (Names{"next", "(skipped)", "next"}));
}

TEST_F(PullPlanTest, SecondaryIsCompleteBeforeEachSnapshotThatPrecedesItsLastOne) {
  const std::array skipped{take_snapshot("first"), take_snapshot("second")};
  const Uuid recent = take_snapshot("recent");
  pull_snapshots();
  for (const Uuid uuid : skipped)
    ASSERT_TRUE(lock_snapshot(sources[0], uuid, RetentionTime() + 1h));
  EXPECT_EQ(plan_next_pull(sources, copies, 0s).value().copies.at(0).base, recent);
  EXPECT_EQ(pull_snapshots(), (Names{"(first)", "recent", "(second)", "recent"}));
}

TEST_F(PullPlanTest, ReverseChangesCoverWhatTheLaterSnapshotDoesNotList) {
  constexpr uint64_t kLaterSize = 3 * kBlockSize + 512;
  const ChangedRanges changes{{0, kBlockSize, true}, {2 * kBlockSize, kBlockSize + 512}};
  EXPECT_EQ(reverse_changed_ranges(changes, kLaterSize, 2 * kBlockSize + 512),
            (ChangedRanges{{0, kBlockSize}, {2 * kBlockSize, 512}}));
  EXPECT_EQ(reverse_changed_ranges(changes, kLaterSize, 8 * kBlockSize),
            (ChangedRanges{{0, kBlockSize}, {2 * kBlockSize, 6 * kBlockSize}}));
}

TEST_F(PullPlanTest, HolesBeyondTheLaterSnapshotNeedNoSpace) {
  const ChangedRanges changes = reverse_changed_ranges({{0, kBlockSize}}, 4 * kMiB, kGiB);
  const ChangedRanges allocation{{0, 4 * kMiB}, {6 * kMiB, kMiB}, {7 * kMiB, kMiB, true}};
  EXPECT_EQ(mark_reverse_holes(changes, allocation, 4 * kMiB, kGiB),
            (ChangedRanges{{0, kBlockSize},
                           {4 * kMiB, 2 * kMiB, true},
                           {6 * kMiB, kMiB},
                           {7 * kMiB, kGiB - 7 * kMiB, true}}));
}

TEST_F(PullPlanTest, LockIsMissingUntilTheCopyHasItOrALongerOne) {
  const Uuid uuid = take_snapshot("monday");
  pull_snapshots();
  const auto count_missing_locks = [&](Duration secondary_time) {
    return list_missing_locks(sources[0], {}, copies[0], RetentionTime() + secondary_time).size();
  };
  EXPECT_EQ(count_missing_locks(0s), 0);
  for (const Duration duration : {1h, 2h}) {
    ASSERT_TRUE(lock_snapshot(sources[0], uuid, RetentionTime() + duration));
    EXPECT_EQ(count_missing_locks(0s), 1);
    ASSERT_TRUE(lock_snapshot(copies[0], uuid, RetentionTime() + duration));
    EXPECT_EQ(count_missing_locks(1s), 0);
  }
  ASSERT_TRUE(lock_snapshot(copies[0], uuid, RetentionTime() + 3h));
  EXPECT_EQ(count_missing_locks(0s), 0);
}

TEST_F(PullPlanTest, DamagedLockedSnapshotDoesNotStopTheMirror) {
  take_snapshot("damaged", {.lock_duration = 1h});
  sources[0].layers.record_loss(0);
  take_snapshot("later");
  EXPECT_EQ(pull_snapshots(), (Names{"(damaged)", "later"}));
  EXPECT_FALSE(find_ready_snapshot(copies[0], "damaged"));
}

TEST_F(PullPlanTest, RandomHistoryNeverLowersTheLastSnapshotOrOmitsALockedOne) {
  const std::vector<VolumeRecord> initial = sources;
  for (uint32_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    sources = copies = initial;
    std::mt19937 random(seed);
    for (size_t step = 0; step < 40; ++step) {
      const std::vector<SnapshotSet> sets = list_snapshot_sets(sources);
      const uint32_t action = sets.empty() ? 0 : random() % 8;
      if (action < 4) {
        const SnapshotOptions options{random() % 4 * 1h, random() % 4 == 0 ? 1h : 0h};
        take_snapshot(std::to_string(step), options, random() % 4 == 0 ? 1 : 2);
      } else if (const SnapshotRecord& chosen = sets[random() % sets.size()].front(); action == 4) {
        if (!is_locked(chosen, 0s)) delete_snapshot(chosen.name);
      } else if (action == 5) {
        supersede_snapshots_after(chosen.uuid);
      } else if (const Result<PullPlan> plan = plan_next_pull(sources, copies, 0s)) {
        const std::optional<Layer> former_limit = copies[0].mirror.source_limit;
        apply_plan(*plan);
        EXPECT_GE(copies[0].mirror.source_limit, former_limit);
        EXPECT_EQ(copies[0].mirror.last_snapshot.high, copies[1].mirror.last_snapshot.high);
      }
    }
    const Uuid final_uuid = take_snapshot("final");
    pull_snapshots();
    EXPECT_EQ(copies[0].mirror.last_snapshot, final_uuid);
    for (size_t index = 0; index < sources.size(); ++index) {
      for (const SnapshotRecord& snapshot : sources[index].snapshots.records)
        EXPECT_TRUE(!is_locked(snapshot, 0s) || find_ready_snapshot(copies[index], snapshot.uuid));
    }
  }
}

}  // namespace
}  // namespace evac::pull_plan_test
