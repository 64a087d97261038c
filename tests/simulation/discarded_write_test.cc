// A synchronization changes no decision of a takeover, even after several faults.

#include "map/incarnation.h"
#include "protocol/recovery_messages.h"
#include "simulation/scripted_takeover.h"
#include "support/journal_damage.h"
#include "support/old_disk_builder.h"
#include "tools/fsck/cluster_check.h"

namespace evac::simulation::discarded_write_test {
namespace {

class DiscardedWriteTest : public ScriptedTakeoverTest {
 protected:
  using ScriptedTakeoverTest::ScriptedTakeoverTest;

  /// Lets an owner read block 0 while the holder is no member, and then moves the extent back.
  Task<Result<Connection>> discard_write_and_rejoin(VolumeClient& gateway) {
    EVAC_CO_TRY(co_await drain_disk(gateway, entry.current[0]));
    const Connection owner = co_await connect(gateway, "b");
    EVAC_CO_TRY(co_await owner->write(0, {}));
    EXPECT_EQ(co_await read_block(owner), kAcknowledgedValue);
    for (const auto& [disk, record] : auto(map.get_disks())) {
      if (disk == entry.current[1] || disk == entry.current[2]) continue;
      const DiskAction action = entry.has_member(disk) ? DiskAction::undrain : DiskAction::drain;
      EVAC_CO_TRY(co_await gateway.get_controllers().call(ChangeDisksRequest{action, {disk}}));
    }
    while (map.find_entry(extent)->current != entry.current) co_await sleep_for(100ms);
    co_await sleep_for(kStartTime);
    co_return owner;
  }

  Task<Result<void>> fail_disk(VolumeClient& gateway, DiskId disk) {
    get_server(disk).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await gateway.get_controllers().call(
        ChangeDisksRequest{DiskAction::mark_failed, {disk}, /*is_forced=*/true}));
    co_return {};
  }

  /// Restarts the holder with `image` together with the third member.
  Task<void> restart_with_image(const MemoryDisk& image, StopKind kind) {
    for (const size_t index : {0, 2}) get_server(entry.current[index]).stop_process(kind);
    get_image(entry.current[0]) = image;
    for (const size_t index : {0, 2}) get_server(entry.current[index]).start_process();
    co_await sleep_for(2 * kStartTime);
  }

  /// Erases the extent's entry from `image`, as a full record space does.
  Task<Result<void>> erase_stored_entry(std::shared_ptr<MemoryDisk> image) {
    const auto store = EVAC_CO_TRY(co_await open_block_store(
        std::make_unique<MemoryDevice>(image), {map.get_cluster()->id, kExtentBlocks}));
    const std::string key = "e" + encode_value(extent);
    EXPECT_TRUE(store->get_records().list_records().contains(key));
    store->get_records().erase_record(key);
    co_return co_await store->get_records().commit_records();
  }

  void block_cutover() { database.set_conditions({.read_only_key = make_page_key(extent)}); }
};

/// The parameter is how the third member stops.
class SalvageBesideFailureTest : public DiscardedWriteTest,
                                 public testing::WithParamInterface<StopKind> {
 protected:
  SalvageBesideFailureTest() : DiscardedWriteTest({.keeps_runtime_files = true}) {}
};

INSTANTIATE_TEST_SUITE_P(, SalvageBesideFailureTest,
                         testing::Values(StopKind::kill, StopKind::power_loss));

TEST_P(SalvageBesideFailureTest, RevivesNoWriteOfAFormerMembership) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    // The disk has not reused its freed slots.
    MemoryDisk image = get_image(entry.current[0]);
    erase_journal(image);
    const Connection owner = EVAC_CO_TRY(co_await discard_write_and_rejoin(gateway));
    block_cutover();
    EVAC_CO_TRY(co_await fail_disk(gateway, entry.current[1]));
    co_await restart_with_image(image, GetParam());
    co_await expect_reads(owner, kAcknowledgedValue);
    co_return {};
  });
}

