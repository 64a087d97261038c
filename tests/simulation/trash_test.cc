#include "controller/services/trash_service.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::trash_test {
namespace {

/// A store without a network, so that a virtual week takes few events.
class LocalMapStore final : public MapStore {
 public:
  Task<Result<Revision>> commit(Transaction transaction) override {
    revision_ = Revision{std::to_underlying(revision_) + 1};
    watcher_(transaction.changes, revision_);
    co_return revision_;
  }
  Task<Result<Revision>> get_revision() override { co_return revision_; }
  Task<Result<Revision>> load_snapshot(KeyVisitor visitor) override {
    visitor(encode_record(kClusterKey, ClusterRecord{.format_version = kMapFormatVersion}),
            revision_);
    co_return revision_;
  }
  Task<Error> watch_changes(Revision /*revision*/, ChangeVisitor visitor) override {
    watcher_ = std::move(visitor);
    while (true) co_await sleep_for(24h);
  }

 private:
  Revision revision_{1};
  ChangeVisitor watcher_;
};

using TrashTest = ScriptedTest;

TEST_F(TrashTest, PurgesOnlyAfterLeadersHaveCountedTheWholeRetention) {
  script_timeout = 3 * kTrashRetention;
  run_script([](Network& /*network*/) -> Task<Result<void>> {
    LocalMapStore store;
    MapCache cache(store, Revision::none);
    const auto follow_map = [&]() -> Task<void> { std::ignore = co_await cache.run(); };
    TaskScope follower;
    follower.spawn(follow_map());
    co_await sleep_for(1s);
    const VolumeRecord volume{
        .id = VolumeId{1}, .state = VolumeState::trashed, .trash_time_left = kTrashRetention};
    EVAC_CO_TRY(
        co_await cache.commit({.changes = {encode_record(make_volume_key(volume.id), volume)}}));
    const auto lead_for = [&](Duration duration) -> Task<void> {
      TaskScope duties;
      duties.spawn(empty_trash(cache));
      co_await sleep_for(duration);
    };

    co_await lead_for(kTrashRetention / 2);
    co_await sleep_for(kTrashRetention);
    co_await lead_for(kTrashRetention / 2);
    EXPECT_NE(cache.get_state().find_volume(volume.id), nullptr);
    co_await lead_for(3h);
    EXPECT_EQ(cache.get_state().find_volume(volume.id), nullptr);
    co_return {};
  });
}

TEST_F(TrashTest, KeepsAVolumeWhileASnapshotIsLockedOrHeld) {
  script_timeout = 3 * kTrashRetention;
  run_script([](Network& /*network*/) -> Task<Result<void>> {
    constexpr Duration kLockEndTime = 30 * 24h;
    constexpr VolumeId kLockedId{1};
    constexpr VolumeId kHeldId{2};
    LocalMapStore store;
    MapCache cache(store, Revision::none);
    const auto follow_map = [&]() -> Task<void> { std::ignore = co_await cache.run(); };
    TaskScope tasks;
    tasks.spawn(follow_map());
    co_await sleep_for(1s);
    for (const VolumeId id : {kLockedId, kHeldId}) {
      SnapshotRecord snapshot;
      if (id == kLockedId) snapshot.lock_end_time.emplace().cluster_time = kLockEndTime;
      if (id == kHeldId) snapshot.holds.emplace_back("legal");
      VolumeRecord volume{.id = id, .state = VolumeState::trashed, .trash_time_left = 3h};
      volume.snapshots.records.push_back(std::move(snapshot));
      EVAC_CO_TRY(co_await cache.commit({.changes = {encode_record(make_volume_key(id), volume)}}));
    }
    tasks.spawn(empty_trash(cache));

    for (const Duration cluster_time : {kLockEndTime - 1s, kLockEndTime}) {
      EVAC_CO_TRY(
          co_await cache.commit({.changes = {encode_record(kClusterTimeKey, cluster_time)}}));
      co_await sleep_for(6h);
      const bool is_locked = cluster_time < kLockEndTime;
      EXPECT_EQ(cache.get_state().find_volume(kLockedId) != nullptr, is_locked);
      EXPECT_NE(cache.get_state().find_volume(kHeldId), nullptr);
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::trash_test
