// A live migration moves a guest and its cache to a qemu whose token succeeds that of the source.

#include "client/volume_transfer.h"
#include "map/ownership.h"
#include "protocol/snapshot_messages.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::live_migration_test {
namespace {

using testing::HasSubstr;

class LiveMigrationTest : public ScriptedGatewaysTest {
 protected:
  /// Returns what `evac volume uri --successor-of` prints for a destination on `host`.
  OpenOptions make_successor_options(const OpenOptions& source, std::string host) const {
    return {.client = {.host = std::move(host)},
            .token = make_successor_token(get_record(), source.token)};
  }
};

TEST_F(LiveMigrationTest, FirstWriteOfTheDestinationEndsTheSource) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    OpenOptions source_run = make_run_options();
    for (const std::string host : {"a", "b"}) {
      const Connection source = co_await connect_run(gateway, source_run);
      EVAC_CO_TRY(co_await source->write(0, make_block(1)));
      const OpenOptions destination_run = make_successor_options(source_run, host);
      const Connection destination = co_await connect_run(other, destination_run);
      EVAC_CO_TRY(co_await source->write(0, make_block(2)));
      EXPECT_EQ(co_await read_block(destination), 2);
      EVAC_CO_TRY(co_await destination->write(0, make_block(3)));
      EXPECT_EQ(get_record().owner, host);
      EXPECT_FALSE(co_await source->write(0, make_block(7)));
      co_await source->close();
      EXPECT_EQ(get_record().owner, host);
      EXPECT_THAT(co_await get_refusal(co_await connect_run(gateway, source_run)),
                  HasSubstr("refused"));
      EXPECT_EQ(co_await read_block(destination), 3);
      EVAC_CO_TRY(co_await destination->write(0, make_block(4)));
      source_run = destination_run;
    }
    co_return {};
  });
}

TEST_F(LiveMigrationTest, CancellationBeforeTheFirstWriteLeavesTheSourceUntouched) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions source_run = make_run_options();
    const Connection source = co_await connect_run(gateway, source_run);
    EVAC_CO_TRY(co_await source->write(0, make_block(1)));
    VolumeRecord expected_record = get_record();
    for (const bool is_closed : {false, true}) {
      const OpenOptions destination_run = make_successor_options(source_run, "b");
      const Connection destination = co_await connect_run(other, destination_run);
      EXPECT_EQ(co_await read_block(destination), 1);
      if (is_closed) {
        co_await destination->close();
      } else {
        // Only the random activation ID is taken from the record.
        expected_record.sessions.standbys.push_back(
            {get_record().sessions.standbys.at(0).activation_id, destination_run.token, "b"});
      }
    }
    // Only a standby depends on this field.
    expected_record.sessions.contender_generation = get_record().sessions.contender_generation;
    EXPECT_EQ(encode_value(get_record()), encode_value(expected_record));
    co_return co_await source->write(0, make_block(2));
  });
}

TEST_F(LiveMigrationTest, FenceStopsADestinationWhoseSourceHasReleasedTheVolume) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions source_run = make_run_options();
    const Connection source = co_await connect_run(gateway, source_run);
    EVAC_CO_TRY(co_await source->write(0, make_block(1)));
    const Connection destination =
        co_await connect_run(other, make_successor_options(source_run, "b"));
    co_await source->close();
    EXPECT_FALSE(get_record().has_owner());
    EXPECT_THAT(co_await fence_volume(gateway), testing::IsEmpty());
    const Connection replacement = co_await connect(gateway, "c");
    EXPECT_THAT(co_await get_refusal(destination), HasSubstr("was fenced"));
    co_return co_await replacement->write(0, make_block(2));
  });
}

TEST_F(LiveMigrationTest, RevertAndDeletionWaitForTheCloseOrFenceOfADestination) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    constexpr Uuid kSnapshot{1, 1};
    ControllerClient& controllers = gateway.get_controllers();
    EVAC_CO_TRY(co_await controllers.call(CreateSnapshotRequest{"volume", "monday", kSnapshot}));
    for (const bool is_fenced : {false, true}) {
      const OpenOptions source_run = make_run_options();
      const Connection source = co_await connect_run(gateway, source_run);
      EVAC_CO_TRY(co_await source->write(0, make_block(1)));
      const Connection destination =
          co_await connect_run(other, make_successor_options(source_run, "b"));
      co_await source->close();
      const auto revert =
          co_await controllers.call(make_transfer_request(get_record(), {.source = kSnapshot}));
      EXPECT_THAT(revert ? "" : revert.error().message, HasSubstr("in use by b"));
      const auto deletion = co_await controllers.call(DeleteVolumeRequest{extent.volume});
      EXPECT_THAT(deletion ? "" : deletion.error().message, HasSubstr("in use by b"));
      if (is_fenced) {
        co_await fence_volume(gateway);
      } else {
        co_await destination->close();
      }
      EVAC_CO_TRY(check_no_owner(get_record(), ""));
    }
    co_return {};
  });
}