TEST_F(DiscardedWriteTest, UndecidedWriteThatADrainHasCopiedStaysOnceItIsRead) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await drain_disk(gateway, entry.current[1]));
    const Connection reader = co_await connect(gateway, "b", true);
    co_await expect_reads(reader, kAbandonedValue);
    get_holder().stop_process(StopKind::kill);
    co_await expect_reads(reader, kAbandonedValue);
    co_return {};
  });
}

/// The parameter is the index of the drained member.
class DrainAfterDecisionTest : public DiscardedWriteTest,
                               public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(, DrainAfterDecisionTest, testing::Values(0, 1));

TEST_P(DrainAfterDecisionTest, SpreadsNoDiscardedWriteThatOneReplicaHolds) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    get_holder().stop_process(StopKind::kill);
    // Without a substitute, the holder stays a member.
    for (Machine& server : cluster.get_servers()) {
      const auto is_on_server = [&](DiskId disk) { return &get_server(disk) == &server; };
      if (std::ranges::none_of(entry.current, is_on_server)) server.stop_process(StopKind::kill);
    }
    co_await sleep_for(kStartTime);
    const Connection reader = co_await connect(gateway, "b", true);
    EXPECT_EQ(co_await read_block(reader), kAcknowledgedValue);
    get_holder().start_process();
    co_await sleep_for(kStartTime);
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    for (Machine& server : cluster.get_servers()) {
      if (!server.is_running()) server.start_process();
    }
    EVAC_CO_TRY(co_await drain_disk(gateway, entry.current[GetParam()]));
    co_await expect_reads(reader, kAcknowledgedValue);
    get_server(entry.current[2]).stop_process(StopKind::kill);
    co_await expect_reads(reader, kAcknowledgedValue);
    co_return {};
  });
}

/// The parameter tells whether a read decides the block before the restart.
class FencedWriteOfNewMemberTest : public DiscardedWriteTest,
                                   public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, FencedWriteOfNewMemberTest, testing::Bool());

TEST_P(FencedWriteOfNewMemberTest, RestartOfItsOnlyHolderChangesNoRead) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await drain_disk(gateway, entry.current[0]));
    entry = *map.find_entry(extent);
    std::ranges::swap(entry.current[0], *std::ranges::find(entry.current, entry.joins.at(0).disk));
    EVAC_CO_TRY(co_await abandon_write(gateway));
    co_await fence_volume(other);
    std::optional<int> value;
    if (GetParam()) value = co_await read_block(co_await connect(other, "b", true));
    co_await restart_server(other, entry.current[0]);
    get_server(entry.current[1]).stop_process(StopKind::kill);
    const Connection reader = co_await connect(other, "b", true);
    if (!value) value = co_await read_block(reader);
    EXPECT_TRUE(value == kAcknowledgedValue || value == kAbandonedValue) << *value;
    co_await expect_reads(reader, *value);
    co_return {};
  });
}

TEST_F(DiscardedWriteTest, RollbackWithoutStoredEntryBesideRestartRevivesNoWrite) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const auto image = std::make_shared<MemoryDisk>(get_image(entry.current[0]));
    EVAC_CO_TRY(co_await erase_stored_entry(image));
    const Connection owner = EVAC_CO_TRY(co_await discard_write_and_rejoin(gateway));
    co_await restart_with_image(*image, StopKind::power_loss);
    co_await expect_reads(owner, kAcknowledgedValue);
    co_return {};
  });
}

