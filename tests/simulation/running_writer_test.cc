// A running writer keeps its volume until it is fenced, a refused session never writes, and an open
// that never writes changes no other session.

#include "client/volume_handle.h"
#include "map/ownership.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::running_writer_test {
namespace {

using testing::HasSubstr;

class RunningWriterTest : public ScriptedGatewaysTest {
 protected:
  /// Returns a connection of `run` whose probes return `is_open`.
  static Task<Connection> connect_peer(VolumeClient& gateway, OpenOptions run, bool is_open) {
    const Connection connection = co_await connect_run(gateway, std::move(run));
    connection->set_write_gate({.probe_peer = [is_open]() -> Task<bool> { co_return is_open; }});
    co_return connection;
  }

  static VolumeSession& get_session(const Connection& connection) {
    return dynamic_cast<VolumeHandle&>(*connection).get_session();
  }

  /// The polled client of host "a" writes, and then sets `has_written`.
  Machine::Program make_polled_writer(bool& has_written) {
    return [&](Network& network) -> Task<void> {
      VolumeClient client(network,
                          {.controllers = cluster.get_controller_addresses(), .is_polled = true});
      const Connection owner = co_await connect(client, "a");
      has_written = (co_await owner->write(0, make_block(1))).has_value();
      co_await sleep_for(1h);
    };
  }
};

TEST_F(RunningWriterTest, ReconnectedWriterExcludesOtherSessionsBeforeItsNextWrite) {
  run_gateways([&](VolumeClient& former, VolumeClient& gateway) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    EVAC_CO_TRY(co_await (co_await connect_run(former, run))->write(0, make_block(1)));
    // The second reconnection follows an open that has ended the writer.
    for (const bool has_reader : {false, true}) {
      if (has_reader) co_await (co_await connect(former, "a"))->close();
      const Connection guest = co_await connect_peer(gateway, run, true);
      if (has_reader) {
        EXPECT_EQ(co_await read_block(guest), 2);
        co_await sleep_for(kStartTime);
      }
      EXPECT_THAT(co_await get_refusal(co_await connect_run(former, make_run_options())),
                  HasSubstr("refused"));
      EVAC_CO_TRY(co_await guest->write(0, make_block(2)));
    }
    co_return {};
  });
}

TEST_F(RunningWriterTest, DelayedReconnectionOfAKilledWriterRefusesNoReplacement) {
  run_gateways([&](VolumeClient& delayed, VolumeClient& gateway) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    EVAC_CO_TRY(co_await (co_await connect_run(delayed, run))->write(0, make_block(1)));
    const Connection replacement = co_await connect_peer(gateway, make_run_options(), true);
    EXPECT_EQ(co_await read_block(co_await connect_peer(delayed, run, false)), 1);
    co_await sleep_for(kStartTime);
    co_return co_await replacement->write(0, make_block(2));
  });
}

TEST_F(RunningWriterTest, ReaderDisconnectsNoGuestBesideAnAbsentController) {
  run_gateways([&](VolumeClient&, VolumeClient& started) -> Task<Result<void>> {
    cluster.get_controllers().front().stop_process(StopKind::kill);
    const Connection guest = co_await connect_peer(started, make_run_options(), true);
    co_await (co_await connect(started, "a"))->close();
    co_return co_await guest->write(0, make_block(1));
  });
}

TEST_F(RunningWriterTest, ReconnectedWriterNeedsNoControllerForItsNextWrite) {
  run_gateways([&](VolumeClient& former, VolumeClient& gateway) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    EVAC_CO_TRY(co_await (co_await connect_run(former, run))->write(0, make_block(1)));
    const Connection guest = co_await connect_run(gateway, run);
    co_await sleep_for(kStartTime);
    stop_controllers();
    co_return co_await guest->write(0, make_block(2));
  });
}

TEST_F(RunningWriterTest, PrintedOptionsOutlastReadersAndReconnectionsOfTheWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    Connection writer = co_await connect_run(gateway, run);
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    const OpenOptions next_run = make_run_options();
    const OpenOptions reader_run = make_run_options();
    co_await (co_await connect_run(other, reader_run))->close();
    writer = co_await connect_run(other, run);
    EVAC_CO_TRY(co_await writer->write(0, make_block(2)));
    co_await writer->close();
    EXPECT_THAT(co_await get_refusal(co_await connect_run(gateway, reader_run)),
                HasSubstr("refused"));
    co_return co_await (co_await connect_run(gateway, next_run))->write(0, make_block(3));
  });
}

TEST_F(RunningWriterTest, SessionOfAFencedHostStaysRefusedAfterTheUnfence) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    co_await fence_volume(gateway);
    const OpenOptions run = make_run_options();
    const OpenOptions unopened_run = make_run_options();
    EXPECT_THAT(co_await get_refusal(co_await connect_run(gateway, run)), HasSubstr("is fenced"));
    EVAC_CO_TRY(co_await gateway.get_controllers().call(UnfenceVolumeRequest{extent.volume, "a"}));
    EXPECT_THAT(co_await get_refusal(co_await connect_run(other, run)), HasSubstr("refused"));
    co_return co_await (co_await connect_run(other, unopened_run))->write(0, make_block(2));
  });
}

