#include "controller/map/group_committer.h"

#include "simulation/scripted_cluster.h"

namespace evac::simulation::group_commit_test {
namespace {

class GroupCommitterTest : public ScriptedTest {
 protected:
  /// Runs `script` with the committers of two controllers.
  void run_committers(
      const std::function<Task<Result<void>>(GroupCommitter&, GroupCommitter&)>& script) {
    run_script([&](Network&) -> Task<Result<void>> {
      const std::unique_ptr<MapStore> store = database.create_store("client");
      const ClusterRecord cluster{.extent_blocks = 1, .format_version = kMapFormatVersion};
      EVAC_CO_TRY(co_await store->commit({.changes = {encode_record(kClusterKey, cluster)}}));
      MapCache first_cache(*store, Revision::none);
      MapCache second_cache(*store, Revision::none);
      GroupCommitter first(first_cache);
      GroupCommitter second(second_cache);
      const auto follow_map = [](MapCache& cache) -> Task<void> {
        std::ignore = co_await cache.run();
      };
      TaskScope tasks;
      tasks.spawn(follow_map(first_cache));
      tasks.spawn(follow_map(second_cache));
      co_return co_await script(first, second);
    });
  }

  static Task<Result<void>> increment_counter(GroupCommitter& committer, size_t counter_index) {
    const std::string key = make_totals_key(counter_index);
    EVAC_CO_TRY(co_await committer.update([&](const MapState& state, Transaction& transaction) {
      MoveTotals totals =
          state.get_totals().contains(key) ? state.get_totals().at(key) : MoveTotals();
      ++totals.cutover_count;
      add_guarded_change(transaction, state, encode_record(key, totals));
      return Result<void>();
    }));
    co_return {};
  }

  uint64_t read_counter(size_t counter_index) const {
    const MapDatabase::Image image = database.save_image();
    const auto found = image.values.find(make_totals_key(counter_index));
    if (found == image.values.end()) return 0;
    return decode_record<MoveTotals>(found->second.value)->cutover_count;
  }

  MapDatabase database{simulator, fabric};
};

TEST_F(GroupCommitterTest, CommitsIndependentUpdatesInFewTransactions) {
  constexpr size_t kCount = 500;
  run_committers([](GroupCommitter& committer, GroupCommitter&) {
    return run_concurrently(kCount, kCount,
                            [&](size_t index) { return increment_counter(committer, index); });
  });
  for (size_t index = 0; index < kCount; ++index) EXPECT_EQ(read_counter(index), 1U);
  EXPECT_LT(database.get_revision(), Revision{15});
}

TEST_F(GroupCommitterTest, LosesNoUpdateOfAKeyThatBothControllersChangeRepeatedly) {
  run_committers([](GroupCommitter& first, GroupCommitter& second) {
    return run_concurrently(60, 60, [&](size_t index) {
      return increment_counter(index % 2 == 0 ? first : second, index % 5);
    });
  });
  for (size_t index = 0; index < 5; ++index) EXPECT_EQ(read_counter(index), 12U);
}

TEST_F(GroupCommitterTest, FailedOrCancelledUpdateAffectsNoOtherOfItsGroup) {
  run_committers([](GroupCommitter& committer, GroupCommitter&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await committer.catch_up());
    const auto refuse_update = [&]() -> Task<Result<void>> {
      EVAC_CO_TRY(co_await committer.update([](const MapState&, Transaction& transaction) {
        transaction.changes.push_back(encode_record(make_totals_key(0), MoveTotals{1}));
        return Result<void>(make_error(ErrorCode::not_found, "refused"));
      }));
      co_return {};
    };
    std::vector<Task<Result<void>>> tasks;
    tasks.push_back(refuse_update());
    tasks.push_back(run_with_timeout(1ns, increment_counter(committer, 1)));
    tasks.push_back(increment_counter(committer, 2));
    const std::vector<Result<void>> results = co_await wait_for_all(std::move(tasks));
    EXPECT_EQ(results[0].error().code, ErrorCode::not_found);
    EXPECT_EQ(results[1].error().code, ErrorCode::timeout);
    co_return results[2];
  });
  EXPECT_EQ(read_counter(0), 0U);
  EXPECT_EQ(read_counter(1), 0U);
  EXPECT_EQ(read_counter(2), 1U);
}

class VolumeGroupTest : public ScriptedClusterTest {
 protected:
  static constexpr size_t kVolumeCount = 100;
};

TEST_F(VolumeGroupTest, ConcurrentCreationsShareCommitsAndCreateEachNameOnce) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const Revision first_revision = database.get_revision();
    size_t created_count = 0;
    EVAC_CO_TRY(co_await run_concurrently(
        2 * kVolumeCount, 2 * kVolumeCount, [&](size_t index) -> Task<Result<void>> {
          const auto volume = co_await client.get_controllers().call(
              CreateVolumeRequest{.name = fmt::format("volume-{}", index / 2),
                                  .size_bytes = (1 + index % 2) * kBlockSize,
                                  .creation_id = get_random().draw_uuid()});
          created_count += volume ? 1 : 0;
          if (!volume) EXPECT_EQ(volume.error().code, ErrorCode::already_exists);
          co_return {};
        }));
    EXPECT_EQ(created_count, kVolumeCount);
    EXPECT_EQ(map.get_volumes().size(), kVolumeCount);
    EXPECT_EQ(map.get_last_volume_id(), VolumeId{kVolumeCount});
    EXPECT_LT(std::to_underlying(database.get_revision()) - std::to_underlying(first_revision),
              kVolumeCount / 2);
    co_return {};
  });
}

TEST_F(VolumeGroupTest, ConcurrentOpensAndClaimsShareCommits) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto make_name = [](size_t index) { return fmt::format("volume-{}", index); };
    for (size_t index = 0; index < kVolumeCount; ++index) {
      EVAC_CO_TRY(co_await create_volume(client, make_name(index)));
    }
    const Revision first_revision = database.get_revision();
    std::vector<std::shared_ptr<Volume>> volumes(kVolumeCount);
    EVAC_CO_TRY(co_await run_concurrently(
        kVolumeCount, kVolumeCount, [&](size_t index) -> Task<Result<void>> {
          volumes[index] = EVAC_CO_TRY(co_await client.open_volume(make_name(index)));
          co_return co_await volumes[index]->acquire_writer();
        }));
    for (const auto& [id, volume] : map.get_volumes()) EXPECT_TRUE(volume.sessions.writer);
    EXPECT_LT(std::to_underlying(database.get_revision()) - std::to_underlying(first_revision),
              kVolumeCount / 2);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::group_commit_test
