// An owner that reconnects to a gateway whose process has been replaced.

#include "map/ownership.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::gateway_restart_test {
namespace {

using testing::HasSubstr;

class GatewayRestartTest : public ScriptedGatewaysTest {
 protected:
  using Gateway = std::unique_ptr<VolumeClient>;

  Gateway start_gateway() {
    return std::make_unique<VolumeClient>(
        *client_network, VolumeClientOptions{.controllers = cluster.get_controller_addresses()});
  }

  /// Ends `connection` without a clean close, and replaces it.
  Task<void> restart_and_reconnect(Gateway& gateway, Connection& connection,
                                   OpenOptions options = {.client = {.host = "a"}}) {
    connection.reset();
    gateway = start_gateway();
    co_await sleep_for(50ms);
    connection = co_await connect_run(*gateway, options);
  }

  /// Makes eight runs of qemu end without a write or a clean close.
  Task<void> interrupt_other_runs(VolumeClient& gateway) {
    for (int run_index = 0; run_index < 8; ++run_index) {
      co_await connect_run(gateway, make_run_options());
    }
  }

  /// Leaves the volume unsettled, and stops a member so that no read is final.
  Task<Result<void>> evict_writer_and_stop_member(VolumeClient& gateway) {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "b"))->write(0, make_block(1)));
    co_await fence_volume(gateway);
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_return {};
  }

  static Task<void> write_value(Volume& volume, uint8_t value) {
    std::ignore = co_await volume.write(0, make_block(value));
  }
};

TEST_F(GatewayRestartTest, ReconnectionIsRefusedIfItsFormerReadsCanHaveChanged) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    Connection failing = co_await connect(other, "a");
    EVAC_CO_TRY(co_await failing->write(0, make_block(1)));
    const OpenOptions run = make_run_options();
    Gateway gateway = start_gateway();
    Connection host = co_await connect_run(*gateway, run);
    EXPECT_EQ(co_await read_block(host), 1);
    EVAC_CO_TRY(co_await failing->write(0, make_block(2)));
    failing.reset();
    for (int restart_count = 0; restart_count < 3; ++restart_count) {
      co_await restart_and_reconnect(gateway, host, run);
      EXPECT_THAT(co_await get_refusal(host), HasSubstr("another writer"));
      co_await interrupt_other_runs(other);
    }
    host = co_await connect_run(*gateway, make_run_options());
    co_return co_await host->write(0, make_block(3));
  });
}

TEST_F(GatewayRestartTest, ReadsBesideASilentMemberStayValidAcrossReconnections) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(other, "b"))->write(0, make_block(1)));
    EVAC_CO_TRY(co_await write_block(other, entry.current[0], get_record().generation, 7, 2));
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_await fence_volume(other);
    const OpenOptions run = make_run_options();
    Gateway gateway;
    Connection host;
    co_await restart_and_reconnect(gateway, host, run);
    EXPECT_EQ(co_await read_block(host), 1);
    get_server(entry.current[0]).start_process();
    for (int restart_count = 0; restart_count < 3; ++restart_count) {
      co_await restart_and_reconnect(gateway, host, run);
      EXPECT_EQ(co_await read_block(host), 1);
      co_await sleep_for(kStartTime);
    }
    co_return co_await host->write(0, make_block(2));
  });
}

TEST_F(GatewayRestartTest, ReadOfAReconnectionDecidesItsAbandonedWrite) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    Gateway gateway = start_gateway();
    Connection host = co_await connect_run(*gateway, run);
    EVAC_CO_TRY(co_await host->write(0, make_block(1)));
    EVAC_CO_TRY(co_await write_block(other, entry.current[0], get_record().generation, 7, 2));
    get_server(entry.current[0]).pause_process();
    co_await restart_and_reconnect(gateway, host, run);
    EXPECT_EQ(co_await read_block(host), 1);
    get_server(entry.current[0]).resume_process();
    co_await sleep_for(kStartTime);
    get_server(entry.current[1]).stop_process(StopKind::kill);
    for (int count = 0; count < 20; ++count) EXPECT_EQ(co_await read_block(host), 1);
    co_return {};
  });
}

