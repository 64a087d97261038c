// An owner that reconnects to a gateway whose process has been replaced.

#include "map/host_caches.h"
#include "map/ownership.h"
#include "simulation/scripted_gateways.h"
#include "support/expected_failure.h"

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
                                   Generation limit = Generation::none) {
    connection.reset();
    gateway = start_gateway();
    co_await sleep_for(50ms);
    connection = co_await connect_with_limit(*gateway, limit);
  }

  static Task<Connection> connect_with_limit(VolumeClient& gateway, Generation limit,
                                             uint64_t cache_id = 0) {
    const OpenOptions options{
        .client = {.host = "a"}, .generation_limit = limit, .cache_id = HostCacheId{cache_id}};
    co_return (co_await gateway.open_volume("volume", options)).value();
  }

  /// Returns what `evac volume uri` prints for a new run of qemu.
  OpenOptions make_run_options(std::string host = "a") const {
    return {.client = {.host = std::move(host)},
            .generation_limit = compute_generation_limit(get_record()),
            .cache_id = make_host_cache_id(get_record())};
  }

  /// Makes eight runs of qemu end without a clean close.
  Task<Result<void>> displace_records(VolumeClient& gateway) {
    for (int run_index = 0; run_index < 8; ++run_index) {
      EVAC_CO_TRY(co_await gateway.open_volume("volume", make_run_options()));
    }
    co_return {};
  }

  /// Stops the controllers while only the cached records of `gateways` list the cache of `limit`.
  Task<void> stop_controllers_after_close(std::vector<VolumeClient*> gateways, Generation limit) {
    const Gateway other = start_gateway();
    const Connection former = co_await connect_with_limit(*other, limit);
    for (VolumeClient* gateway : gateways) co_await connect(*gateway, "a", true);
    co_await sleep_for(100ms);
    co_await former->close();
    co_await sleep_for(100ms);
    EXPECT_THAT(get_record().host_caches, testing::IsEmpty());
    stop_controllers();
  }

  /// Leaves the volume unsettled, and stops a member so that reads are provisional.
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
    const Generation limit = compute_generation_limit(get_record());
    Gateway gateway = start_gateway();
    Connection host = co_await connect_with_limit(*gateway, limit);
    EXPECT_EQ(co_await read_block(host), 1);
    EVAC_CO_TRY(co_await failing->write(0, make_block(2)));
    failing.reset();
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      co_await restart_and_reconnect(gateway, host, limit);
      EXPECT_THAT(co_await get_refusal(host), HasSubstr("before it reconnected"));
    }
    host = co_await connect_with_limit(*gateway, compute_generation_limit(get_record()));
    co_return co_await host->write(0, make_block(3));
  });
}

TEST_F(GatewayRestartTest, ReconnectionIsRefusedAfterItsRecordWasDisplaced) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    Connection failing = co_await connect(other, "a");
    EVAC_CO_TRY(co_await failing->write(0, make_block(1)));
    const OpenOptions options = make_run_options();
    Gateway gateway = start_gateway();
    EXPECT_EQ(co_await read_block((co_await gateway->open_volume("volume", options)).value()), 1);
    EVAC_CO_TRY(co_await failing->write(0, make_block(2)));
    failing.reset();
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      EVAC_CO_TRY(co_await displace_records(other));
      gateway = start_gateway();
      const Connection host = EVAC_CO_TRY(co_await gateway->open_volume("volume", options));
      // The claim then adds the record again.
      EVAC_CO_TRY(co_await displace_records(other));
      EXPECT_THAT(co_await get_refusal(host), HasSubstr("before it reconnected"));
      const Connection next = EVAC_CO_TRY(co_await gateway->open_volume("volume", options));
      EXPECT_THAT(co_await get_refusal(next), HasSubstr("before it reconnected"));
    }
    const Connection fresh = EVAC_CO_TRY(co_await other.open_volume("volume", make_run_options()));
    co_return co_await fresh->write(0, make_block(3));
  });
}

TEST_F(GatewayRestartTest, ReconnectionIsRefusedAfterProvisionalReads) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await evict_writer_and_stop_member(other));
    const OpenOptions options = make_run_options();
    Gateway gateway = start_gateway();
    EXPECT_EQ(co_await read_block((co_await gateway->open_volume("volume", options)).value()), 1);
    get_server(entry.current[0]).start_process();
    for (const bool is_displaced : {false, false, true}) {
      if (is_displaced) EVAC_CO_TRY(co_await displace_records(other));
      const Connection host = EVAC_CO_TRY(co_await gateway->open_volume("volume", options));
      EXPECT_THAT(co_await get_refusal(host), HasSubstr("before it reconnected"));
      co_await sleep_for(kStartTime);
    }
    const Connection fresh = EVAC_CO_TRY(co_await other.open_volume("volume", make_run_options()));
    co_return co_await fresh->write(0, make_block(2));
  });
}

