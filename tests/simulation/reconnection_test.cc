// A host that reconnects with its cache writes only if nobody else can have written meanwhile.

#include "map/ownership.h"
#include "protocol/access.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::reconnection_test {
namespace {

using testing::HasSubstr;

class ReconnectionTest : public ScriptedGatewaysTest {
 protected:
  static Task<Connection> reconnect(VolumeClient& gateway, Generation limit) {
    const OpenOptions options{.client = {.host = "a"}, .generation_limit = limit};
    co_return (co_await gateway.open_volume("volume", options)).value();
  }

  static Task<Result<void>> write_and_close(Connection connection) {
    const Result<void> result = co_await connection->write(0, make_block(1));
    co_await connection->close();
    co_return result;
  }
};

TEST_F(ReconnectionTest, OwnAndEarlierWritesPermitWriting) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_and_close(co_await connect(gateway, "b")));
    const Generation limit = compute_generation_limit(get_record());
    EVAC_CO_TRY(co_await write_and_close(co_await reconnect(gateway, limit)));
    EVAC_CO_TRY(co_await (co_await reconnect(gateway, limit))->write(0, make_block(2)));
    co_return co_await write_and_close(co_await reconnect(other, limit));
  });
}

TEST_F(ReconnectionTest, AnotherOwnerEndsWritingForGood) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Generation earlier_limit = compute_generation_limit(get_record());
    const Connection primary = co_await connect(other, "b");
    EVAC_CO_TRY(co_await primary->write(0, make_block(1)));
    const Generation concurrent_limit = compute_generation_limit(get_record());
    EVAC_CO_TRY(co_await write_and_close(primary));
    for (const Generation limit : {earlier_limit, concurrent_limit}) {
      EXPECT_THAT(co_await get_refusal(co_await reconnect(gateway, limit)), HasSubstr("refused"));
    }
    const Connection fresh = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await fresh->write(0, make_block(2)));
    for (const Generation limit : {earlier_limit, concurrent_limit}) {
      const Connection stale = co_await reconnect(gateway, limit);
      EXPECT_THAT(co_await get_refusal(stale), HasSubstr("refused"));
      EXPECT_EQ(co_await read_block(stale), 2);
    }
    co_return co_await fresh->write(0, make_block(3));
  });
}

TEST_F(ReconnectionTest, EvictedOwnerEndsWriting) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Generation limit = compute_generation_limit(get_record());
    EVAC_CO_TRY(co_await (co_await connect(other, "b"))->write(0, make_block(1)));
    co_await fence_volume(other);
    EXPECT_THAT(co_await get_refusal(co_await reconnect(gateway, limit)), HasSubstr("refused"));
    co_return co_await write_and_close(
        co_await reconnect(gateway, compute_generation_limit(get_record())));
  });
}

TEST_F(ReconnectionTest, LimitHoldsForOpenWithoutControllers) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Generation limit = compute_generation_limit(get_record());
    co_await (co_await reconnect(gateway, limit))->close();
    EVAC_CO_TRY(co_await write_and_close(co_await connect(other, "b")));
    EVAC_CO_TRY(co_await (co_await connect(other, "a"))->write(0, make_block(2)));
    co_await sleep_for(10s);
    stop_controllers();
    const Connection stale = co_await reconnect(gateway, limit);
    start_controllers();
    co_await sleep_for(kStartTime);
    EXPECT_THAT(co_await get_refusal(stale), HasSubstr("refused"));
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
