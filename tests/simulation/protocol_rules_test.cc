// Directed tests of the rules in docs/design/protocol.md whose removal random seeds do not detect.

#include "client/block_register.h"
#include "client/version_reserver.h"
#include "net/rpc/rpc_server.h"
#include "protocol/access.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::protocol_rules_test {
namespace {

constexpr Generation kFormerWriter{5};
constexpr Generation kLatestWriter{6};

using ReplicaRulesTest = ScriptedExtentTest;

TEST_F(ReplicaRulesTest, DiscountsAnswerThatPrecedesRestartOfItsReplica) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    Quorum quorum(entry);
    const Version version{std::to_underlying(kLatestWriter), 1};
    for (const DiskId disk : entry.current) {
      const auto response = EVAC_CO_TRY(co_await write_block(client, disk, kLatestWriter));
      quorum.record_answer(make_answer(disk, response.status, version));
      if (disk == entry.current[0]) co_await restart_server(client, disk);
    }
    EXPECT_FALSE(quorum.is_saved(version));

    const auto retry = EVAC_CO_TRY(co_await write_block(client, entry.current[0], kLatestWriter));
    quorum.record_answer(make_answer(entry.current[0], retry.status, version));
    EXPECT_TRUE(quorum.is_saved(version));
    co_return {};
  });
}

TEST_F(ReplicaRulesTest, FencesWriterByStoredVersionAfterRestart) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId disk = entry.current[0];
    EVAC_CO_TRY(co_await write_block(client, disk, kLatestWriter));
    co_await restart_server(client, disk);
    const auto response = co_await write_block(client, disk, kFormerWriter);
    EXPECT_TRUE(!response && response.error().code == ErrorCode::fenced);
    const WriteBlockRequest other_block{.block = {1, {std::to_underlying(kFormerWriter), 2}}};
    EXPECT_FALSE(co_await call_replica(client, disk, kFormerWriter, other_block));
    co_return {};
  });
}

TEST_F(ReplicaRulesTest, RefusesWriteWhoseWriterIsFencedWhileItExecutes) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId disk = entry.current[0];
    // Both requests use one connection, so the write is admitted first.
    const auto read_as_latest_writer = [&]() -> Task<void> {
      const auto read = co_await call_replica(client, disk, kLatestWriter, ReadBlockRequest{});
      EXPECT_TRUE(read && read->block.version.major == std::to_underlying(kFormerWriter));
    };
    TaskScope reader;
    reader.spawn(read_as_latest_writer());
    const auto response = co_await write_block(client, disk, kFormerWriter);
    EXPECT_TRUE(response && response->is_fenced);
    co_await reader.join();
    co_return {};
  });
}

TEST_F(ReplicaRulesTest, AcceptsOfferOfCutoverOnlyIfMajorityStays) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    const DiskId disk = entry.current[0];
    RpcClient& connection = client.get_connections().get_client(map.find_disk(disk)->address);
    for (const DiskId second : {DiskId{100}, entry.current[1]}) {
      const ExtentEntry offered = entry.start_transition({disk, second, DiskId{101}}).cut_over();
      const auto response = co_await connection.call(
          OfferEntryRequest{{disk, extent, offered.epoch, Revision{1'000'000}}, offered});
      EXPECT_EQ(response.has_value(), entry.has_member(second));
    }
    co_return {};
  });
}

TEST_F(ReplicaRulesTest, AcceptsOfferOfCutoverOfKnownTransitionThatReplacesTwoMembers) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    const DiskId disk = entry.current[0];
    RpcClient& connection = client.get_connections().get_client(map.find_disk(disk)->address);
    const ExtentEntry transition = entry.start_transition({disk, DiskId{100}, DiskId{101}});
    for (const ExtentEntry& offered : {transition, transition.cut_over()}) {
      const Revision revision{1'000'000 + std::to_underlying(offered.epoch)};
      EXPECT_TRUE(co_await connection.call(
          OfferEntryRequest{{disk, extent, offered.epoch, revision}, offered}));
    }
    co_return {};
  });
}

class OfferedGenerationTest : public ScriptedExtentTest {
 protected:
  /// Raises the generation, and then starts a move. No member of the returned write set learns of
  /// either from the map.
  Task<Result<ReplicaSet>> commit_fence_and_unseen_entry() {
    const ReplicaSet write_set = {entry.current[1], entry.current[2], find_other_disk()};
    for (const Machine& controller : cluster.get_controllers()) {
      for (const DiskId disk : write_set) {
        fabric.block_link(controller.get_host(), get_server(disk).get_host());
      }
    }
    VolumeRecord volume = *map.find_volume(extent.volume);
    volume.generation = Generation{std::to_underlying(database.get_revision()) + 1};
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(co_await store->commit(
        {.changes = {encode_record(make_volume_key(extent.volume), volume)}}));
    EVAC_CO_TRY(co_await commit_entry(entry.start_transition(write_set)));
    co_return write_set;
  }
};