TEST_F(GatewayRestartTest, WriteConfirmsOnlyTheProvisionalReadsBeforeIt) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await evict_writer_and_stop_member(other));
    const Generation limit = compute_generation_limit(get_record());
    Gateway gateway;
    Connection host;
    for (uint8_t value = 1; value < 4; ++value) {
      co_await restart_and_reconnect(gateway, host, limit);
      EXPECT_EQ(co_await read_block(host), value);
      EVAC_CO_TRY(co_await host->write(0, make_block(value + 1)));
      // This connection reads through the writer, which settles each block.
      host = co_await connect_with_limit(*gateway, limit);
    }
    co_await restart_and_reconnect(gateway, host, limit);
    EXPECT_LT(get_record().settled_generation, limit);
    EVAC_CO_TRY(co_await host->read(kBlockSize, 1));
    co_await restart_and_reconnect(gateway, host, limit);
    EXPECT_THAT(co_await get_refusal(host), HasSubstr("before it reconnected"));
    co_return {};
  });
}

TEST_F(GatewayRestartTest, UnsettledVolumeRefusesNoReconnectionWithoutReads) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await evict_writer_and_stop_member(gateway));
    const Generation limit = compute_generation_limit(get_record());
    co_await connect_with_limit(gateway, limit);
    const std::string refusal = co_await get_refusal(co_await connect_with_limit(gateway, limit));
    EXPECT_KNOWN_FAILURE(EXPECT_EQ(refusal, ""));
    co_return {};
  });
}

TEST_F(GatewayRestartTest, SettledVolumePermitsAReconnectionOnlyAfterFinalReads) {
  run_gateways([&](VolumeClient& first, VolumeClient& second) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await evict_writer_and_stop_member(first));
    const OpenOptions provisional_run = make_run_options();
    const OpenOptions final_run = make_run_options();
    Connection provisional_host =
        EVAC_CO_TRY(co_await first.open_volume("volume", provisional_run));
    Connection final_host = EVAC_CO_TRY(co_await second.open_volume("volume", final_run));
    co_await sleep_for(kReportLifetime);
    EVAC_CO_TRY(co_await provisional_host->read(kBlockSize, 1));
    get_server(entry.current[0]).start_process();
    while (!get_record().is_settled()) co_await sleep_for(100ms);
    co_await sleep_for(kReportLifetime);
    EXPECT_EQ(co_await read_block(final_host), 1);
    const Gateway gateway = start_gateway();
    provisional_host.reset();
    final_host.reset();
    const Connection refused =
        EVAC_CO_TRY(co_await gateway->open_volume("volume", provisional_run));
    EXPECT_THAT(co_await get_refusal(refused), HasSubstr("before it reconnected"));
    const Connection permitted = EVAC_CO_TRY(co_await gateway->open_volume("volume", final_run));
    co_return co_await permitted->write(0, make_block(2));
  });
}

TEST_F(GatewayRestartTest, DisplacementsRefuseNoHostThatIsTheOnlyWriter) {
  run_gateways([&](VolumeClient& first, VolumeClient& second) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await (co_await connect(first, "a"))->write(0, make_block(1)));
    const Connection successor = co_await connect(second, "a");
    EVAC_CO_TRY(co_await successor->write(0, make_block(2)));
    while (!get_record().is_settled()) co_await sleep_for(100ms);
    co_await successor->close();
    const OpenOptions options = make_run_options();
    EVAC_CO_TRY(co_await first.open_volume("volume", options));
    for (int restart_count = 0; restart_count < 3; ++restart_count) {
      EVAC_CO_TRY(co_await displace_records(second));
      const Gateway gateway = start_gateway();
      const Connection host = EVAC_CO_TRY(co_await gateway->open_volume("volume", options));
      EVAC_CO_TRY(co_await host->write(0, make_block(3)));
      co_await sleep_for(100ms);
    }
    co_return {};
  });
}

TEST_F(GatewayRestartTest, DisplacementsRefuseNoWriterThatReusesItsOptionsAfterAClose) {
  run_gateways([&](VolumeClient& first, VolumeClient& second) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    const OpenOptions options = make_run_options();
    Connection host = EVAC_CO_TRY(co_await first.open_volume("volume", options));
    EVAC_CO_TRY(co_await host->write(0, make_block(1)));
    host = EVAC_CO_TRY(co_await second.open_volume("volume", options));
    EVAC_CO_TRY(co_await host->write(0, make_block(2)));
    co_await sleep_for(100ms);
    co_await host->close();
    for (int count = 0; count < 2; ++count) EVAC_CO_TRY(co_await displace_records(second));
    host = EVAC_CO_TRY(co_await second.open_volume("volume", options));
    co_return co_await host->write(0, make_block(3));
  });
}