TEST_F(LiveMigrationTest, GuestMigratesTwiceWithoutAWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    OpenOptions run = make_run_options();
    EVAC_CO_TRY(co_await (co_await connect_run(gateway, run))->write(0, make_block(1)));
    for (const char* host : {"b", "c", "d"}) {
      run = make_successor_options(run, host);
      EXPECT_EQ(co_await read_block(co_await connect_run(other, run)), 1);
    }
    co_return co_await (co_await connect_run(other, run))->write(0, make_block(2));
  });
}

TEST_F(LiveMigrationTest, GuestThatBootedAfterACrashMigratesBeforeItsFirstWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    OpenOptions run = make_run_options();
    EXPECT_EQ(co_await read_block(co_await connect_run(gateway, run)), 1);
    for (const char* host : {"b", "c", "d"}) {
      // More writable opens than the record lists tokens, such as those of nbdinfo.
      for (size_t index = 0; index <= kMaximumOwnerTokenCount; ++index) {
        co_await (co_await connect(gateway, "a"))->close();
      }
      run = make_successor_options(run, host);
      EXPECT_EQ(co_await read_block(co_await connect_run(other, run)), 1);
    }
    EXPECT_EQ(get_record().owner, "a");
    const Connection destination = co_await connect_run(other, run);
    co_await (co_await connect(gateway, "a"))->close();
    EVAC_CO_TRY(co_await destination->write(0, make_block(2)));
    EXPECT_EQ(get_record().owner, "d");
    co_return {};
  });
}

TEST_F(LiveMigrationTest, GuestOfAnotherHostGainsNoOwnershipByMigrating) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    OpenOptions run = make_run_options();
    run.client.host = "b";
    EXPECT_EQ(co_await read_block(co_await connect_run(gateway, run)), 1);
    const Connection destination = co_await connect_run(other, make_successor_options(run, "c"));
    EXPECT_THAT(co_await get_refusal(destination), HasSubstr("owned by a"));
    co_return {};
  });
}

TEST_F(LiveMigrationTest, GuestThatHasOnlyReadIsRefusedAfterAnotherWriterOfItsHost) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    const OpenOptions run = make_run_options();
    EXPECT_EQ(co_await read_block(co_await connect_run(gateway, run)), 1);
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(2)));
    for (const OpenOptions& options : {run, make_successor_options(run, "b")}) {
      EXPECT_THAT(co_await get_refusal(co_await connect_run(other, options)), HasSubstr("refused"));
    }
    co_return {};
  });
}

TEST_F(LiveMigrationTest, DelayedFirstWriteOfAFailedDestinationRefusesNoLaterGuest) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    for (const bool has_failed : {true, false}) {
      const OpenOptions source_run = make_run_options();
      const Connection source = co_await connect_run(gateway, source_run);
      EVAC_CO_TRY(co_await source->write(0, make_block(1)));
      const OpenOptions destination_run = make_successor_options(source_run, "b");
      const Connection destination = co_await connect_run(other, destination_run);
      co_await source->close();
      const Connection guest = co_await connect_run(gateway, make_run_options());
      EXPECT_EQ(co_await read_block(guest), 1);
      EXPECT_FALSE(co_await destination->write(0, make_block(7)));
      EXPECT_FALSE(destination->get_connection_status());
      // A destination that still runs reconnects, and repeats its write.
      const Connection writer = has_failed ? guest : co_await connect_run(other, destination_run);
      EXPECT_EQ(co_await read_block(writer), 1);
      EVAC_CO_TRY(co_await writer->write(0, make_block(2)));
      co_await writer->close();
    }
    co_return {};
  });
}

TEST_F(LiveMigrationTest, DestinationIsRefusedAfterAnotherWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions source_run = make_run_options();
    const Connection source = co_await connect_run(gateway, source_run);
    EVAC_CO_TRY(co_await source->write(0, make_block(1)));
    const Connection destination =
        co_await connect_run(other, make_successor_options(source_run, "b"));
    co_await source->close();
    const Connection intermediate = co_await connect(gateway, "c");
    EVAC_CO_TRY(co_await intermediate->write(0, make_block(2)));
    co_await intermediate->close();
    EXPECT_THAT(co_await get_refusal(destination), HasSubstr("another writer"));
    co_return {};
  });
}

TEST_F(LiveMigrationTest, FormerConnectionOfTheDestinationNeverOverwritesItsSuccessor) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions source_run = make_run_options();
    EVAC_CO_TRY(co_await (co_await connect_run(gateway, source_run))->write(0, make_block(1)));
    const OpenOptions destination_run = make_successor_options(source_run, "b");
    const Connection former = co_await connect_run(gateway, destination_run);
    const Connection later = co_await connect_run(other, destination_run);
    EVAC_CO_TRY(co_await later->write(0, make_block(2)));
    EXPECT_FALSE(co_await former->write(0, make_block(7)));
    EXPECT_FALSE(former->get_connection_status());
    EXPECT_EQ(co_await read_block(later), 2);
    co_return co_await later->write(0, make_block(3));
  });
}

