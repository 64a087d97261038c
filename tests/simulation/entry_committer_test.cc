#include "controller/map/entry_committer.h"

#include <gtest/gtest.h>

#include "controller/map/removal_guard.h"
#include "controller/map/volume_entries.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::entry_committer_test {
namespace {

constexpr VolumeId kVolume{1};
constexpr size_t kPageCount = 3000;
constexpr ReplicaSet kDisks{DiskId{1}, DiskId{2}, DiskId{3}};
constexpr ReplicaSet kTarget{DiskId{2}, DiskId{3}, DiskId{4}};

Task<void> follow_map(MapCache& cache) { std::ignore = co_await cache.run(); }

Task<Result<void>> create_pages(MapCache& cache, MapStore& store, size_t page_count = kPageCount) {
  EVAC_CO_TRY(co_await store.commit(
      {.changes = {encode_record(
           kClusterKey, ClusterRecord{.extent_blocks = 1, .format_version = kMapFormatVersion})}}));
  const ExtentPage page(kEntriesPerPage, {Epoch::first, kDisks});
  co_return co_await run_concurrently(page_count, 100, [&](size_t index) -> Task<Result<void>> {
    const ExtentId start{kVolume, static_cast<uint32_t>(index * kEntriesPerPage)};
    EVAC_CO_TRY(co_await cache.commit({.changes = {encode_record(make_page_key(start), page)}}));
    co_return {};
  });
}

/// Moves two extents of every page at once, the second of every tenth page urgently.
Task<Result<void>> move_extents(EntryCommitter& committer) {
  co_return co_await run_concurrently(
      2 * kPageCount, 2 * kPageCount, [&](size_t index) -> Task<Result<void>> {
        const ExtentId extent{kVolume, static_cast<uint32_t>(index % kPageCount * kEntriesPerPage +
                                                             index / kPageCount)};
        const bool is_urgent = index >= kPageCount && index % 10 == 0;
        const ExtentEntry moving = ExtentEntry{Epoch::first, kDisks}.start_transition(kTarget);
        EVAC_CO_TRY(co_await committer.commit({extent, moving}, is_urgent));
        co_return co_await committer.commit({extent, moving.cut_over(), 7}, is_urgent);
      });
}

TEST(EntryCommitterTest, CountsEveryCutoverOnceWhenAllLanesShareTheirPages) {
  Simulator simulator(1);
  NetworkFabric fabric(simulator);
  MapDatabase database(simulator, fabric);
  std::optional<Result<void>> result;
  MapState map;
  database.add_observer([&](const std::vector<KeyValue>& changes, Revision revision) {
    for (const KeyValue& change : changes) ASSERT_TRUE(map.apply(change, revision));
  });
  const Machine controller(
      simulator, fabric, "controller", [&](Network& /*network*/) -> Task<void> {
        const std::unique_ptr<MapStore> store = database.create_store("controller");
        MapCache cache(*store, Revision::none);
        EntryCommitter committer(cache);
        TaskScope tasks;
        tasks.spawn(follow_map(cache));
        const Result<void> created = co_await create_pages(cache, *store);
        result = created ? co_await move_extents(committer) : created;
      });
  while (!result) ASSERT_TRUE(simulator.run_event());
  ASSERT_TRUE(*result) << result->error().message;

  MoveTotals sum;
  for (const auto& [key, totals] : map.get_totals()) {
    sum.cutover_count += totals.cutover_count;
    sum.block_count += totals.block_count;
  }
  EXPECT_EQ(sum.cutover_count, 2 * kPageCount);
  EXPECT_EQ(sum.block_count, 7 * sum.cutover_count);
  EXPECT_EQ(map.get_disk_extents(DiskId{4}).size(), 2 * kPageCount);
  EXPECT_GT(map.get_totals().size(), 10U);
}

/// Runs a committer for two pages, whose transactions take 100 ms.
class IndependentPageTest : public ScriptedTest {
 protected:
  static constexpr ExtentId kFirstExtent{kVolume, 0};
  static constexpr ExtentId kSecondExtent{kVolume, kEntriesPerPage};