TEST_F(GatewayRestartTest, OnlyTheFirstWritableOpenOfARunNeedsAController) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    const std::array started_runs = {make_run_options("a"), make_run_options("b")};
    for (const OpenOptions& options : started_runs) {
      EVAC_CO_TRY(co_await other.open_volume("volume", options));
    }
    co_await sleep_for(kReportLifetime);
    OpenOptions new_run = make_run_options();
    stop_controllers();
    const auto first = co_await other.open_volume("volume", new_run);
    EXPECT_THAT(first ? "" : first.error().message, HasSubstr("first writable open"));
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(first));
    new_run.is_read_only = true;
    EVAC_CO_TRY(co_await other.open_volume("volume", new_run));
    for (const OpenOptions& options : started_runs) {
      EVAC_CO_TRY(co_await other.open_volume("volume", options));
      EVAC_CO_TRY(co_await gateway.open_volume("volume", options));
    }
    co_return {};
  });
}

TEST_F(GatewayRestartTest, ReconnectionIsRefusedAfterAFirstOpenWithoutControllers) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    Connection failing = co_await connect(other, "a");
    EVAC_CO_TRY(co_await failing->write(0, make_block(1)));
    const Generation limit = compute_generation_limit(get_record());
    Gateway gateway = start_gateway();
    co_await stop_controllers_after_close(std::vector(1, gateway.get()), limit);
    Connection host = co_await connect_with_limit(*gateway, limit);
    EXPECT_EQ(co_await read_block(host), 1);
    EVAC_CO_TRY(co_await failing->write(0, make_block(2)));
    failing.reset();
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    co_await restart_and_reconnect(gateway, host, limit);
    EXPECT_THAT(co_await get_refusal(host), HasSubstr("before it reconnected"));
    co_return {};
  });
}

TEST_F(GatewayRestartTest, OpenWithoutControllersNeverCountsAsTheFirstOne) {
  run_gateways([&](VolumeClient& other, VolumeClient& second) -> Task<Result<void>> {
    Connection failing = co_await connect(other, "a");
    EVAC_CO_TRY(co_await failing->write(0, make_block(1)));
    const Generation limit = compute_generation_limit(get_record());
    Gateway first = start_gateway();
    const std::vector gateways = {first.get(), &second};
    co_await stop_controllers_after_close(gateways, limit);
    EXPECT_EQ(co_await read_block(co_await connect_with_limit(*first, limit)), 1);
    EVAC_CO_TRY(co_await failing->write(0, make_block(2)));
    failing.reset();
    // Only the record of the reconnection arrives.
    first.reset();
    const Connection host = co_await connect_with_limit(second, limit);
    start_controllers();
    EXPECT_THAT(co_await get_refusal(host), HasSubstr("before it reconnected"));
    co_return {};
  });
}

TEST_F(GatewayRestartTest, WriterBeforeAnOpenWithoutControllersRefusesNoReconnection) {
  run_gateways([&](VolumeClient& first, VolumeClient& second) -> Task<Result<void>> {
    Gateway gateway = start_gateway();
    Connection reader = co_await connect(*gateway, "a", true);
    EVAC_CO_TRY(co_await (co_await connect(first, "a"))->write(0, make_block(1)));
    const Connection successor = co_await connect(second, "a");
    EVAC_CO_TRY(co_await successor->write(0, make_block(2)));
    co_await successor->close();
    co_await sleep_for(2 * kReportLifetime);
    const Generation limit = compute_generation_limit(get_record());
    co_await stop_controllers_after_close(std::vector(1, gateway.get()), limit);
    Connection host = co_await connect_with_limit(*gateway, limit);
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    reader.reset();
    co_await restart_and_reconnect(gateway, host, limit);
    co_return co_await host->write(0, make_block(3));
  });
}

TEST_F(GatewayRestartTest, HostsWithEqualLimitsHaveTheirOwnRecords) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(other, "a"))->write(0, make_block(1)));
    const Generation limit = compute_generation_limit(get_record());
    Connection failing = co_await connect_with_limit(other, limit, 1);
    Gateway gateway = start_gateway();
    EXPECT_EQ(co_await read_block(co_await connect_with_limit(*gateway, limit, 2)), 1);
    EVAC_CO_TRY(co_await failing->write(0, make_block(2)));
    failing.reset();
    gateway = start_gateway();
    EXPECT_THAT(co_await get_refusal(co_await connect_with_limit(*gateway, limit, 2)),
                HasSubstr("before it reconnected"));
    co_return co_await (co_await connect_with_limit(*gateway, limit, 3))->write(0, make_block(3));
  });
}