TEST_F(GatewayRestartTest, UnsettledVolumeRefusesNoReconnection) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await evict_writer_and_stop_member(other));
    const OpenOptions run = make_run_options();
    co_await connect_run(other, run);
    Gateway gateway;
    Connection host;
    for (uint8_t value = 1; value < 4; ++value) {
      co_await restart_and_reconnect(gateway, host, run);
      EXPECT_EQ(co_await read_block(host), value);
      EVAC_CO_TRY(co_await host->read(kBlockSize, 1));
      co_await restart_and_reconnect(gateway, host, run);
      EVAC_CO_TRY(co_await host->write(0, make_block(value + 1)));
    }
    co_return {};
  });
}

TEST_F(GatewayRestartTest, OtherRunsWithoutWritesRefuseNoWriter) {
  run_gateways([&](VolumeClient& first, VolumeClient& second) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    co_await connect_run(first, run);
    for (const bool is_closed : {false, true, false, false}) {
      co_await interrupt_other_runs(second);
      const Gateway gateway = start_gateway();
      const Connection host = co_await connect_run(*gateway, run);
      EVAC_CO_TRY(co_await host->write(0, make_block(3)));
      if (is_closed) co_await host->close();
    }
    co_return {};
  });
}

TEST_F(GatewayRestartTest, OnlyTheWritableOpenOfARunNeedsAController) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    OpenOptions run = make_run_options();
    const Connection host = co_await connect_run(gateway, run);
    EVAC_CO_TRY(co_await host->write(0, make_block(1)));
    stop_controllers();
    co_await sleep_for(10s);
    EVAC_CO_TRY(co_await host->write(0, make_block(2)));
    EXPECT_EQ(co_await read_block(host), 2);
    const auto reconnected = co_await gateway.open_volume("volume", run);
    EXPECT_THAT(reconnected ? "" : reconnected.error().message, HasSubstr("each writable open"));
    run.is_read_only = true;
    EXPECT_EQ(co_await read_block(co_await connect_run(gateway, run)), 2);
    co_return {};
  });
}

TEST_F(GatewayRestartTest, RunsWithEqualLimitsAreTwoSessions) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(other, "a"))->write(0, make_block(1)));
    const std::array runs = {make_run_options(), make_run_options()};
    Gateway gateway = start_gateway();
    EXPECT_EQ(co_await read_block(co_await connect_run(*gateway, runs[0])), 1);
    EVAC_CO_TRY(co_await (co_await connect_run(other, runs[1]))->write(0, make_block(2)));
    gateway = start_gateway();
    EXPECT_THAT(co_await get_refusal(co_await connect_run(*gateway, runs[0])),
                HasSubstr("another writer"));
    co_return co_await (co_await connect_run(*gateway, runs[1]))->write(0, make_block(3));
  });
}

TEST_F(GatewayRestartTest, HostThatHasWrittenOutlastsEveryRestart) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(other, "a"))->write(0, make_block(1)));
    const OpenOptions run = make_run_options();
    Gateway gateway = start_gateway();
    Connection host = co_await connect_run(*gateway, run);
    for (uint8_t value = 2; value < 8; ++value) {
      EXPECT_GT(co_await read_block(host), 0);
      if (value % 3 == 2) EVAC_CO_TRY(co_await host->write(0, make_block(value)));
      co_await sleep_for(100ms);
      co_await restart_and_reconnect(gateway, host, run);
    }
    co_return co_await host->write(0, make_block(1));
  });
}

TEST_F(GatewayRestartTest, FormerWriterOfTheSameGatewayRefusesNoReconnection) {
  run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
    for (const bool has_restarted : {false, true}) {
      Gateway gateway = start_gateway();
      Connection host = co_await connect(*gateway, "a");
      EVAC_CO_TRY(co_await host->write(0, make_block(1)));
      if (has_restarted) co_await restart_and_reconnect(gateway, host);
      const OpenOptions run = make_run_options();
      host.reset();
      host = co_await connect_run(*gateway, run);
      EXPECT_EQ(co_await read_block(host), 1);
      co_await restart_and_reconnect(gateway, host, run);
      EVAC_CO_TRY(co_await host->write(0, make_block(2)));
      co_await host->close();
    }
    co_return {};
  });
}

