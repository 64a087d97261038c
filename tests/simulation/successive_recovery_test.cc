#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::successive_recovery_test {
namespace {

constexpr size_t kInitialExtentCount = 4;
/// From this seed on, each returning server crashes during a reconciliation.
constexpr uint64_t kFirstCrashSeed = 1'000'000;

/// Rebuilds the map repeatedly from three servers, which can all be outdated, while clients write,
/// trim and grow a volume. Once every server is back, no read may miss an acknowledged write.
class SuccessiveRecoveryTest : public MapRecoveryTest,
                               public testing::WithParamInterface<uint64_t> {
 protected:
  SuccessiveRecoveryTest()
      : MapRecoveryTest({.maximum_disk_latency = 5ms,
                         .extent_blocks = kExtentBlocks,
                         .settings = {.grace_period = 2s}},
                        GetParam()) {}

  Task<Result<void>> run_history() {
    volume_id_ = EVAC_CO_TRY(co_await create_filled_volume("scans", 0, kInitialExtentCount)).id;
    co_await sleep_for(kStartTime);
    std::vector<Machine*> outdated = EVAC_CO_TRY(co_await replace_first_servers());
    for (size_t count = 1 + draw_below(3); count > 0; --count) {
      stop_running_servers();
      replace_map();
      co_await start_servers(std::exchange(outdated, draw_servers()));
      if (draw_below(3) == 0) co_await interrupt_reconciliation();
      std::ignore = co_await call_controller(ReconcileMapRequest{true});
      if (draw_below(3) > 0) co_await change_volume();
    }
    for (Machine& server : cluster.get_servers()) {
      if (server.is_running()) continue;
      server.start_process();
      if (GetParam() >= kFirstCrashSeed) co_await crash_during_reconciliation(server);
      if (draw_below(3) > 0) continue;
      co_await sleep_for(kStartTime);
      std::ignore = co_await call_controller(ReconcileMapRequest{true});
      co_await change_volume();
    }
    co_await sleep_for(kStartTime);
    // Disks that two histories have numbered differently leave ids that no disk has.
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    EVAC_CO_TRY(co_await check_blocks());
    EVAC_CO_TRY(co_await accept_loss());
    co_await change_volume();
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_TRUE(load_map().get_unconfirmed_extents().empty());
    co_return co_await check_blocks();
  }

 private:
  size_t draw_below(size_t limit) { return simulator.get_random().draw_below(limit); }

  /// Continues the cluster on the spare servers, and returns three servers that miss its writes.
  Task<Result<std::vector<Machine*>>> replace_first_servers() {
    std::vector<Machine*> outdated = list_members({volume_id_, 0});
    std::vector<Machine*> spares = list_other_servers(outdated);
    // With one member left, the extents move. With none, only a growth is writable.
    const bool keeps_member = draw_below(2) == 0;
    if (keeps_member) outdated.pop_back();
    for (Machine* server : outdated) server->stop_process(StopKind::kill);
    Machine* blank_server = spares.back();
    if (keeps_member) spares.pop_back();
    co_await start_servers(spares);
    if (keeps_member) {
      EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, outdated));
      outdated.push_back(blank_server);
    }
    co_await change_volume();
    co_return outdated;
  }

  std::vector<Machine*> draw_servers() {
    std::vector<Machine*> servers = list_other_servers({});
    while (servers.size() > kReplicaCount) {
      servers.erase(servers.begin() + static_cast<ptrdiff_t>(draw_below(servers.size())));
    }
    return servers;
  }

  Task<void> interrupt_reconciliation() {
    std::ignore =
        co_await call_controller(ReconcileMapRequest{true}, simulator.draw_duration(1s, 4s));
    replace_map(database.save_image());
  }

  /// Kills `server` at the first change of an entry, which precedes any copy from it.
  Task<void> crash_during_reconciliation(Machine& server) {
    co_await sleep_for(kStartTime);
    const auto reconcile_map = [&]() -> Task<void> {
      std::ignore = co_await call_controller(ReconcileMapRequest{true});
    };
    const auto has_changed = std::make_shared<bool>(false);
    database.add_observer([has_changed](const std::vector<KeyValue>& changes, Revision) {
      *has_changed |= changes.front().key.starts_with(kPagePrefix);
    });
    TaskScope reconciliation;
    reconciliation.spawn(reconcile_map());
    while (!*has_changed && !reconciliation.is_empty()) co_await sleep_for(200us);
    server.stop_process(draw_below(2) == 0 ? StopKind::kill : StopKind::power_loss);
    co_await sleep_for(simulator.draw_duration(1s, 20s));
    server.start_process();
  }

  /// Any of these requests may fail.
  Task<void> change_volume() {
    if (draw_below(4) > 0) {
      const uint64_t size_bytes = (extent_count_ + 1) * kExtentSize;
      if (co_await call_controller(GrowVolumeRequest{volume_id_, size_bytes}, 10s)) ++extent_count_;
    }
    // The second owner lets the floors rise above the trims of the first.
    for (size_t count = 0; count < 2; ++count) {
      const auto client = create_client(1s);
      const auto volume = co_await run_with_timeout(5s, client->open_volume("scans"));
      for (size_t index = 0; volume && index < extent_count_; ++index) {
        co_await change_block(**volume, index * kExtentBlocks + draw_below(kExtentBlocks));
      }
    }
    if (draw_below(2) == 0) co_await sleep_for(30s);
  }

  Task<void> change_block(Volume& volume, uint64_t index) {
    const int value = draw_below(2) == 0 ? 0 : 1 + write_count_++ % UINT8_MAX;
    const Result<void> result =
        co_await (value == 0 ? volume.write_zeroes(index * kBlockSize, kBlockSize)
                             : volume.write(index * kBlockSize, make_block(value)));
    log_message(LogLevel::info, "step: block={} value={} is_acknowledged={}", index, value,
                result.has_value());
    if (result) get_permitted_values(index).clear();
    get_permitted_values(index).insert(value);
  }

  std::set<int>& get_permitted_values(uint64_t index) {
    return permitted_values_.try_emplace(index, std::set{0}).first->second;
  }

  /// The blocks of the unconfirmed extents can have any value once.
  Task<Result<void>> accept_loss() {
    const MapState state = load_map();
    for (const ExtentId extent : state.get_unconfirmed_extents()) {
      for (uint64_t index = 0; index < kExtentBlocks; ++index) {
        get_permitted_values(uint64_t{extent.index} * kExtentBlocks + index).clear();
      }
    }
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true, {volume_id_}}));
    EVAC_CO_TRY(co_await wait_until_healthy());
    co_return co_await check_blocks();
  }

  Task<Result<void>> check_blocks() {
    const MapState state = load_map();
    const auto client = create_client(30s);
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    for (uint64_t index = 0; index < extent_count_ * kExtentBlocks; ++index) {
      const FoundEntry entry =
          state.find_entry({volume_id_, static_cast<uint32_t>(index / kExtentBlocks)});
      if (entry != nullptr && entry->is_unconfirmed) continue;
      const auto data = EVAC_CO_TRY(co_await volume->read(index * kBlockSize, 1));
      const int value = std::to_integer<int>(data[0].data()[0]);
      std::set<int>& permitted = get_permitted_values(index);
      if (permitted.empty()) permitted = {value};
      EXPECT_TRUE(permitted.contains(value)) << "block=" << index << " value=" << value;
    }
    co_return {};
  }

  VolumeId volume_id_ = VolumeId::none;
  size_t extent_count_ = kInitialExtentCount;
  /// By block index: the latest acknowledged value, and those of later writes that failed.
  std::map<uint64_t, std::set<int>> permitted_values_;
  int write_count_ = 0;
};