  void run_committer(const std::function<Task<Result<void>>(MapCache&, EntryCommitter&)>& script) {
    run_script([&](Network& /*network*/) -> Task<Result<void>> {
      const std::unique_ptr<MapStore> store = database.create_store("client");
      MapCache cache(*store, Revision::none);
      EntryCommitter committer(cache);
      TaskScope follower;
      follower.spawn(follow_map(cache));
      EVAC_CO_TRY(co_await create_pages(cache, *store, 2));
      database.set_conditions({.commit_delay = 100ms});
      co_return co_await script(cache, committer);
    });
  }

  /// Rewrites the page of kFirstExtent without a condition every 20 ms.
  Task<void> rewrite_first_page() {
    const std::unique_ptr<MapStore> store = database.create_store("client");
    const auto rewrite_page = [&]() -> Task<void> {
      const ExtentPage page(kEntriesPerPage, {Epoch::first, kDisks});
      std::ignore =
          co_await store->commit({.changes = {encode_record(make_page_key(kFirstExtent), page)}});
    };
    for (TaskScope commits;; co_await sleep_for(20ms)) commits.spawn(rewrite_page());
  }

  MapDatabase database{simulator, fabric};
  const ExtentEntry moving_entry = ExtentEntry{Epoch::first, kDisks}.start_transition(kTarget);
};

TEST_F(IndependentPageTest, ContendedPageDelaysNoOtherPageOfItsTransaction) {
  run_committer([&](MapCache& cache, EntryCommitter& committer) -> Task<Result<void>> {
    const auto change_first_page = [&](bool is_urgent) -> Task<void> {
      std::ignore = co_await committer.commit({kFirstExtent, moving_entry}, is_urgent);
    };
    for (const bool is_urgent : {false, true}) {
      TaskScope tasks;
      tasks.spawn(rewrite_first_page());
      co_await sleep_for(1s);
      tasks.spawn(change_first_page(is_urgent));
      const ExtentId extent{kVolume, kSecondExtent.index + (is_urgent ? 1 : 0)};
      EVAC_CO_TRY(
          co_await run_with_timeout(300ms, committer.commit({extent, moving_entry}, is_urgent)));
      EXPECT_FALSE(cache.get_state().find_entry(kFirstExtent)->is_moving());
    }
    co_return {};
  });
}

TEST_F(IndependentPageTest, OmittedChangeRevealsARolledBackStore) {
  run_committer([&](MapCache& cache, EntryCommitter& committer) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await committer.commit({kSecondExtent, moving_entry}));
    const MapDatabase::Image image = database.save_image();
    for (uint32_t index = 0; index < 4; ++index) {
      EVAC_CO_TRY(co_await committer.commit({{kVolume, index}, moving_entry}));
    }
    database.restore_image(image);
    EXPECT_FALSE(co_await committer.commit({{kVolume, 4}, moving_entry}));
    EXPECT_TRUE(cache.is_rolled_back());
    co_return {};
  });
}

class FlaggedTargetTest : public ScriptedTest {
 protected:
  /// Runs `script` on a map in which `disk` is flagged and has no extent.
  void run_committer(const std::function<Task<Result<void>>(MapCache&, EntryCommitter&)>& script) {
    run_script([&](Network& /*network*/) -> Task<Result<void>> {
      const std::unique_ptr<MapStore> store = database.create_store("client");
      MapCache cache(*store, Revision::none);
      EntryCommitter committer(cache);
      TaskScope follower;
      follower.spawn(follow_map(cache));
      EVAC_CO_TRY(co_await create_pages(cache, *store, 2));
      EVAC_CO_TRY(co_await cache.commit({.changes = {encode_record(disk_key, disk)}}));
      co_return co_await script(cache, committer);
    });
  }