/// The source and the destination of one migration, whose gateways are on separate hosts.
class FailedWriteMigrationTest : public LiveMigrationTest {
 protected:
  static constexpr uint8_t kFailedValue = 7;

  void run_migration(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
      const std::unique_ptr<Network> network = fabric.create_network("destination");
      VolumeClient gateway(*client_network,
                           {.controllers = cluster.get_controller_addresses(), .io_timeout = 1s});
      VolumeClient other(*network, {.controllers = cluster.get_controller_addresses()});
      const ScopeExit close_connections([&] { source = destination = nullptr; });
      source_run = make_run_options();
      source = co_await connect_run(gateway, source_run);
      EVAC_CO_TRY(co_await source->write(kBlockSize, make_block(1)));
      destination = co_await connect_run(other, make_successor_options(source_run, "b"));
      co_await sleep_for(kStartTime);
      failed_generation = get_record().generation;
      co_return co_await script(gateway);
    });
  }

  /// Delivers a delayed write of the source's first connection to `disk`.
  Task<void> deliver_failed_write(VolumeClient& gateway, DiskId disk) {
    std::ignore = co_await write_block(gateway, disk, failed_generation, kFailedValue, 100);
  }

  OpenOptions source_run;
  Connection source;
  Connection destination;
  Generation failed_generation = Generation::none;
};

TEST_F(FailedWriteMigrationTest, FlushFencesAWriteThatHasTimedOut) {
  run_migration([&](VolumeClient& gateway) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await source->fence_failed_writes());
    EXPECT_EQ(get_record().generation, failed_generation);
    for (Machine& server : cluster.get_servers()) fabric.block_link("client", server.get_host());
    EXPECT_FALSE(co_await source->write(0, make_block(2)));
    for (Machine& server : cluster.get_servers()) fabric.unblock_link("client", server.get_host());
    co_await sleep_for(2 * kStartTime);
    EVAC_CO_TRY(co_await source->fence_failed_writes());
    const int value = co_await read_block(destination);
    EXPECT_THAT(value, testing::AnyOf(0, 2));
    for (const DiskId disk : entry.current) co_await deliver_failed_write(gateway, disk);
    EXPECT_EQ(co_await read_block(destination), value);
    co_return co_await source->write(0, make_block(3));
  });
}

TEST_F(FailedWriteMigrationTest, FlushAfterAReconnectionWaitsForAReadQuorum) {
  run_migration([&](VolumeClient& gateway) -> Task<Result<void>> {
    for (const Machine& controller : cluster.get_controllers()) {
      for (const DiskId disk : {entry.current[0], entry.current[1]})
        fabric.block_link(controller.get_host(), get_server(disk).get_host());
    }
    source = co_await connect_run(gateway, source_run);
    EXPECT_FALSE(co_await source->fence_failed_writes());
    for (const Machine& controller : cluster.get_controllers())
      fabric.unblock_link(controller.get_host(), get_server(entry.current[0]).get_host());
    co_await sleep_for(2 * kStartTime);
    co_return co_await source->fence_failed_writes();
  });
}

TEST_F(FailedWriteMigrationTest, FlushOfAReconnectedSourceNeedsNoController) {
  run_migration([&](VolumeClient& gateway) -> Task<Result<void>> {
    // The sweep waits for this member.
    get_server(entry.current[0]).stop_process(StopKind::kill);
    source = co_await connect_run(gateway, source_run);
    co_await sleep_for(500ms);
    stop_controllers();
    EXPECT_FALSE(get_record().is_settled());
    co_return co_await source->fence_failed_writes();
  });
}

TEST_F(FailedWriteMigrationTest, DestinationWithAnOutdatedRecordDecidesTheFailedWrite) {
  run_migration([&](VolumeClient& gateway) -> Task<Result<void>> {
    EXPECT_EQ(co_await read_block(destination), 0);
    for (const Machine& controller : cluster.get_controllers())
      fabric.block_link(controller.get_host(), "destination");
    const DiskId holder = entry.current[0];
    fabric.block_link("destination", get_server(holder).get_host());
    co_await deliver_failed_write(gateway, holder);
    source = co_await connect_run(gateway, source_run);
    EVAC_CO_TRY(co_await source->fence_failed_writes());
    // No sweep decides the block.
    stop_controllers();
    EXPECT_EQ(co_await read_block(destination), 0);
    const auto stored = EVAC_CO_TRY(co_await read_replica(gateway, holder));
    EXPECT_TRUE(stored.block.data.empty());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::live_migration_test
