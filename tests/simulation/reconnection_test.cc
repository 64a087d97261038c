// A host that reconnects with its cache writes only if nobody else can have written meanwhile.

#include "map/ownership.h"
#include "protocol/access.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::reconnection_test {
namespace {

using testing::HasSubstr;

class ReconnectionTest : public ScriptedGatewaysTest {
 protected:
  static Task<Result<void>> write_and_close(Connection connection) {
    const Result<void> result = co_await connection->write(0, make_block(1));
    co_await connection->close();
    co_return result;
  }
};

TEST_F(ReconnectionTest, OwnAndEarlierWritesPermitWriting) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_and_close(co_await connect(gateway, "b")));
    const OpenOptions run = make_run_options();
    EVAC_CO_TRY(co_await write_and_close(co_await connect_run(gateway, run)));
    EVAC_CO_TRY(co_await (co_await connect_run(gateway, run))->write(0, make_block(2)));
    co_return co_await write_and_close(co_await connect_run(other, run));
  });
}

TEST_F(ReconnectionTest, AnotherOwnerEndsWritingForGood) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions earlier_run = make_run_options();
    const Connection primary = co_await connect(other, "b");
    EVAC_CO_TRY(co_await primary->write(0, make_block(1)));
    const OpenOptions concurrent_run = make_run_options();
    EXPECT_EQ(co_await read_block(co_await connect_run(gateway, concurrent_run)), 1);
    EVAC_CO_TRY(co_await write_and_close(primary));
    for (const OpenOptions& run : {earlier_run, concurrent_run}) {
      EXPECT_THAT(co_await get_refusal(co_await connect_run(gateway, run)), HasSubstr("refused"));
    }
    const Connection fresh = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await fresh->write(0, make_block(2)));
    for (const OpenOptions& run : {earlier_run, concurrent_run}) {
      const Connection stale = co_await connect_run(gateway, run);
      EXPECT_THAT(co_await get_refusal(stale), HasSubstr("refused"));
      EXPECT_EQ(co_await read_block(stale), 2);
    }
    co_return co_await fresh->write(0, make_block(3));
  });
}

TEST_F(ReconnectionTest, EvictedOwnerEndsWriting) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    EVAC_CO_TRY(co_await (co_await connect(other, "b"))->write(0, make_block(1)));
    co_await fence_volume(other);
    EXPECT_THAT(co_await get_refusal(co_await connect_run(gateway, run)), HasSubstr("refused"));
    co_return co_await write_and_close(co_await connect_run(gateway, make_run_options()));
  });
}

TEST_F(ReconnectionTest, ReconnectionNeedsAControllerAndThenNoticesAnotherWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    co_await (co_await connect_run(gateway, run))->close();
    EVAC_CO_TRY(co_await write_and_close(co_await connect(other, "b")));
    EVAC_CO_TRY(co_await (co_await connect(other, "a"))->write(0, make_block(2)));
    co_await sleep_for(10s);
    stop_controllers();
    EXPECT_FALSE(co_await gateway.open_volume("volume", run));
    start_controllers();
    co_await sleep_for(kStartTime);
    EXPECT_THAT(co_await get_refusal(co_await connect_run(gateway, run)), HasSubstr("refused"));
    co_return {};
  });
}

TEST_F(ReconnectionTest, TwoRunsOfOneHostCannotOverwriteEachOther) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const OpenOptions first_run = make_run_options();
    const OpenOptions second_run = make_run_options();
    const Connection first = co_await connect_run(gateway, first_run);
    const Connection second = co_await connect_run(gateway, second_run);
    EVAC_CO_TRY(co_await second->write(0, make_block(2)));
    EXPECT_FALSE(co_await first->write(0, make_block(1)));
    co_await second->close();
    EXPECT_THAT(co_await get_refusal(co_await connect_run(gateway, first_run)),
                HasSubstr("another writer"));
    const Connection reconnected = co_await connect_run(gateway, second_run);
    EXPECT_EQ(co_await read_block(reconnected), 2);
    co_return co_await reconnected->write(0, make_block(3));
  });
}

TEST_F(ReconnectionTest, ExportNameOfAWriterPermitsNoOtherHostToWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    OpenOptions run = make_run_options();
    EVAC_CO_TRY(co_await write_and_close(co_await connect_run(gateway, run)));
    run.client.host = "b";
    EXPECT_THAT(co_await get_refusal(co_await connect_run(gateway, run)), HasSubstr("refused"));
    co_return {};
  });
}

TEST_F(ReconnectionTest, OpenWithoutAWriteLeavesEveryTokenEligible) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    const Connection superseded = co_await connect_run(gateway, run);
    const Connection copier = co_await connect(other, "b");
    EXPECT_EQ(co_await read_block(copier), 0);
    EXPECT_FALSE(get_record().has_owner());
    // Only the peer can tell whether this connection is still its latest.
    EXPECT_FALSE(co_await superseded->write(0, make_block(1)));
    EXPECT_FALSE(superseded->get_connection_status());
    co_return co_await write_and_close(co_await connect_run(gateway, run));
  });
}

TEST_F(ReconnectionTest, FormerConnectionOfARunNeverOverwritesItsSuccessor) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const OpenOptions run = make_run_options();
    for (const bool has_written : {false, true}) {
      for (VolumeClient* next_gateway : {&gateway, &other}) {
        const Connection former = co_await connect_run(gateway, run);
        if (has_written) EVAC_CO_TRY(co_await former->write(0, make_block(1)));
        const Connection later = co_await connect_run(*next_gateway, run);
        EVAC_CO_TRY(co_await later->write(0, make_block(2)));
        EXPECT_FALSE(co_await former->write(0, make_block(7)));
        EXPECT_FALSE(former->get_connection_status());
        EXPECT_EQ(co_await read_block(later), 2);
        EVAC_CO_TRY(co_await write_and_close(later));
      }
    }
    co_return {};
  });
}

TEST_F(ReconnectionTest, WriteOfAReaderIsDeniedAfterAnOpenWithoutControllers) {
  run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
    fabric.set_identity("backup", {kReaderRole, "backup", {"volume"}});
    const std::unique_ptr<Network> network = fabric.create_network("backup");
    VolumeClient library(*network, {cluster.get_controller_addresses(), 1s});
    EVAC_CO_TRY(co_await library.open_volume("volume"));
    stop_controllers();
    const Connection reopened = EVAC_CO_TRY(co_await library.open_volume("volume"));
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    const Result<void> result = co_await reopened->write(0, make_block(1));
    EXPECT_TRUE(!result && result.error().code == ErrorCode::permission_denied);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::reconnection_test
