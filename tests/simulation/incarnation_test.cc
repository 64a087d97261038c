// An earlier image of a disk neither revives a discarded write nor stands for an offline member.

#include "controller/services/incarnation_service.h"
#include "server/incarnation_keeper.h"
#include "simulation/scripted_takeover.h"
#include "support/expected_failure.h"
#include "support/journal_damage.h"

namespace evac::simulation::incarnation_test {
namespace {

constexpr Duration kPeriod = IncarnationKeeper::kRenewalPeriod;

class IncarnationTest : public ScriptedTakeoverTest {
 protected:
  IncarnationTest() { script_timeout = 10min; }

  uint64_t get_incarnation_number(DiskId disk) const {
    return find_incarnation(map, disk, map.find_disk(disk)->uuid).number;
  }

  /// Returns a session whose read and sweep have discarded the abandoned write.
  Task<Result<Connection>> discard_write(VolumeClient& gateway) {
    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(2)));
    EXPECT_EQ(co_await read_block(owner), kAcknowledgedValue);
    co_return owner;
  }

  /// Returns `image` to the holder, and makes every read ask it.
  Task<Result<void>> expect_no_revival(VolumeClient& gateway, Connection owner, MemoryDisk image) {
    co_await restart_server(gateway, entry.current[0], std::move(image));
    EXPECT_TRUE(EVAC_CO_TRY(co_await read_replica(gateway, entry.current[0])).status.is_verified);
    get_server(entry.current[2]).stop_process(StopKind::kill);
    co_await expect_reads(owner, kAcknowledgedValue);
    co_return {};
  }

  /// Starts and kills the stopped holder `restart_count` times while the map neither reports nor
  /// takes incarnations, like controllers of release 0.4. Then starts it with the former map.
  Task<Result<void>> restart_without_renewals(int restart_count) {
    const std::string key = fmt::format("{}00000000", kIncarnationPrefix);
    const std::string page = *map.find_stored_value(key);
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(co_await store->commit({.changes = {{key}}}));
    database.set_conditions({.read_only_key = key});
    for (int count = 0; count < restart_count; ++count) {
      get_holder().start_process();
      co_await sleep_for(kStartTime);
      get_holder().stop_process(StopKind::kill);
    }
    co_await sleep_for(kStartTime);
    database.set_conditions({});
    EVAC_CO_TRY(co_await store->commit({.changes = {{key, page}}}));
    get_holder().start_process();
    co_await sleep_for(kStartTime);
    co_return {};
  }

  static Task<bool> has_check(VolumeClient& client, std::string code) {
    const auto status = (co_await client.get_controllers().call(GetStatusRequest{})).value();
    co_return std::ranges::count(status.checks, code, &HealthCheck::code) > 0;
  }
};

/// The parameter tells whether the map refuses the renewals.
class ReturningOriginalTest : public IncarnationTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, ReturningOriginalTest, testing::Bool());

TEST_P(ReturningOriginalTest, RevivesNoWriteThatItsImageLacked) {
  run_gateways([&](VolumeClient& former_gateway, VolumeClient& gateway) -> Task<Result<void>> {
    const Connection former_owner = co_await connect(former_gateway, "a");
    EVAC_CO_TRY(co_await former_owner->write(0, make_block(kAcknowledgedValue)));
    if (GetParam()) {
      database.set_conditions({.read_only_key = fmt::format("{}00000000", kIncarnationPrefix)});
    }
    const MemoryDisk image = get_image(entry.current[0]);
    EVAC_CO_TRY(co_await write_block(gateway, entry.current[0], get_record().generation,
                                     kAbandonedValue, 2));
    const MemoryDisk original = get_image(entry.current[0]);
    co_await restart_server(gateway, entry.current[0], image);
    co_await fence_volume(gateway);
    const Connection owner = EVAC_CO_TRY(co_await discard_write(gateway));
    co_await sleep_for(kStartTime);
    EXPECT_NE(get_record().is_settled(), GetParam());
    co_return co_await expect_no_revival(gateway, owner, original);
  });
}

TEST_F(IncarnationTest, RollbackRevivesNoWriteThatASalvageHasRemoved) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const MemoryDisk image = get_image(entry.current[0]);
    MemoryDisk damaged_image = image;
    erase_journal(damaged_image);
    co_await restart_server(gateway, entry.current[0], damaged_image);
    const Connection owner = EVAC_CO_TRY(co_await discard_write(gateway));
    EVAC_CO_TRY(co_await expect_settled(gateway));
    co_return co_await expect_no_revival(gateway, owner, image);
  });
}