TEST_P(SuccessiveRecoveryTest, ConfirmedExtentsHaveEveryAcknowledgedWrite) {
  for (Machine& server : cluster.get_servers() | std::views::drop(kReplicaCount)) {
    server.stop_process(StopKind::kill);
  }
  run_operator([&] { return run_history(); });
}

#ifdef EVAC_SANITIZED
constexpr uint64_t kSeedCount = 60;
#else
constexpr uint64_t kSeedCount = 300;
#endif

INSTANTIATE_TEST_SUITE_P(Seeds, SuccessiveRecoveryTest, testing::Range<uint64_t>(0, kSeedCount));
INSTANTIATE_TEST_SUITE_P(CrashSeeds, SuccessiveRecoveryTest,
                         testing::Range(kFirstCrashSeed, kFirstCrashSeed + kSeedCount / 3));

/// Two histories with disjoint servers are rebuilt in turn.
class AlternatingRecoveryTest : public MapRecoveryTest {
 protected:
  AlternatingRecoveryTest() {
    for (Machine& server : cluster.get_servers() | std::views::drop(kReplicaCount)) {
      server.stop_process(StopKind::kill);
    }
  }

  std::vector<Machine*> list_servers(std::initializer_list<size_t> indices) {
    std::vector<Machine*> servers;
    for (const size_t index : indices) servers.push_back(&cluster.get_servers()[index]);
    return servers;
  }