  /// The commit starts the timeline of `cache`, for which each later one would otherwise wait.
  Task<Result<void>> load_and_stop_following(MapCache& cache) {
    TaskScope follower;
    follower.spawn(follow_map(cache));
    EVAC_CO_TRY(co_await cache.catch_up());
    EVAC_CO_TRY(co_await cache.commit({.changes = {encode_record(disk_key, disk)}}));
    co_return {};
  }

  Transaction build_removal(const MapCache& cache) {
    disk.presence = DiskPresence::removed;
    Transaction removal;
    add_guarded_change(removal, cache.get_state(), encode_record(disk_key, disk));
    return removal;
  }

  MapDatabase database{simulator, fabric};
  DiskRecord disk{.id = kTarget.back(), .drain_cause = DrainCause::operator_order};
  const std::string disk_key = make_disk_key(disk.id);
  const ExtentEntry moving_entry = ExtentEntry{Epoch::first, kDisks}.start_transition(kTarget);
};

TEST_F(FlaggedTargetTest, DoesNotConflictWithRecordUpdateWhenTheDiskHasAnExtent) {
  run_committer([&](MapCache& cache, EntryCommitter& committer) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await committer.commit({{kVolume, 0}, moving_entry}));
    disk.presence = DiskPresence::offline;
    Transaction update;
    add_guarded_change(update, cache.get_state(), encode_record(disk_key, disk));
    EVAC_CO_TRY(co_await committer.commit({{kVolume, kEntriesPerPage}, moving_entry}));
    EVAC_CO_TRY(co_await cache.commit(update));
    co_return {};
  });
}

TEST_F(FlaggedTargetTest, RefusesTransitionWhenStaleMapShowsAnExtentOnTheRemovedDisk) {
  run_committer([&](MapCache& cache, EntryCommitter& committer) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await committer.commit({{kVolume, 0}, moving_entry}));
    const std::unique_ptr<MapStore> store = database.create_store("client");
    MapCache stale_cache(*store, Revision::none);
    EntryCommitter stale_committer(stale_cache);
    EVAC_CO_TRY(co_await load_and_stop_following(stale_cache));
    disk.presence = DiskPresence::removed;
    EVAC_CO_TRY(co_await cache.commit(
        {.changes = {{make_page_key({kVolume, 0})}, encode_record(disk_key, disk)}}));

    const Result<void> transition =
        co_await stale_committer.commit({{kVolume, kEntriesPerPage}, moving_entry});
    EXPECT_FALSE(transition);
    EVAC_CO_TRY(co_await cache.catch_up());
    EXPECT_TRUE(cache.get_state().get_disk_extents(disk.id).empty());
    co_return {};
  });
}

TEST_F(FlaggedTargetTest, RefusesTransitionOfControllerWhoseMapPredatesTheFlag) {
  disk.drain_cause = DrainCause::none;
  run_committer([&](MapCache& cache, EntryCommitter& /*committer*/) -> Task<Result<void>> {
    const std::unique_ptr<MapStore> store = database.create_store("client");
    MapCache stale_cache(*store, Revision::none);
    EntryCommitter stale_committer(stale_cache);
    EVAC_CO_TRY(co_await load_and_stop_following(stale_cache));
    disk.drain_cause = DrainCause::operator_order;
    EVAC_CO_TRY(co_await cache.commit({.changes = {encode_record(disk_key, disk)}}));
    Transaction fence = build_removal(cache);
    EXPECT_TRUE(replace_with_removal_fence(fence, cache.get_state(), {{disk.id}}));
    EVAC_CO_TRY(co_await cache.commit(fence));
    Transaction removal = build_removal(cache);
    EXPECT_FALSE(replace_with_removal_fence(removal, cache.get_state(), {{disk.id}}));

    EXPECT_FALSE(co_await stale_committer.commit({{kVolume, 0}, moving_entry}));
    EVAC_CO_TRY(co_await cache.commit(removal));
    EXPECT_FALSE(co_await stale_committer.commit({{kVolume, 0}, moving_entry}));
    EXPECT_TRUE(cache.get_state().get_disk_extents(disk.id).empty());
    co_return {};
  });
}