TEST_F(IncarnationTest, RollbackRevivesNoWriteThatAReversionHasRemoved) {
  run_gateways([&](VolumeClient& former_gateway, VolumeClient& gateway) -> Task<Result<void>> {
    const DiskId holder = entry.current[0];
    const Connection former_owner = co_await connect(former_gateway, "a");
    EVAC_CO_TRY(co_await former_owner->write(0, make_block(kAcknowledgedValue)));
    EVAC_CO_TRY(co_await write_block(gateway, holder, get_record().generation, kAbandonedValue, 2));
    // No periodic renewal falls between the image and its return.
    co_await sleep_for(3 * kPeriod - get_wall_time().time_since_epoch() % kPeriod);
    const TimePoint period_end = get_now() + kPeriod;
    const MemoryDisk image = get_image(holder);
    corrupt_blocks(holder, kAbandonedValue);
    EXPECT_FALSE(EVAC_CO_TRY(co_await read_replica(gateway, holder)).has_content);
    while (true) {
      const auto read = co_await read_replica(gateway, holder);
      if (read && read->status.is_verified && !read->block.data.empty()) break;
      co_await sleep_for(10ms);
    }
    co_await fence_volume(gateway);
    const Connection owner = EVAC_CO_TRY(co_await discard_write(gateway));
    while (!get_record().is_settled()) co_await sleep_for(10ms);
    EXPECT_LT(get_now(), period_end);
    co_return co_await expect_no_revival(gateway, owner, image);
  });
}

TEST_F(IncarnationTest, EarlyAcceptanceRevivesNoWriteThatThePeersDisprove) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const DiskId holder = entry.current[0];
    MemoryDisk damaged_image = get_image(holder);
    erase_journal(damaged_image);
    co_await restart_server(gateway, holder, damaged_image);
    const Connection owner = EVAC_CO_TRY(co_await discard_write(gateway));
    EVAC_CO_TRY(co_await expect_settled(gateway));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::kill);
    get_image(holder) = damaged_image;
    get_holder().start_process();
    co_await sleep_for(kStartTime);
    // The acceptance is refused until the peers return, and then precedes the disk's own retry.
    for (const size_t index : {1, 2}) get_server(entry.current[index]).start_process();
    while (!co_await call_replica(gateway, holder, Generation::none, AcceptSalvageRequest{})) {
      co_await sleep_for(1ms);
    }
    co_await sleep_for(kStartTime);
    get_server(entry.current[2]).stop_process(StopKind::kill);
    co_await expect_reads(owner, kAcknowledgedValue);
    co_return {};
  });
}

/// The parameter tells whether the disk returns salvaged instead of outdated.
class PendingWriteOfTargetTest : public IncarnationTest,
                                 public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, PendingWriteOfTargetTest, testing::Bool());

TEST_P(PendingWriteOfTargetTest, LetsNoDiscardedWriteBeVerified) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    constexpr uint8_t kPendingValue = 9;
    const DiskId holder = entry.current[0];
    const MemoryDisk image = get_image(holder);
    MemoryDisk damaged_image = image;
    erase_journal(damaged_image);
    co_await restart_server(gateway, holder, damaged_image);
    const Connection owner = EVAC_CO_TRY(co_await discard_write(gateway));
    EVAC_CO_TRY(co_await expect_settled(gateway));
    const DiskId target = EVAC_CO_TRY(co_await open_transition(gateway));
    database.set_conditions({.read_only_key = make_page_key(extent)});
    EVAC_CO_TRY(co_await write_block(gateway, target, get_record().generation, kPendingValue, 100));
    co_await restart_server(gateway, holder, GetParam() ? damaged_image : image);
    const auto read = EVAC_CO_TRY(co_await read_replica(gateway, holder));
    EXPECT_TRUE(read.status.is_verified);
    EXPECT_EQ(read.block.data.get_span().back(), std::byte{kPendingValue});
    co_return {};
  });
}

/// The parameter tells whether the second image follows its disk's latest renewal.
class TwoRollbacksTest : public IncarnationTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, TwoRollbacksTest, testing::Bool());

TEST_P(TwoRollbacksTest, WaitForTheOfflineMember) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const auto [first, second, offline] = entry.current;
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    const MemoryDisk first_image = get_image(first);
    MemoryDisk second_image = get_image(second);
    EVAC_CO_TRY(co_await owner->write(0, make_block(2)));
    co_await sleep_for(kPeriod + 2s);
    if (GetParam()) second_image = get_image(second);
    EVAC_CO_TRY(co_await owner->write(0, make_block(3)));
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::power_loss);
    get_image(first) = first_image;
    get_image(second) = second_image;
    for (const DiskId disk : {first, second}) get_server(disk).start_process();
    EXPECT_FALSE(co_await run_with_timeout(20s, read_value(other)));
    EXPECT_TRUE(co_await has_check(other, "awaited_disks"));
    get_server(offline).start_process();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(other)), 3);
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(co_await has_check(other, "salvaged_disk"));
    co_return {};
  });
}

TEST_F(IncarnationTest, PowerLossAtAnyStepOfARenewalMarksNoDisk) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    // No synchronization can then clear a mark.
    for (const size_t index : {1, 2}) get_server(entry.current[index]).stop_process(StopKind::kill);
    database.set_conditions({.fault_probability = 0.1});
    const uint64_t first_number = get_incarnation_number(entry.current[0]);
    for (Duration uptime = 0ms; uptime < 400ms; uptime += 2ms) {
      get_holder().stop_process(StopKind::power_loss);
      get_holder().start_process();
      co_await sleep_for(uptime);
    }
    database.set_conditions({});
    co_await sleep_for(kStartTime);
    EXPECT_GT(get_incarnation_number(entry.current[0]), first_number + 10);
    EXPECT_FALSE(co_await has_check(other, "salvaged_disk"));
    co_return {};
  });
}