  /// Creates one extent on the servers 0 to 2, and moves it to the servers 2 to 4.
  Task<Result<VolumeId>> create_moved_volume() {
    const VolumeId id = EVAC_CO_TRY(co_await create_filled_volume("scans", 1, 1)).id;
    co_await sleep_for(kStartTime);
    for (Machine* server : list_servers({0, 1})) server->stop_process(StopKind::kill);
    co_await start_servers(list_servers({3, 4}));
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, list_servers({0, 1})));
    co_return id;
  }

  /// The value 0 zeroes the block.
  Task<Result<void>> write_value(uint64_t offset, uint8_t value) {
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    co_return co_await (value == 0 ? volume->write_zeroes(offset, kBlockSize)
                                   : volume->write(offset, make_block(value)));
  }

  /// The servers 2 to 4 write a block of a new extent, the others then zero it in their own empty
  /// copy, and the map is rebuilt from the former.
  Task<Result<ExtentId>> zero_extent_and_rebuild_other_history() {
    const VolumeId id = EVAC_CO_TRY(co_await create_moved_volume());
    EVAC_CO_TRY(co_await call_controller(GrowVolumeRequest{id, 2 * kExtentSize}));
    EVAC_CO_TRY(co_await write_value(kExtentSize, 2));
    EVAC_CO_TRY(co_await rebuild_from(list_servers({0, 1, 5})));
    EVAC_CO_TRY(co_await call_controller(GrowVolumeRequest{id, 2 * kExtentSize}));
    EVAC_CO_TRY(co_await write_value(kExtentSize, 0));
    EVAC_CO_TRY(co_await rebuild_from(list_servers({2, 3, 4})));
    co_return ExtentId{id, 1};
  }

  Task<Result<bool>> is_unconfirmed_or_has_value(ExtentId extent, int value) {
    if (load_map().get_unconfirmed_extents().contains(extent)) co_return true;
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume("scans"));
    const auto data = EVAC_CO_TRY(co_await volume->read(extent.index * kExtentSize, 1));
    co_return std::to_integer<int>(data[0].data()[0]) == value;
  }
};

TEST_F(AlternatingRecoveryTest, ReusedIdOfAnEarlierJoinFreesNoCopy) {
  run_operator([&]() -> Task<Result<void>> {
    const VolumeId id = EVAC_CO_TRY(co_await create_moved_volume());
    EVAC_CO_TRY(co_await write_value(0, 2));
    // The disk of server 5 gets the id of one that has just joined, and joins too.
    EVAC_CO_TRY(co_await rebuild_from(list_servers({0, 1, 5})));
    EVAC_CO_TRY(co_await write_value(kBlockSize, 3));
    co_await sleep_for(30s);
    EVAC_CO_TRY(co_await rebuild_from(list_servers({2, 3, 4})));
    EVAC_CO_TRY(co_await rebuild_from(list_servers({0, 1, 5})));
    co_await start_servers(list_servers({2, 3, 4}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    EXPECT_TRUE(EVAC_CO_TRY(co_await is_unconfirmed_or_has_value({id, 0}, 2)));
    co_return {};
  });
}

TEST_F(AlternatingRecoveryTest, ZeroingOfAnEmptyExtentSurvivesARebuildOfTheOtherHistory) {
  run_operator([&]() -> Task<Result<void>> {
    const ExtentId extent = EVAC_CO_TRY(co_await zero_extent_and_rebuild_other_history());
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    EXPECT_TRUE(EVAC_CO_TRY(co_await is_unconfirmed_or_has_value(extent, 0)));
    co_return {};
  });
}

TEST_F(AlternatingRecoveryTest, ZeroingOfAnEmptyExtentSurvivesItsReturnToTheOtherHistory) {
  run_operator([&]() -> Task<Result<void>> {
    const ExtentId extent = EVAC_CO_TRY(co_await zero_extent_and_rebuild_other_history());
    co_await start_servers(list_servers({0, 1, 5}));
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    EXPECT_TRUE(EVAC_CO_TRY(co_await is_unconfirmed_or_has_value(extent, 0)));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::successive_recovery_test