class CutoverCommitTest : public FlaggedTargetTest {
 protected:
  CutoverCommitTest() { disk.drain_cause = DrainCause::none; }
};

TEST_F(CutoverCommitTest, RefusesCutoverThatWasBuiltBeforeItsTargetFailed) {
  run_committer([&](MapCache& cache, EntryCommitter& committer) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await committer.commit({{kVolume, 0}, moving_entry}));
    const ExtentEntry cutover = cache.get_state().find_entry({kVolume, 0})->cut_over();
    const std::unique_ptr<MapStore> store = database.create_store("client");
    MapCache stale_cache(*store, Revision::none);
    EntryCommitter stale_committer(stale_cache);
    EVAC_CO_TRY(co_await load_and_stop_following(stale_cache));
    disk.presence = DiskPresence::failed;
    EVAC_CO_TRY(co_await cache.commit({.changes = {encode_record(disk_key, disk)}}));

    EXPECT_FALSE(co_await stale_committer.commit({{kVolume, 0}, cutover}));
    EXPECT_FALSE(co_await committer.commit({{kVolume, 0}, cutover}));
    EVAC_CO_TRY(co_await cache.catch_up());
    EXPECT_EQ(cache.get_state().find_entry({kVolume, 0})->current, kDisks);

    disk.presence = DiskPresence::offline;
    EVAC_CO_TRY(co_await cache.commit({.changes = {encode_record(disk_key, disk)}}));
    co_return co_await committer.commit({{kVolume, 0}, cutover});
  });
}

class VolumeCreationRaceTest : public FlaggedTargetTest,
                               public testing::WithParamInterface<bool> {};

TEST_P(VolumeCreationRaceTest, EitherRemovesTheFlaggedDiskOrPlacesAnExtentOnIt) {
  run_committer([&](MapCache& cache, EntryCommitter& /*committer*/) -> Task<Result<void>> {
    Transaction creation;
    EVAC_CO_TRY(add_missing_entries(cache.get_state(),
                                    {.id = VolumeId{2}, .size_bytes = kBlockSize}, creation,
                                    [](ExtentId) { return ExtentEntry{Epoch::first, kTarget}; }));
    const Transaction removal = build_removal(cache);
    EVAC_CO_TRY(co_await cache.commit(GetParam() ? removal : creation));
    EXPECT_FALSE(co_await cache.commit(GetParam() ? creation : removal));
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(IsRemovalFirst, VolumeCreationRaceTest, testing::Bool());

/// The parameter is the delay of the transition; a negative one delays the removal.
class DiskRemovalRaceTest : public FlaggedTargetTest,
                            public testing::WithParamInterface<Duration> {};

TEST_P(DiskRemovalRaceTest, EitherRemovesTheFlaggedDiskOrMakesItATarget) {
  run_committer([&](MapCache& cache, EntryCommitter& committer) -> Task<Result<void>> {
    const Transaction removal = build_removal(cache);
    bool is_removed = false;
    const auto remove_disk = [&]() -> Task<void> {
      co_await sleep_for(-GetParam());
      is_removed = (co_await cache.commit(removal)).has_value();
    };
    TaskScope remover;
    remover.spawn(remove_disk());
    co_await sleep_for(GetParam());
    const Result<void> transition = co_await committer.commit({{kVolume, 0}, moving_entry}, true);
    co_await remover.join();
    EXPECT_NE(is_removed, transition.has_value());
    EXPECT_EQ(is_removed, cache.get_state().get_disk_extents(disk.id).empty());
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(Delays, DiskRemovalRaceTest, testing::Values(-1s, 0s, 1s));

}  // namespace
}  // namespace evac::simulation::entry_committer_test