TEST_F(DiscardedWriteTest, RebuildWithoutAnyEntryRevivesNoWriteOfAReplacedDisk) {
  script_timeout = 10min;
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    EVAC_CO_TRY(co_await fail_disk(gateway, entry.current[0]));
    co_await fence_volume(other);
    co_await wait_until_replaced(entry.current[0]);
    EXPECT_EQ(co_await read_block(co_await connect(other, "b")), kAcknowledgedValue);
    co_await sleep_for(5 * kStartTime);
    const ExtentEntry repaired = *map.find_entry(extent);
    const DiskId destroyed = *std::ranges::find_if_not(
        repaired.current, [&](DiskId disk) { return entry.has_member(disk); });
    is_map_observed = false;
    stop_controllers();
    for (const DiskId disk : repaired.current) get_server(disk).stop_process(StopKind::kill);
    for (const DiskId disk : entry.current)
      EVAC_CO_TRY(co_await erase_stored_entry(get_slot(disk).image));
    for (Machine& server : cluster.get_servers()) {
      if (server.is_running()) server.stop_process(StopKind::kill);
    }
    database.restore_image({});
    start_controllers();
    for (Machine& server : cluster.get_servers()) {
      if (&server != &get_server(destroyed)) server.start_process();
    }
    co_await sleep_for(2 * kStartTime);
    VolumeClient client(*client_network, {.controllers = cluster.get_controller_addresses()});
    EVAC_CO_TRY(co_await client.get_controllers().call(ReconcileMapRequest{true}, 1min));
    // The reads follow the repair.
    co_await sleep_for(30s);
    co_await expect_reads(co_await connect(client, "b"), kAcknowledgedValue);
    const auto report =
        EVAC_CO_TRY(co_await check_cluster(client.get_controllers(), client.get_connections()));
    EXPECT_EQ(report.errors, std::vector<std::string>());
    EXPECT_EQ(report.min_copies, kReplicaCount);
    co_return {};
  });
}

/// The holder leaves and rejoins the extent in the format of the parameter. It is then rolled back
/// to an image of that format from before it left.
class RejoinBeforeUpgradeTest
    : public DiscardedWriteTest,
      public testing::WithParamInterface<std::tuple<uint8_t, bool, bool>> {
 protected:
  RejoinBeforeUpgradeTest() {
    script_timeout = 10min;
    database.set_entry_format(get_format_version());
  }

  static uint8_t get_format_version() { return std::get<0>(GetParam()); }
  static bool has_stored_entry() { return std::get<1>(GetParam()); }
  /// The holder has a version floor above the acknowledged write.
  static bool has_floor() { return std::get<2>(GetParam()); }

  Task<Result<void>> abandon_write_above_floor(VolumeClient& gateway) {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    EVAC_CO_TRY(co_await owner->write(kBlockSize, make_block(2)));
    EVAC_CO_TRY(co_await owner->write_zeroes(kBlockSize, kBlockSize));
    while (map.find_entry(extent)->fence.version == Version{}) co_await sleep_for(1s);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await write_block(gateway, entry.current[0], get_record().generation,
                                     kAbandonedValue, 1000));
    co_return {};
  }

  Task<Result<MemoryDisk>> make_old_image(VolumeClient& gateway) {
    const Block block = EVAC_CO_TRY(co_await read_replica(gateway, entry.current[0])).block;
    MemoryDisk image = get_image(entry.current[0]);
    const auto present = EVAC_CO_TRY(co_await open_block_store(
        std::make_unique<MemoryDevice>(std::make_shared<MemoryDisk>(image)),
        {map.get_cluster()->id, kExtentBlocks}));
    store::OldDiskBuilder builder(image, get_format_version(), kExtentBlocks, map.get_cluster()->id,
                                  present->get_uuid());
    builder.set_map_revision(present->get_map_revision());
    for (const auto& [key, value] : present->get_records().list_records()) {
      if (has_stored_entry() || key != "e" + encode_value(extent)) builder.put_value(key, value);
    }
    builder.write_blocks(extent, {block});
    const Version floor = present->get_summary(extent).version_floor;
    EXPECT_EQ(floor != Version{}, has_floor());
    if (has_floor()) {
      builder.commit_records({{.type = store::RecordType::floor,
                               .extent = {extent.volume},
                               .entries = {{extent.index, floor}}}});
    }
    co_return image;
  }

  Task<Result<void>> expect_no_revival_after_rejoin(VolumeClient& gateway, MemoryDisk image) {
    EVAC_CO_TRY(co_await fail_disk(gateway, entry.current[0]));
    co_await wait_until_replaced(entry.current[0]);
    co_await fence_volume(gateway);
    get_holder().start_process();
    co_await sleep_for(kStartTime);
    const Connection owner = EVAC_CO_TRY(co_await discard_write_and_rejoin(gateway));
    // A map of those formats has no incarnations, which would reveal the image by themselves.
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(
        co_await store->commit({.changes = {{fmt::format("{}00000000", kIncarnationPrefix)}}}));
    database.set_entry_format(kMapFormatVersion);
    co_await restart_with_image(image, StopKind::power_loss);
    co_await expect_reads(owner, kAcknowledgedValue);
    for (const DiskId disk : entry.current) {
      const Block block = EVAC_CO_TRY(co_await read_replica(gateway, disk)).block;
      EXPECT_EQ(block.data.get_span().back(), std::byte{kAcknowledgedValue});
    }
    co_return {};
  }
};