TEST_F(OfferedGenerationTest, OfferOfALookedUpEntryFencesItsWriteSet) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto former_writer = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await former_writer->write(0, make_block(1)));
    const Generation former_generation = map.find_volume(extent.volume)->generation;
    const ReplicaSet write_set = EVAC_CO_TRY(co_await commit_fence_and_unseen_entry());
    const auto lookup = EVAC_CO_TRY(co_await client.get_controllers().call(
        LookupExtentsRequest{extent, 1, database.get_revision()}));
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);

    const ExtentEntry& offered = lookup.entries.at(0);
    for (const DiskId disk : write_set) {
      RpcClient& shard = client.get_connections().get_client(map.find_disk(disk)->address);
      EVAC_CO_TRY(co_await shard.call(OfferEntryRequest{
          {disk, extent, offered.epoch, lookup.revision, lookup.generation}, offered}));
      const auto response = co_await write_block(client, disk, former_generation, 3, 9);
      EXPECT_TRUE(!response && response.error().code == ErrorCode::fenced);
    }
    co_return {};
  });
}

TEST_F(OfferedGenerationTest, RestrictedWriterOffersEntryToAShardWithAnOutdatedVolumeRecord) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const DiskId former = entry.current[0];
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{DiskAction::drain, {former}}));
    co_await wait_until_replaced(former);
    EVAC_CO_TRY(co_await controllers.call(ChangeDisksRequest{DiskAction::undrain, {former}}));
    co_await sleep_for(kStartTime);

    fabric.set_identity("writer", {kClientRole, "writer", {"volume"}});
    const std::unique_ptr<Network> network = fabric.create_network("writer");
    VolumeClient restricted(*network, {.controllers = cluster.get_controller_addresses()});
    const auto writer = EVAC_CO_TRY(co_await restricted.open_volume("volume"));
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link(controller.get_host(), get_server(former).get_host());
    }
    const ExtentEntry moved = *map.find_entry(extent);
    ReplicaSet write_set{former, moved.current[0], moved.current[1]};
    std::ranges::sort(write_set);
    EVAC_CO_TRY(co_await commit_entry(moved.start_transition(write_set)));
    co_await sleep_for(100ms);
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);

    EVAC_CO_TRY(co_await writer->write(0, make_block(2)));
    EXPECT_FALSE(find_pages(former, 2).empty());
    co_return {};
  });
}

TEST_F(OfferedGenerationTest, FormerWriterThatOffersARedirectGetsNoAcknowledgement) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const std::unique_ptr<Network> network = fabric.create_network("writer");
    VolumeClient gateway(*network, {.controllers = cluster.get_controller_addresses()});
    const auto former_writer = EVAC_CO_TRY(co_await gateway.open_volume("volume"));
    EVAC_CO_TRY(co_await former_writer->write(0, make_block(1)));
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link(controller.get_host(), "writer");
    }
    const ReplicaSet write_set = EVAC_CO_TRY(co_await commit_fence_and_unseen_entry());
    co_await sleep_for(100ms);
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);

    // The leaving member redirects the writer, and is gone before it can refuse the write.
    std::optional<Result<void>> result;
    const auto write_value = [&]() -> Task<void> {
      result = co_await run_with_timeout(30s, former_writer->write(0, make_block(2)));
    };
    TaskScope writes;
    writes.spawn(write_value());
    co_await sleep_for(100ms);
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_await writes.join();
    EXPECT_FALSE(*result);
    size_t accepted_count = 0;
    for (const DiskId disk : write_set) {
      accepted_count += EVAC_CO_TRY(co_await read_replica(client, disk)).status.is_stale ? 0 : 1;
    }
    EXPECT_GT(accepted_count, 0);
    co_return {};
  });
}

using StaleEntryTest = ScriptedExtentTest;

