#include <cstdlib>

#include "simulation/recovery_fixture.h"
#include "tools/fsck/cluster_check.h"

namespace evac::simulation::random_recovery_test {
namespace {

constexpr size_t kRoundCount = 3;
/// From this seed on, two servers miss changes, clients write between the recovery steps, and a
/// completion is interrupted too.
constexpr uint64_t kFirstExtendedSeed = 1'000'000;
constexpr std::array kVolumeNames = {"scans", "reports", "archive"};

struct ExpectedVolume {
  VolumeRecord record;
  /// The first byte of each written block.
  std::map<uint64_t, uint8_t> blocks;
};

/// Mixes drains, growth, deletion, name reuse and disk replacement with rollbacks and losses of the
/// map, and with skipped, repeated, interrupted and wrong recovery steps.
class RandomRecoveryTest : public RecoveryFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomRecoveryTest()
      : RecoveryFixture({.disks_per_server = 2,
                         .maximum_disk_latency = 5ms,
                         .extent_blocks = kExtentBlocks,
                         .settings = {.grace_period = GetParam() % 2 == 0 ? 2s : 10min}},
                        GetParam()) {}

  Task<Result<void>> run_round() {
    // This server misses the round's changes, so its disks bring outdated records.
    if (draw_bool(0.5)) stop_server(draw_server());
    for (size_t count = 0; count < 10; ++count) EVAC_CO_TRY(co_await change_cluster());
    if (is_extended() && !stopped_servers_.empty()) {
      EVAC_CO_TRY(co_await drain_disk());
      co_await sleep_for(simulator.draw_duration(1ms, 2s));
      stop_server(draw_server());
      EVAC_CO_TRY(co_await rewrite_served_blocks());
    }
    const MapState before = load_map();

    if (is_extended() && stopped_servers_.empty())
      EVAC_CO_TRY(co_await recover_from_three_servers());
    const double stop_probability = static_cast<double>(draw_below(3)) / 2;
    for (size_t index = 0; index < cluster.get_servers().size(); ++index) {
      if (draw_bool(stop_probability)) stop_server(index);
    }
    damage_map();
    std::set<std::string> missing_servers = list_unreconciled_servers(before);
    if (!stopped_servers_.empty() && draw_bool(0.3)) {
      const size_t index = simulator.draw_element(stopped_servers_);
      replace_disk(index);
      missing_servers.insert(cluster.get_servers()[index].get_host());
    }
    for (size_t count = draw_below(7); count > 0; --count) {
      co_await make_mistake();
      EVAC_CO_TRY(co_await check_blocks(/*allows_errors=*/true));
      if (is_extended()) EVAC_CO_TRY(co_await rewrite_served_blocks());
    }

    log_step("documented recovery");
    while (!stopped_servers_.empty()) start_server(*stopped_servers_.begin());
    // Destroyed disks of three servers can have held a whole volume, so the operator must decide.
    const bool needs_decision = missing_servers.size() >= kReplicaCount &&
                                !co_await recover_map(/*allows_incomplete=*/false);
    EVAC_CO_TRY(co_await recover_map(needs_decision));
    EVAC_CO_TRY(co_await check_blocks(/*allows_errors=*/false));
    check_records(before, load_map());
    if (needs_decision) EVAC_CO_TRY(co_await remove_failed_disks());
    EVAC_CO_TRY(co_await end_drains());
    EVAC_CO_TRY(co_await wait_until_healthy());
    const auto client = create_client();
    const auto report =
        EVAC_CO_TRY(co_await check_cluster(client->get_controllers(), client->get_connections()));
    EXPECT_EQ(report.errors, std::vector<std::string>());
    co_return {};
  }

  Task<Result<void>> create_volume(std::string name) {
    log_step("creating " + name);
    // A reused name changes its layout, so a record of the wrong volume would show in the data.
    const uint32_t stripe_width = 1 + (GetParam() + creation_count_++) % 3;
    volumes_[name] = {EVAC_CO_TRY(co_await call_controller(
        CreateVolumeRequest{name, (1 + draw_below(32)) * kBlockSize, draw_bool(0.3),
                            get_random().draw_uuid(), stripe_width, 1}))};
    co_return co_await write_blocks(name);
  }