TEST_F(GatewayRestartTest, HostThatHasWrittenOutlastsEveryRestart) {
  run_gateways([&](VolumeClient& other, VolumeClient&) -> Task<Result<void>> {
    Connection failing = co_await connect(other, "a");
    EVAC_CO_TRY(co_await failing->write(0, make_block(1)));
    failing.reset();
    const Generation limit = compute_generation_limit(get_record());
    Gateway gateway = start_gateway();
    Connection host = co_await connect_with_limit(*gateway, limit);
    for (uint8_t value = 2; value < 8; ++value) {
      EXPECT_GT(co_await read_block(host), 0);
      if (value % 3 == 2) EVAC_CO_TRY(co_await host->write(0, make_block(value)));
      co_await sleep_for(100ms);
      co_await restart_and_reconnect(gateway, host, limit);
    }
    co_return co_await host->write(0, make_block(1));
  });
}

TEST_F(GatewayRestartTest, FormerWriterOfTheSameGatewayRefusesNoReconnection) {
  run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    for (const bool has_restarted : {false, true}) {
      Gateway gateway = start_gateway();
      Connection host = co_await connect(*gateway, "a");
      EVAC_CO_TRY(co_await host->write(0, make_block(1)));
      if (has_restarted) co_await restart_and_reconnect(gateway, host);
      const Generation limit = compute_generation_limit(get_record());
      host.reset();
      host = co_await connect_with_limit(*gateway, limit);
      EXPECT_EQ(co_await read_block(host), 1);
      co_await restart_and_reconnect(gateway, host, limit);
      const Result<void> result = co_await host->write(0, make_block(2));
      if (has_restarted) {
        EXPECT_KNOWN_FAILURE(EXPECT_TRUE(result));
      } else {
        EXPECT_TRUE(result);
      }
      co_await host->close();
    }
    co_return {};
  });
}

TEST_F(GatewayRestartTest, OwnWriteThatArrivesAfterAReadRefusesNoWrite) {
  run_gateways([&](VolumeClient& former, VolumeClient& gateway) -> Task<Result<void>> {
    const Generation limit = compute_generation_limit(get_record());
    Connection interrupted = co_await connect_with_limit(former, limit);
    EVAC_CO_TRY(co_await interrupted->write(0, make_block(1)));
    const Connection host = co_await connect_with_limit(gateway, limit);
    EVAC_CO_TRY(co_await host->read(1, 1));
    EVAC_CO_TRY(co_await interrupted->write(0, make_block(2).slice(0, 1)));
    interrupted.reset();
    const Result<void> result = co_await host->write(0, make_block(2).slice(0, 1));
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(result));
    co_return {};
  });
}

TEST_F(GatewayRestartTest, CleanlyClosedReaderRefusesNoHostWithTheSameLimit) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    Connection failing = co_await connect(other, "a");
    EVAC_CO_TRY(co_await failing->write(0, make_block(1)));
    const Generation limit = compute_generation_limit(get_record());
    Connection host = co_await connect_with_limit(gateway, limit);
    EXPECT_EQ(co_await read_block(host), 1);
    co_await host->close();
    failing.reset();
    co_await sleep_for(100ms);
    host = co_await connect_with_limit(gateway, limit);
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
    EXPECT_KNOWN_FAILURE(EXPECT_EQ(read.block.version, version));
    co_return {};
  });
}

TEST_F(GatewayRestartTest, EarlierClaimOfAPausedGatewayNeedsAProbeAfterTheRestart) {
  run_gateways([&](VolumeClient& paused, VolumeClient&) -> Task<Result<void>> {
    Gateway gateway = start_gateway();
    // Once the map is idle, the next two opens get consecutive generations.
    co_await (co_await connect(*gateway, "a"))->close();
    co_await sleep_for(kStartTime);
    Connection host = co_await connect(*gateway, "a");
    const auto open = EVAC_CO_TRY(
        co_await paused.get_controllers().call(OpenVolumeRequest{"volume", false, {.host = "a"}}));
    EVAC_CO_TRY(co_await host->write(0, make_block(1)));
    EXPECT_EQ(std::to_underlying(open.generation), std::to_underlying(get_record().generation) + 1);
    co_await restart_and_reconnect(gateway, host);
    const auto grant = EVAC_CO_TRY(co_await paused.get_controllers().call(
        AttachVolumeRequest{.volume = extent.volume,
                            .generation = open.generation,
                            .observed_generation = open.volume.generation,
                            .client = {.host = "a"},
                            .confirmed_generation = Generation::none}));
    EXPECT_NE(grant.unconfirmed_generation, Generation::none);
    co_return {};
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