TEST_F(GatewayRestartTest, OwnWriteThatArrivesAfterAReadChangesNothingAndRefusesNoWrite) {
  run_gateways([&](VolumeClient& former, VolumeClient& gateway) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    const Connection interrupted = co_await connect_run(former, run);
    EVAC_CO_TRY(co_await interrupted->write(0, make_block(1)));
    const Connection host = co_await connect_run(gateway, run);
    EXPECT_EQ(co_await read_block(host), 1);
    EXPECT_FALSE(co_await interrupted->write(0, make_block(2)));
    EXPECT_EQ(co_await read_block(host), 1);
    co_return co_await host->write(0, make_block(2).slice(0, 1));
  });
}

TEST_F(GatewayRestartTest, CleanlyClosedReaderRefusesNoLaterRun) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    Connection failing = co_await connect(other, "a");
    EVAC_CO_TRY(co_await failing->write(0, make_block(1)));
    Connection host = co_await connect_run(gateway, make_run_options());
    EXPECT_EQ(co_await read_block(host), 1);
    co_await host->close();
    failing.reset();
    host = co_await connect_run(gateway, make_run_options());
    co_return co_await host->write(0, make_block(2));
  });
}

TEST_F(GatewayRestartTest, ReadBesideAWriteInTheDiskQueuesRefusesNoWrite) {
  run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
    Gateway gateway = start_gateway();
    Connection host = co_await connect(*gateway, "a");
    EVAC_CO_TRY(co_await host->write(kBlockSize, make_block(1)));
    for (const DiskId disk : entry.current)
      cluster.inject_faults(get_slot(disk), {.latency = 400ms});
    TaskScope writes;
    writes.spawn(write_value(*host, 2));
    co_await sleep_for(10ms);
    writes.cancel_all();
    co_await restart_and_reconnect(gateway, host);
    const int value = co_await read_block(host);
    EVAC_CO_TRY(co_await host->write(kBlockSize, make_block(3)));
    EXPECT_EQ(co_await read_block(host), value);
    co_return {};
  });
}

TEST_F(GatewayRestartTest, FirstWriteSettlesNoEarlierReadWhileAMemberIsDown) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    Gateway gateway = start_gateway();
    Connection host = co_await connect(*gateway, "a");
    EVAC_CO_TRY(co_await host->write(0, make_block(1)));
    const Version version =
        EVAC_CO_TRY(co_await read_replica(other, entry.current[1])).block.version;
    co_await sleep_for(100ms);
    co_await restart_and_reconnect(gateway, host);
    EXPECT_EQ(co_await read_block(host), 1);
    get_server(entry.current[0]).stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await host->write(kBlockSize, make_block(2)));
    const auto read = EVAC_CO_TRY(
        co_await call_replica(*gateway, entry.current[1], Generation::none, ReadBlockRequest{}));
    EXPECT_EQ(read.block.version, version);
    co_return {};
  });
}

TEST_F(GatewayRestartTest, DelayedRequestsOfAFormerGatewayEndNoReconnection) {
  run_gateways([&](VolumeClient& paused, VolumeClient&) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    const Generation observed_generation = get_record().generation;
    Gateway gateway = start_gateway();
    Connection host = co_await connect_run(*gateway, run);
    const SessionHeader header = make_session_header();
    co_await restart_and_reconnect(gateway, host, run);
    ControllerClient& controllers = paused.get_controllers();
    const auto activation =
        EVAC_CO_TRY(co_await controllers.call(ActivateSessionRequest{header, observed_generation}));
    EXPECT_EQ(activation.decision.outcome, SessionOutcome::superseded);
    const auto claim = EVAC_CO_TRY(co_await controllers.call(ClaimVolumeRequest{header}));
    EXPECT_EQ(claim.decision.outcome, SessionOutcome::superseded);
    co_return co_await host->write(0, make_block(1));
  });
}

TEST_F(GatewayRestartTest, OpenThatAPausedControllerReadsLateFencesNoWriter) {
  run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
    const Gateway gateway = start_gateway();
    co_await (co_await connect(*gateway, "a"))->close();
    for (Machine& controller : cluster.get_controllers()) {
      controller.pause_process();
      const Connection host = co_await connect(*gateway, "a");
      EVAC_CO_TRY(co_await host->write(0, make_block(1)));
      const Generation generation = get_record().generation;
      controller.resume_process();
      co_await sleep_for(kStartTime);
      EXPECT_EQ(get_record().generation, generation);
      EVAC_CO_TRY(co_await host->write(0, make_block(2)));
      co_await host->close();
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::gateway_restart_test