TEST_F(StaleEntryTest, WritesWithoutControllersAfterDrainedServerHasStopped) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    const DiskId drained = entry.current[0];
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {drained}}));
    while (map.find_entry(extent)->has_member(drained)) co_await sleep_for(100ms);
    co_await sleep_for(kStartTime);
    get_server(drained).stop_process(StopKind::kill);
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    RpcClient& connection = client.get_connections().get_client(map.find_disk(drained)->address);
    // As reads of other extents do, this keeps the connection known to be down.
    const auto probe_repeatedly = [&]() -> Task<void> {
      while (!co_await connection.call(ProbeShardRequest{})) co_await sleep_for(100ms);
    };
    TaskScope probes;
    probes.spawn(probe_repeatedly());
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await volume->write(0, make_block(2)));
    const auto data = EVAC_CO_TRY(co_await volume->read(0, kBlockSize));
    EXPECT_EQ(data[0].get_span().back(), std::byte{2});
    co_return {};
  });
}

using DiskAdditionTest = ScriptedExtentTest;

TEST_F(DiskAdditionTest, FailsDeadDiskWhoseRegistrationOutlivedItsProcess) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    DiskRecord record = *map.find_disk(DiskId{1});
    DiskSlot slot = get_slot(record.id);
    slot.path = record.path = "/dev/added";
    slot.device = nullptr;
    slot.faults.is_dead = true;
    cluster.get_slots().push_back(slot);
    record.id = DiskId{static_cast<uint32_t>(map.get_disks().size() + 1)};
    record.uuid = get_random().draw_uuid();
    record.shard_instance = get_random().draw_uuid();
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(
        co_await store->commit({.changes = {encode_record(make_disk_key(record.id), record)}}));
    co_await sleep_for(kStartTime);
    EXPECT_EQ(map.find_disk(record.id)->presence, DiskPresence::offline);

    RpcClient& connection = client.get_connections().get_client(record.address);
    EXPECT_FALSE(co_await connection.call(AddDiskRequest{record.path}));
    EXPECT_EQ(map.find_disk(record.id)->presence, DiskPresence::failed);
    EXPECT_EQ(map.find_disk(DiskId{1})->presence, DiskPresence::online);
    co_return {};
  });
}

/// The controller and the replicas of an extent whose former members have missed a cutover and a
/// later write. The new members answer last.
struct MissedCutoverServer {
  static constexpr const char* kAddress = "client:1";
  static constexpr ReplicaSet kFormerMembers = {DiskId{1}, DiskId{2}, DiskId{3}};
  static constexpr ReplicaSet kNewMembers = {DiskId{4}, DiskId{5}, DiskId{6}};
  static constexpr Version kLatestVersion = Version::make_reserved(Revision{2}, 1);

  Task<Result<LookupExtentsRequest::Response>> lookup_extents(
      const LookupExtentsRequest& /*request*/) {
    LookupExtentsRequest::Response response{Revision{1}, {moving_entry}};
    for (const DiskId disk : moving_entry.get_members()) response.disks.push_back({disk, kAddress});
    co_return response;
  }

  Task<Result<ReserveVersionRequest::Response>> reserve_version(
      const ReserveVersionRequest& request) {
    if (contains_disk(kFormerMembers, request.header.disk)) {
      co_return ReserveVersionRequest::Response{{.is_verified = true}, request.version};
    }
    co_await sleep_for(10ms);
    co_return ReserveVersionRequest::Response{
        .status = {.is_stale = request.header.epoch == moving_entry.epoch,
                   .newer_entry = moving_entry.cut_over(),
                   .is_verified = true,
                   .map_revision = Revision{2}},
        .version = kLatestVersion};
  }

  ExtentEntry moving_entry =
      ExtentEntry{Epoch::first, kFormerMembers}.start_transition(kNewMembers);
};

using VersionQueryTest = ScriptedTest;

TEST_F(VersionQueryTest, FindsWriteThatFollowsCutoverWhichFormerMembersMissed) {
  run_script([](Network& network) -> Task<Result<void>> {
    MissedCutoverServer handlers;
    RpcServer server;
    server.add_method(handlers, &MissedCutoverServer::lookup_extents);
    server.add_method(handlers, &MissedCutoverServer::reserve_version);
    server.start(EVAC_CO_TRY(network.listen(MissedCutoverServer::kAddress)));
    ClientContext context(network, {.controllers = {MissedCutoverServer::kAddress}});
    BlockRegister blocks(context, VolumeId{1}, VolumeLayout({.extent_blocks = 1}, {}));
    VersionReserver reserver(blocks.get_retrier());
    const Version version =
        EVAC_CO_TRY(co_await reserver.reserve_version(
                        {.extent = {VolumeId{1}, 0}, .is_write = true, .update_time = get_now()}))
            .version;
    EXPECT_EQ(version, MissedCutoverServer::kLatestVersion);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::protocol_rules_test