 private:
  static bool is_extended() { return GetParam() >= kFirstExtendedSeed; }
  bool draw_bool(double probability) { return simulator.get_random().draw_bool(probability); }
  size_t draw_below(size_t limit) { return simulator.get_random().draw_below(limit); }
  size_t draw_server() { return draw_below(cluster.get_servers().size()); }
  static void log_step(std::string_view step) { log_message(LogLevel::info, "step: {}", step); }

  void stop_server(size_t index) {
    if (!stopped_servers_.insert(index).second) return;
    log_step(fmt::format("stopping server-{}", index));
    cluster.get_servers()[index].stop_process(StopKind::kill);
  }

  void start_server(size_t index) {
    log_step(fmt::format("starting server-{}", index));
    stopped_servers_.erase(index);
    cluster.get_servers()[index].start_process();
  }

  void replace_disk(size_t server_index) {
    log_step(fmt::format("replacing a disk of server-{}", server_index));
    cluster.replace_disk(cluster.get_slots()[2 * server_index + draw_below(2)]);
  }

  Task<Result<void>> write_blocks(std::string name) {
    ExpectedVolume& expected = volumes_.at(name);
    const auto client = create_client();
    const auto volume = EVAC_CO_TRY(co_await client->open_volume(name));
    for (size_t count = 0; count < 6; ++count) {
      const uint64_t index = draw_below(expected.record.size_bytes / kBlockSize);
      const uint8_t value = expected.blocks[index] = 1 + write_count_++ % UINT8_MAX;
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(value)));
    }
    co_return {};
  }

  /// Changes a block of each volume, if a write of its present value succeeds.
  Task<Result<void>> rewrite_served_blocks() {
    for (auto& [name, expected] : volumes_) {
      const auto client = create_client();
      const auto volume = co_await run_with_timeout(1s, client->open_volume(name));
      const uint64_t index = simulator.draw_element(expected.blocks).first;
      uint8_t& value = expected.blocks.at(index);
      if (!volume || !co_await (*volume)->write(index * kBlockSize, make_block(value))) continue;
      log_step(fmt::format("rewriting block={} of {}", index, name));
      value = 1 + write_count_++ % UINT8_MAX;
      EVAC_CO_TRY(co_await (*volume)->write(index * kBlockSize, make_block(value)));
    }
    co_return {};
  }

  Task<Result<void>> change_cluster() {
    const std::string name = simulator.draw_element(kVolumeNames);
    if (!volumes_.contains(name)) co_return co_await create_volume(name);
    VolumeRecord& record = volumes_.at(name).record;
    switch (draw_below(7)) {
      case 0:
        log_step("saving an image and a backup");
        images_.push_back(database.save_image());
        backups_.push_back(EVAC_CO_TRY(co_await call_controller(BackupMapRequest{})));
        break;
      case 1:
        log_step("growing " + name);
        record = EVAC_CO_TRY(co_await call_controller(
            GrowVolumeRequest{record.id, record.size_bytes + (1 + draw_below(16)) * kBlockSize}));
        break;
      case 2:
        log_step("deleting " + name);
        EVAC_CO_TRY(co_await call_controller(
            DeleteVolumeRequest{.volume = record.id,
                                .is_forced = true,
                                .is_purge = std::to_underlying(record.id) % 2 == 0}));
        volumes_.erase(name);
        co_return {};
      case 3:
      case 4:
        EVAC_CO_TRY(co_await drain_disk());
        break;
      case 5:
        EVAC_CO_TRY(co_await replace_disk_in_service());
        break;
      default:
        co_await sleep_for(simulator.draw_duration(10ms, 5s));
    }
    co_return co_await write_blocks(name);
  }

  Task<Result<void>> drain_disk() {
    const MapState state = load_map();
    const DiskRecord& disk = simulator.draw_element(state.get_disks()).second;
    if (disk.is_lost() || drained_disks_.size() == kReplicaCount) co_return {};
    log_step(fmt::format("draining {}", disk.id));
    drained_disks_.insert(disk.id);
    EVAC_CO_TRY(co_await call_controller(ChangeDisksRequest{DiskAction::drain, {disk.id}}));
    co_return {};
  }

  Task<Result<void>> end_drains() {
    const MapState state = load_map();
    for (const auto& [id, disk] : state.get_disks()) {
      if (disk.is_lost() || !disk.is_flagged()) continue;
      EVAC_CO_TRY(co_await call_controller(ChangeDisksRequest{DiskAction::undrain, {id}}));
    }
    drained_disks_.clear();
    co_return {};
  }

  Task<Result<void>> replace_disk_in_service() {
    if (!stopped_servers_.empty()) co_return {};
    const size_t index = draw_server();
    stop_server(index);
    replace_disk(index);
    start_server(index);
    EVAC_CO_TRY(co_await wait_until_healthy());
    const MapState state = load_map();
    for (const auto& [id, disk] : state.get_disks()) {
      if (disk.presence != DiskPresence::failed || draw_bool(0.5)) continue;
      EVAC_CO_TRY(co_await call_controller(ChangeDisksRequest{DiskAction::remove, {id}}));
    }
    co_return {};
  }

  void damage_map() {
    MapDatabase::Image image;
    if (!images_.empty() && draw_bool(0.6)) image = simulator.draw_element(images_);
    const bool restarts_controllers = draw_bool(0.75);
    log_step(fmt::format("restoring revision={} restarts_controllers={}", image.revision,
                         restarts_controllers));
    if (restarts_controllers) return replace_map(std::move(image));
    database.restore_image(std::move(image));
  }

  /// The other servers then return, and the completion is interrupted.
  Task<Result<void>> recover_from_three_servers() {
    while (stopped_servers_.size() < kReplicaCount) stop_server(draw_server());
    log_step("incomplete recovery");
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{true}));
    EVAC_CO_TRY(co_await check_blocks(/*allows_errors=*/true));
    EVAC_CO_TRY(co_await rewrite_served_blocks());
    while (!stopped_servers_.empty()) start_server(*stopped_servers_.begin());
    co_await sleep_for(kStartTime);
    co_await interrupt_reconciliation();
    co_return {};
  }

  /// Any of these requests may fail.
  Task<void> make_mistake() {
    const size_t kind = draw_below(7);
    log_step(fmt::format("mistake kind={}", kind));
    if (kind == 0 && !backups_.empty()) {
      MapBackup backup = simulator.draw_element(backups_);
      if (draw_bool(0.5)) {
        backup.cluster.id = get_random().draw_uuid();
        for (VolumeRecord& volume : backup.volumes) {
          volume.name = simulator.draw_element(kVolumeNames);
        }
      }
      std::ignore = co_await call_controller(RestoreMapRequest{std::move(backup)}, 5s);
    } else if (kind <= 2) {
      std::ignore = co_await call_controller(ReconcileMapRequest{draw_bool(0.5)}, 15s);
    } else if (kind == 3) {
      co_await interrupt_reconciliation();
    } else if (kind == 4 && !stopped_servers_.empty()) {
      start_server(simulator.draw_element(stopped_servers_));
    } else if (kind == 5) {
      // The next incomplete recovery then has other servers.
      if (is_extended()) stop_server(draw_server());
      damage_map();
    } else {
      // The revisions of a rolled-back map catch up.
      co_await sleep_for(simulator.draw_duration(1s, 1min));
    }
  }

  /// Kills the controllers after a random transaction of a rebuild.
  Task<void> interrupt_reconciliation() {
    const auto reconcile_map = [&]() -> Task<void> {
      std::ignore = co_await call_controller(ReconcileMapRequest{true}, 10s);
    };
    const auto remaining_count = std::make_shared<int>(1 + draw_below(6));
    database.add_observer([remaining_count](const std::vector<KeyValue>& changes, Revision) {
      const bool is_completion = is_extended() && changes.back().key.starts_with(kPagePrefix);
      *remaining_count -= changes.back().key == kSequenceKey || is_completion ? 1 : 0;
    });
    TaskScope reconciliation;
    reconciliation.spawn(reconcile_map());
    while (*remaining_count > 0 && !reconciliation.is_empty()) co_await sleep_for(200us);
    replace_map(database.save_image());
  }

  /// Returns the servers of the disks that a rebuild has missed, and that have not been removed.
  static std::set<std::string> list_unreconciled_servers(const MapState& state) {
    std::set<std::string> servers;
    for (const auto& [id, disk] : state.get_disks()) {
      if (disk.is_unreconciled && disk.presence == DiskPresence::failed)
        servers.insert(disk.server);
    }
    return servers;
  }

  Task<Result<void>> remove_failed_disks() {
    const MapState state = load_map();
    for (const auto& [id, disk] : state.get_disks()) {
      if (disk.presence != DiskPresence::failed) continue;
      while (!load_map().get_disk_extents(id).empty()) co_await sleep_for(1s);
      EVAC_CO_TRY(co_await call_controller(ChangeDisksRequest{DiskAction::remove, {id}}));
    }
    co_return {};
  }

  Task<Result<void>> recover_map(bool allows_incomplete) {
    co_await sleep_for(2s);
    const auto report =
        EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{allows_incomplete}, 1min));
    if (report.incomplete_volumes.empty()) co_return {};
    co_return make_error(ErrorCode::corrupt, "volume '{}' is incomplete",
                         report.incomplete_volumes[0].name);
  }

  Task<Result<void>> check_volume(std::string name, bool allows_errors) {
    const auto client = create_client(allows_errors ? 1s : 30s);
    const auto volume =
        co_await run_with_timeout(allows_errors ? 1s : 30s, client->open_volume(name));
    if (!volumes_.contains(name)) {
      // A rolled-back map lists the volume until a server has contradicted it.
      bool is_served = volume.has_value();
      if (is_served && allows_errors) is_served = (co_await (*volume)->read(0, 1)).has_value();
      EXPECT_FALSE(is_served) << "deleted volume " << name;
      co_return {};
    }
    if (!volume && allows_errors) co_return {};
    EVAC_CO_TRY(volume);
    const ExpectedVolume& expected = volumes_.at(name);
    co_return co_await run_concurrently(
        expected.record.size_bytes / kBlockSize, 256, [&](size_t index) -> Task<Result<void>> {
          const auto data = co_await (*volume)->read(index * kBlockSize, 1);
          if (!data && allows_errors) co_return {};
          const auto value = std::to_integer<uint8_t>(EVAC_CO_TRY(data)[0].data()[0]);
          const uint8_t expected_value =
              expected.blocks.contains(index) ? expected.blocks.at(index) : 0;
          if (value == expected_value) co_return {};
          co_return make_error(ErrorCode::corrupt, "volume '{}' block={} has value={}, expected={}",
                               name, index, value, expected_value);
        });
  }

  Task<Result<void>> check_blocks(bool allows_errors) {
    return run_concurrently(kVolumeNames.size(), kVolumeNames.size(), [=, this](size_t index) {
      return check_volume(kVolumeNames[index], allows_errors);
    });
  }

  static void check_records(const MapState& before, const MapState& after) {
    EXPECT_EQ(after.get_volumes().size(), before.get_volumes().size());
    for (const auto& [id, volume] : before.get_volumes()) {
      ASSERT_NE(after.find_volume(id), nullptr) << volume.name;
      const auto get_fields = [](const VolumeRecord& record) {
        return std::tuple(record.name, record.size_bytes, record.is_shared, record.state,
                          record.stripe_width, record.stripe_unit_blocks);
      };
      EXPECT_EQ(get_fields(*after.find_volume(id)), get_fields(volume));
    }
    for (const auto& [id, disk] : before.get_disks()) {
      ASSERT_NE(after.find_disk(id), nullptr);
      const auto get_fields = [](const DiskRecord& record) {
        return std::tuple(record.id, record.uuid, record.drain_cause,
                          record.presence == DiskPresence::removed);
      };
      EXPECT_EQ(get_fields(*after.find_disk(id)), get_fields(disk));
    }
  }

  std::map<std::string, ExpectedVolume> volumes_;
  std::vector<MapDatabase::Image> images_;
  std::vector<MapBackup> backups_;
  std::set<size_t> stopped_servers_;
  std::set<DiskId> drained_disks_;
  uint64_t creation_count_ = 0;
  uint64_t write_count_ = 0;
};

TEST_P(RandomRecoveryTest, ReadsAreCorrectOrFailAndAllAreCorrectAfterRecovery) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_volume(kVolumeNames[0]));
    for (size_t round = 0; round < kRoundCount && !HasFailure(); ++round) {
      EVAC_CO_TRY(co_await run_round());
    }
    co_return {};
  });
}

uint64_t get_seed_count() {
  const char* count = std::getenv("EVAC_RECOVERY_SEEDS");
  return count != nullptr ? std::stoull(count) : 40;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRecoveryTest, testing::Range<uint64_t>(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(ExtendedSeeds, RandomRecoveryTest,
                         testing::Range(kFirstExtendedSeed, kFirstExtendedSeed + get_seed_count()));

}  // namespace
}  // namespace evac::simulation::random_recovery_test