INSTANTIATE_TEST_SUITE_P(, RejoinBeforeUpgradeTest,
                         testing::Combine(testing::Values(2, 3), testing::Bool(), testing::Bool()));

TEST_P(RejoinBeforeUpgradeTest, RollbackBesideRestartRevivesNoWrite) {
  run_gateways([&](VolumeClient& former_gateway, VolumeClient& gateway) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (has_floor() ? abandon_write_above_floor(former_gateway)
                                      : abandon_write(former_gateway)));
    co_await sleep_for(kStartTime);
    MemoryDisk image = EVAC_CO_TRY(co_await make_old_image(gateway));
    co_return co_await expect_no_revival_after_rejoin(gateway, std::move(image));
  });
}

TEST_P(RejoinBeforeUpgradeTest, SalvageDuringTheMigrationRevivesNoWrite) {
  run_gateways([&](VolumeClient& former_gateway, VolumeClient& gateway) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (has_floor() ? abandon_write_above_floor(former_gateway)
                                      : abandon_write(former_gateway)));
    co_await sleep_for(kStartTime);
    MemoryDisk image = EVAC_CO_TRY(co_await make_old_image(gateway));
    erase_journal(image);
    co_return co_await expect_no_revival_after_rejoin(gateway, std::move(image));
  });
}

TEST_F(DiscardedWriteTest, FailedMemberThatReturnsAfterAnAcceptanceChangesNoRead) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const auto [first, second, failed] = entry.current;
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    std::array images{get_image(first), get_image(second)};
    EVAC_CO_TRY(co_await owner->write(0, make_block(2)));
    // Without a substitute, the failed disk stays a member.
    for (Machine& server : cluster.get_servers()) {
      const auto is_on_server = [&](DiskId disk) { return &get_server(disk) == &server; };
      if (std::ranges::none_of(entry.current, is_on_server)) server.stop_process(StopKind::kill);
    }
    for (const DiskId disk : entry.current) get_server(disk).stop_process(StopKind::kill);
    for (const size_t index : {0, 1}) {
      erase_journal(images[index]);
      get_image(entry.current[index]) = images[index];
      get_server(entry.current[index]).start_process();
    }
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await other.get_controllers().call(
        ChangeDisksRequest{DiskAction::mark_failed, {failed}, /*is_forced=*/true}));
    EVAC_CO_TRY(co_await call_replica(other, first, Generation::none, AcceptSalvageRequest{}));
    const Connection reader = co_await connect(other, "b", true);
    co_await expect_reads(reader, kAcknowledgedValue);

    get_server(failed).start_process();
    co_await sleep_for(2 * kStartTime);
    get_server(first).stop_process(StopKind::kill);
    co_await expect_reads(reader, kAcknowledgedValue);
    co_return {};
  });
}