TEST_F(IncarnationTest, PowerLossRestoresNoMarkThatTheStatusHasDropped) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& /*other*/) -> Task<Result<void>> {
    const MemoryDisk image = get_image(entry.current[0]);
    co_await restart_server(gateway, entry.current[0]);
    get_holder().stop_process(StopKind::kill);
    get_image(entry.current[0]) = image;
    get_holder().start_process();
    while (!co_await has_check(gateway, "salvaged_disk")) co_await sleep_for(10ms);
    // The commit of the erasure takes longer than a heartbeat.
    cluster.inject_faults(get_slot(entry.current[0]), {.latency = 1s});
    while (co_await has_check(gateway, "salvaged_disk")) co_await sleep_for(10ms);
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::power_loss);
    cluster.inject_faults(get_slot(entry.current[0]), {.latency = 0s});
    get_holder().start_process();
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(co_await has_check(gateway, "salvaged_disk"));
    co_return {};
  });
}

TEST_F(IncarnationTest, ControllerWithoutEtcdStopsNoRenewal) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& /*other*/) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    const std::string host = cluster.get_controllers().front().get_host();
    fabric.block_link(host, MapDatabase::kHost);
    fabric.block_link(MapDatabase::kHost, host);
    co_await sleep_for(kPeriod);
    const uint64_t first_number = get_incarnation_number(entry.current[0]);
    for (const TimePoint end_time = get_now() + 3 * kPeriod; get_now() < end_time;) {
      EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
      co_await sleep_for(100ms);
    }
    EXPECT_GE(get_incarnation_number(entry.current[0]), first_number + 2);
    co_return {};
  });
}

TEST_F(IncarnationTest, RestartsWithoutRenewalsDoNotOutdateADisk) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    // No synchronization can then clear a mark.
    for (const size_t index : {1, 2}) get_server(entry.current[index]).stop_process(StopKind::kill);
    co_await restart_server(gateway, entry.current[0]);
    get_holder().stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await restart_without_renewals(10));
    EXPECT_FALSE(co_await has_check(gateway, "salvaged_disk"));
    co_return {};
  });
}

TEST_F(IncarnationTest, RestartWithoutARenewalKeepsTheCommittedProposalOfAFullList) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    for (const size_t index : {1, 2}) get_server(entry.current[index]).stop_process(StopKind::kill);
    co_await restart_server(gateway, entry.current[0]);
    get_holder().stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await restart_without_renewals(10));
    EXPECT_FALSE(co_await has_check(gateway, "salvaged_disk"));
    get_holder().stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await restart_without_renewals(1));
    const bool is_outdated = co_await has_check(gateway, "salvaged_disk");
    EXPECT_KNOWN_FAILURE(EXPECT_FALSE(is_outdated));
    co_return {};
  });
}

TEST_F(IncarnationTest, BusyDisksShareOneCommitInEachPeriodAndIdleOnesNeedNone) {
  size_t commit_count = 0;
  database.add_observer([&](const std::vector<KeyValue>& changes, Revision /*revision*/) {
    commit_count += changes.front().key.starts_with(kIncarnationPrefix) ? 1 : 0;
  });
  run_gateways([&](VolumeClient& gateway, VolumeClient& /*other*/) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    co_await sleep_for(3 * kPeriod + 5s - get_wall_time().time_since_epoch() % kPeriod);
    commit_count = 0;
    co_await sleep_for(3 * kPeriod);
    EXPECT_EQ(commit_count, 0);
    const uint64_t first_number = get_incarnation_number(entry.current[0]);
    for (const TimePoint end_time = get_now() + 3 * kPeriod; get_now() < end_time;) {
      EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
      co_await sleep_for(100ms);
    }
    EXPECT_EQ(commit_count, 3);
    EXPECT_EQ(get_incarnation_number(entry.current[0]), first_number + 3);
    co_return {};
  });
}

TEST_F(IncarnationTest, ServingDiskThatFindsAnotherIncarnationOpensAgainAsOutdated) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const DiskId holder = entry.current[0];
    // As after a registration by a controller of release 0.4, which reports no incarnation.
    IncarnationPage page(kDisksPerIncarnationPage);
    page[std::to_underlying(holder)] = {map.find_disk(holder)->uuid, {.number = 100, .id = 1}};
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(co_await store->commit(
        {.changes = {encode_record(fmt::format("{}00000000", kIncarnationPrefix), page)}}));
    co_await sleep_for(2 * kPeriod);
    EXPECT_GT(get_incarnation_number(holder), 100);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_replica(gateway, holder)).block.data.get_span().back(),
              std::byte{kAcknowledgedValue});
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::incarnation_test