TEST_F(RunningWriterTest, ReadersDisconnectNoGuestThatHasNotWritten) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection guest = co_await connect_peer(gateway, make_run_options(), true);
    co_await (co_await connect(other, "a"))->close();
    co_await (co_await connect_run(other, make_run_options()))->close();
    EVAC_CO_TRY(co_await guest->write(0, make_block(1)));
    co_return guest->get_connection_status();
  });
}

TEST_F(RunningWriterTest, ClosedOrSupersededConnectionDoesNotActivateAgain) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection closed = co_await connect_peer(gateway, make_run_options(), false);
    const OpenOptions run = make_run_options();
    const Connection superseded = co_await connect_peer(gateway, run, true);
    const Connection latest = co_await connect_peer(other, run, true);
    co_await (co_await connect(other, "a"))->close();
    for (const Connection& connection : {closed, superseded}) {
      EXPECT_FALSE(co_await connection->write(0, make_block(1)));
      EXPECT_FALSE(connection->get_connection_status());
    }
    co_return co_await latest->write(0, make_block(2));
  });
}

TEST_F(RunningWriterTest, ProxiedFirstWriteOfAKilledGuestExcludesNoReplacement) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    // The proxy answers the probes.
    const Connection killed = co_await connect_peer(gateway, make_run_options(), true);
    const Connection replacement = co_await connect_peer(other, make_run_options(), true);
    co_await (co_await connect_run(other, make_run_options()))->close();
    EXPECT_FALSE(co_await killed->write(0, make_block(1)));
    EXPECT_FALSE(killed->get_connection_status());
    EXPECT_EQ(co_await read_block(replacement), 0);
    co_return co_await replacement->write(0, make_block(2));
  });
}

TEST_F(RunningWriterTest, GuestReconnectsAndWritesBesideAnOpenReaderWithAToken) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    const Connection guest = co_await connect_peer(gateway, run, true);
    const Connection reader = co_await connect_peer(other, make_run_options(), true);
    EXPECT_FALSE(co_await guest->write(0, make_block(1)));
    EXPECT_FALSE(guest->get_connection_status());
    co_return co_await (co_await connect_peer(gateway, run, true))->write(0, make_block(1));
  });
}

TEST_F(RunningWriterTest, KilledReaderPreventsNoRelease) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection writer = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    EXPECT_EQ(co_await read_block(co_await connect(gateway, "a")), 1);
    co_await writer->close();
    EXPECT_FALSE(get_record().has_owner());
    co_return {};
  });
}

TEST_F(RunningWriterTest, ChallengeFindsTheHiddenEndOfAConnection) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    Connection killed = co_await connect_run(gateway, make_run_options());
    EVAC_CO_TRY(co_await killed->write(0, make_block(1)));
    TaskScope tasks;
    const auto end_connection = [&]() -> Task<void> {
      co_await sleep_for(100ms);
      killed.reset();
    };
    killed->set_write_gate({.detect_closed_peer = [&]() -> Task<void> {
      tasks.spawn(end_connection());
      co_await sleep_until(TimePoint::max());
    }});
    co_return co_await (co_await connect_run(other, make_run_options()))->write(0, make_block(2));
  });
}

TEST_F(RunningWriterTest, IdlePolledOwnerOutlastsARestartOfAllControllers) {
  script_timeout = 5min;
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    bool has_written = false;
    Machine polled(simulator, fabric, "polled", make_polled_writer(has_written));
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(has_written);
    polled.pause_process();
    stop_controllers();
    start_controllers();
    co_await sleep_for(80s);
    EXPECT_THAT(co_await get_refusal(co_await connect(gateway, "b")), HasSubstr("is owned by a"));
    EXPECT_EQ(get_record().owner, "a");
    co_return {};
  });
}

TEST_F(RunningWriterTest, EndOfAPolledOwnerOutlastsARestartOfAllControllers) {
  script_timeout = 5min;
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    bool has_written = false;
    Machine polled(simulator, fabric, "polled", make_polled_writer(has_written));
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(has_written);
    polled.stop_process(StopKind::kill);
    co_await sleep_for(10s);
    stop_controllers();
    start_controllers();
    co_await sleep_for(80s);
    EXPECT_THAT(co_await get_refusal(co_await connect(gateway, "b")), HasSubstr("now been fenced"));
    co_return {};
  });
}

TEST_F(RunningWriterTest, ControllersOrReplicasConfirmTheRecordOfAWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection writer = co_await connect_run(gateway, make_run_options());
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    stop_controllers();
    co_await sleep_for(2 * kReportLifetime);
    EXPECT_TRUE(co_await get_session(writer).confirm_record());
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::kill);
    EXPECT_FALSE(co_await get_session(writer).confirm_record());
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    EXPECT_TRUE(co_await get_session(writer).confirm_record());
    co_return {};
  });
}

TEST_F(RunningWriterTest, ReplicasRevealAFenceToAWriterWithoutControllers) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const std::unique_ptr<Network> network = fabric.create_network("target");
    VolumeClient target(*network, {cluster.get_controller_addresses()});
    const Connection writer = co_await connect_run(target, make_run_options());
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link("target", controller.get_host());
      fabric.block_link(controller.get_host(), "target");
    }
    co_await sleep_for(2 * kReportLifetime);
    EXPECT_TRUE(co_await get_session(writer).confirm_record());
    co_await fence_volume(gateway);
    EXPECT_FALSE(co_await get_session(writer).confirm_record());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::running_writer_test