TEST_F(DiscardedWriteTest, WriteOnlyOnASalvagedDiskIsDiscardedByABallot) {
  run_after_eviction([&](VolumeClient& gateway) -> Task<Result<void>> {
    const Generation generation = get_record().generation;
    const Version abandoned =
        EVAC_CO_TRY(co_await read_replica(gateway, entry.current[0])).block.version;
    get_holder().stop_process(StopKind::kill);
    erase_journal(get_image(entry.current[0]));
    // The latency delays the erasure of the write by the disk's own synchronization.
    cluster.inject_faults(get_slot(entry.current[0]), {.latency = kMinimumSlowServiceTime * 3 / 4});
    get_holder().start_process();
    Result<PrepareBlockRequest::Response> salvaged;
    while (!(salvaged = co_await call_replica(gateway, entry.current[0], generation,
                                              PrepareBlockRequest{}))) {
      co_await sleep_for(1ms);
    }
    EXPECT_EQ(salvaged->version, abandoned);
    const auto resolve_block = [&] {
      return call_replica(gateway, entry.current[0], generation, ResolveBlockRequest{});
    };
    auto resolution = co_await resolve_block();
    while (!resolution) resolution = co_await resolve_block();
    const auto& decision = *resolution;
    EXPECT_GT(decision.block.version, abandoned);
    EXPECT_EQ(decision.block.data.get_span().back(), std::byte{kAcknowledgedValue});
    co_return {};
  });
}

TEST_F(DiscardedWriteTest, RestartedMembersCopyNoDisprovedVersion) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    constexpr uint8_t kMirroredValue = 3;
    const auto [failed, salvaged, survivor] = entry.current;
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    const DiskId target = EVAC_CO_TRY(co_await open_transition(gateway));
    block_cutover();
    const Generation generation = get_record().generation;
    EVAC_CO_TRY(co_await write_block(gateway, target, generation, kMirroredValue, 2));
    EVAC_CO_TRY(co_await write_block(gateway, salvaged, generation, kAbandonedValue, 3));
    co_await fence_volume(other);
    get_server(salvaged).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await fail_disk(other, failed));
    erase_journal(get_image(salvaged));
    // This delays the synchronization in which the salvaged disk reverts its version.
    fabric.block_link(get_server(salvaged).get_host(), get_server(target).get_host());
    get_server(salvaged).start_process();
    co_await wait_until_serving(other, salvaged);
    // The pause of open_transition stops a copy with the default priority.
    const SynchronizeRequest request{.priority = IoPriority::repair};
    while (!co_await call_replica(other, survivor, Generation::none, request))
      co_await sleep_for(10ms);
    fabric.unblock_link(get_server(salvaged).get_host(), get_server(target).get_host());
    co_await expect_reads(co_await connect(other, "b", true), kMirroredValue);
    co_return {};
  });
}

/// The parameter tells whether the sole survivor restarts after its copy.
class SoleSurvivorTest : public DiscardedWriteTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, SoleSurvivorTest, testing::Bool());

TEST_P(SoleSurvivorTest, ReadSurvivesTheReturnOfTwoFailedMembers) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const auto [acceptor, holder, survivor] = entry.current;
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    const DiskId target = EVAC_CO_TRY(co_await open_transition(gateway));
    for (const DiskId disk : {holder, target}) {
      EVAC_CO_TRY(co_await write_block(gateway, disk, get_record().generation, kAbandonedValue, 2));
    }
    co_await fence_volume(other);
    EVAC_CO_TRY(co_await interrupt_ballot(other, acceptor, survivor));
    block_cutover();
    get_server(holder).stop_process(StopKind::kill);
    for (const DiskId disk : {acceptor, holder}) EVAC_CO_TRY(co_await fail_disk(other, disk));
    for (int count = GetParam() ? 2 : 1; count > 0; --count) {
      co_await restart_server(other, survivor);
    }

    for (int count = 0; count < 2; ++count) get_server(holder).start_process();
    const Connection reader = co_await connect(other, "b", true);
    co_await expect_reads(reader, kAbandonedValue);
    get_server(acceptor).start_process();
    co_await sleep_for(kStartTime);
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    get_server(holder).stop_process(StopKind::kill);
    database.set_conditions({});
    co_await expect_reads(reader, kAbandonedValue);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::discarded_write_test
