// Connections that must not write, and the commands that promise it.

#include "protocol/access.h"
#include "protocol/trash_messages.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::eviction_test {
namespace {

using testing::HasSubstr;

/// Connects to `second_route` through `second`, and to all other addresses through `first`.
class TwoAddressNetwork final : public Network {
 public:
  TwoAddressNetwork(Network& first, std::unique_ptr<Network> second, std::string second_route)
      : first_(first), second_(std::move(second)), second_route_(std::move(second_route)) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    return (address == second_route_ ? *second_ : first_).connect(address);
  }
  Task<std::string> find_source_host(std::string address) override {
    co_return address == second_route_ ? second_source_host : first_source_host;
  }
  uint64_t get_machine_id() const override { return machine_id; }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return first_.listen(address);
  }

  std::string first_source_host;
  std::string second_source_host;
  uint64_t machine_id = 0;

 private:
  Network& first_;
  std::unique_ptr<Network> second_;
  std::string second_route_;
};

class EvictionTest : public ScriptedGatewaysTest {
 protected:
  /// Expects `make_request()` to fail while no server learns of it.
  void expect_failure_with_lagging_servers(const auto& make_request) {
    run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
      for (Machine& server : cluster.get_servers()) server.pause_process();
      const auto response = co_await gateway.get_controllers().call(make_request());
      EXPECT_THAT(response ? "" : response.error().message, HasSubstr("can acknowledge"));
      co_return {};
    });
  }
};

TEST_F(EvictionTest, ConnectionOpenedWithoutControllersUnderAnotherOwnerNeverWrites) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    const Connection reader = co_await connect(other, "b", true);
    stop_controllers();
    const Connection outdated = co_await connect(other, "b");
    start_controllers();
    co_await sleep_for(kStartTime);
    co_await owner->close();
    const Connection current = co_await connect(other, "b");
    EVAC_CO_TRY(co_await current->write(kBlockSize, make_block(2)));
    EXPECT_THAT(co_await get_refusal(outdated), HasSubstr("reconnect"));
    co_return co_await current->write(0, make_block(3));
  });
}

TEST_F(EvictionTest, ConnectionOpenedWhileItsHostWasFencedNeverWrites) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    co_await fence_volume(other);
    const Connection early = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await other.get_controllers().call(UnfenceVolumeRequest{extent.volume, "a"}));
    EXPECT_THAT(co_await get_refusal(early), HasSubstr("reconnect"));
    const Connection late = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await late->write(0, make_block(2)));
    EXPECT_THAT(co_await get_refusal(early), HasSubstr("reconnect"));
    co_return {};
  });
}

TEST_F(EvictionTest, HostWithTwoAddressesIsOneOwner) {
  run_gateways([&](VolumeClient& client, VolumeClient&) -> Task<Result<void>> {
    TwoAddressNetwork network(*client_network, fabric.create_network("second"),
                              cluster.get_controller_addresses()[0]);
    const auto write_and_crash = [&]() -> Task<Result<void>> {
      VolumeClient program(network, {.controllers = cluster.get_controller_addresses()});
      const Connection volume = EVAC_CO_TRY(co_await program.open_volume("volume"));
      co_return co_await volume->write(0, make_block(1));
    };
    // Each program prefers a random controller.
    for (int count = 0; count < 20; ++count) EVAC_CO_TRY(co_await write_and_crash());
    co_await fence_volume(client);
    for (int count = 0; count < 20; ++count) EXPECT_FALSE(co_await write_and_crash());
    co_return {};
  });
}

class HostAddressTest : public ScriptedGatewaysTest {
 protected:
  /// A host's addresses toward controller 0 and the others, and before their translation.
  struct Host {
    std::string first;
    std::string others;
    std::string first_source = first;
    std::string others_source = others;
    uint64_t machine_id = 0;
  };

  /// Writes from a new process of `host`, while only the controllers at `indexes` run.
  Task<Result<void>> write_from_host(Host host, std::vector<size_t> indexes) {
    stop_controllers();
    for (const size_t index : indexes) cluster.get_controllers()[index].start_process();
    const ScopeExit restart([&] {
      for (const size_t index : indexes) {
        cluster.get_controllers()[index].stop_process(StopKind::kill);
      }
      start_controllers();
    });
    const std::unique_ptr<Network> others = fabric.create_network(host.others);
    TwoAddressNetwork network(*others, fabric.create_network(host.first),
                              cluster.get_controller_addresses()[0]);
    network.first_source_host = host.others_source;
    network.second_source_host = host.first_source;
    network.machine_id = host.machine_id;
    VolumeClient program(network, {.controllers = cluster.get_controller_addresses()});
    const Connection volume = EVAC_CO_TRY(co_await program.open_volume("volume"));
    co_return co_await volume->write(0, make_block(1));
  }

  Task<void> expect_refusal(Host host, std::vector<size_t> indexes, std::string cause) {
    const Result<void> result = co_await write_from_host(host, indexes);
    EXPECT_THAT(result ? "" : result.error().message, HasSubstr(cause));
  }
};

TEST_F(HostAddressTest, OwnerIsRecognizedByControllersThatWereDownWhenItTookTheVolume) {
  run_gateways([&](VolumeClient& client, VolumeClient&) -> Task<Result<void>> {
    const Host host{"first", "second"};
    EVAC_CO_TRY(co_await write_from_host(host, {0}));
    EVAC_CO_TRY(co_await write_from_host(host, {1}));
    EXPECT_EQ(get_record().owner, "first");
    co_await fence_volume(client);
    co_await expect_refusal(host, {1}, "first is fenced");
    co_await expect_refusal({"first", "second", "", "second"}, {1}, "first is fenced");
    co_return co_await write_from_host({"third", "fourth"}, {1});
  });
}

TEST_F(HostAddressTest, OwnerWithTranslatedAddressesIsRecognizedWhileAControllerIsDown) {
  run_gateways([&](VolumeClient& client, VolumeClient&) -> Task<Result<void>> {
    const Host host{"first", "second", "private", "private"};
    EVAC_CO_TRY(co_await write_from_host(host, {0}));
    EVAC_CO_TRY(co_await write_from_host(host, {0, 1}));
    EVAC_CO_TRY(co_await write_from_host(host, {1}));
    co_await fence_volume(client);
    co_await expect_refusal(host, {1}, "first is fenced");
    co_return {};
  });
}

TEST_F(HostAddressTest, FenceCoversATranslatedAddressThatNoClaimHasShown) {
  run_gateways([&](VolumeClient& client, VolumeClient&) -> Task<Result<void>> {
    for (const Host& host : {Host{"first", "second", "private", "private"},
                             Host{"a", "b", "a", "private"}, Host{"c", "d", "c", "c"}}) {
      EVAC_CO_TRY(co_await write_from_host(host, {0}));
      co_await fence_volume(client);
      co_await expect_refusal(host, {1}, host.first + " is fenced");
    }
    co_return {};
  });
}

TEST_F(HostAddressTest, FenceCoversALoopbackRouteThatNoClaimHasShown) {
  run_gateways([&](VolumeClient& client, VolumeClient&) -> Task<Result<void>> {
    const Host host{"127.0.0.1", "public", "127.0.0.1", "private"};
    EVAC_CO_TRY(co_await write_from_host(host, {1}));
    co_await fence_volume(client);
    co_await expect_refusal(host, {0}, "public is fenced");
    co_return {};
  });
}

TEST_F(HostAddressTest, ControllerThatHasSeenBothHostsDistinguishesEqualSourceAddresses) {
  run_gateways([&](VolumeClient& client, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_from_host({"a", "a", "private", "private"}, {0}));
    co_await fence_volume(client);
    const Host successor{"b", "b", "private", "private"};
    EVAC_CO_TRY(co_await write_from_host(successor, {0}));
    co_return co_await write_from_host(successor, {1});
  });
}

TEST_F(HostAddressTest, ControllerThatWasDownDistinguishesHostsWithTranslatedAddresses) {
  run_gateways([&](VolumeClient& client, VolumeClient&) -> Task<Result<void>> {
    const Host owner{"first", "second", "private", "private", 1};
    const Host successor{"b", "b", "private", "private", 2};
    EVAC_CO_TRY(co_await write_from_host(owner, {0}));
    co_await expect_refusal(successor, {1}, "first");
    EVAC_CO_TRY(co_await write_from_host(owner, {1}));
    co_await fence_volume(client);
    co_await expect_refusal(owner, {2}, "first is fenced");
    co_return co_await write_from_host(successor, {2});
  });
}

TEST_F(HostAddressTest, FenceOfAGatewaysClientCoversItsOtherAddress) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection connection = co_await connect(gateway, "first");
    EVAC_CO_TRY(co_await connection->write(0, make_block(1)));
    co_await fence_volume(gateway);
    co_await expect_refusal({"first", "second"}, {1}, "first is fenced");
    co_return {};
  });
}

TEST_F(HostAddressTest, HostsWithOnePrivateAddressAreTwoOwners) {
  run_gateways([&](VolumeClient& client, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_from_host({"private", "a"}, {0}));
    co_await expect_refusal({"private", "b"}, {1}, "owned by private");
    co_await expect_refusal({"b", "b", "private", "private"}, {1}, "owned by private");
    co_await expect_refusal({"b", "a"}, {1}, "owned by private");
    co_await fence_volume(client);
    co_return co_await write_from_host({"private", "b"}, {1});
  });
}

TEST_F(EvictionTest, HostsThatReachTheirOwnControllersOverLoopbackAreTwoOwners) {
  run_gateways([&](VolumeClient&, VolumeClient&) -> Task<Result<void>> {
    const auto write_from_host = [&](size_t index) -> Task<Result<void>> {
      Machine& controller = cluster.get_controllers()[index];
      controller.start_process();
      const ScopeExit stop([&] { controller.stop_process(StopKind::kill); });
      const std::unique_ptr<Network> external =
          fabric.create_network(fmt::format("host-{}", index));
      TwoAddressNetwork network(*external, fabric.create_network("127.0.0.1"),
                                cluster.get_controller_addresses()[index]);
      VolumeClient program(network, {.controllers = cluster.get_controller_addresses()});
      const Connection volume = EVAC_CO_TRY(co_await program.open_volume("volume"));
      co_return co_await volume->write(0, make_block(1));
    };
    stop_controllers();
    EVAC_CO_TRY(co_await write_from_host(0));
    const Result<void> second = co_await write_from_host(1);
    EXPECT_TRUE(!second && second.error().code == ErrorCode::fenced);
    co_return co_await write_from_host(0);
  });
}

TEST_F(EvictionTest, ReplicaThatLacksAClaimRefusesNoCertificateThatIsFencedElsewhere) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    for (const char* host : {"a", "b"}) fabric.set_identity(host, {kClientRole, "app", {"volume"}});
    const std::array networks = {fabric.create_network("a"), fabric.create_network("b")};
    VolumeClient evicted(*networks[0], {.controllers = cluster.get_controller_addresses()});
    EVAC_CO_TRY(
        co_await EVAC_CO_TRY(co_await evicted.open_volume("volume"))->write(0, make_block(1)));
    co_await fence_volume(gateway);
    VolumeClient successor(*networks[1], {.controllers = cluster.get_controller_addresses()});
    const Connection connection = EVAC_CO_TRY(co_await successor.open_volume("volume"));
    co_await sleep_for(kStartTime);
    const std::string lagging_host = get_server(entry.current[0]).get_host();
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link(controller.get_host(), lagging_host);
    }
    co_return co_await connection->write(0, make_block(2));
  });
}

TEST_F(EvictionTest, TokenKeepsAFenceOfASharedVolume) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeRecord record = EVAC_CO_TRY(co_await client.get_controllers().call(
        CreateVolumeRequest{"shared", kBlockSize, true, get_random().draw_uuid()}));
    const OpenOptions options{.token = make_session_token(record)};
    const Connection before = EVAC_CO_TRY(co_await client.open_volume("shared", options));
    EVAC_CO_TRY(co_await before->write(0, make_block(1)));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        FenceVolumeRequest{record.id, database.get_revision(), ""}));
    EXPECT_THAT(co_await get_refusal(EVAC_CO_TRY(co_await client.open_volume("shared", options))),
                HasSubstr("has been fenced"));
    co_return co_await EVAC_CO_TRY(co_await client.open_volume("shared"))->write(0, make_block(2));
  });
}

TEST_F(EvictionTest, FenceEvictsAnOwnerThatHasJustReleasedTheVolume) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection connection = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await connection->write(0, make_block(1)));
    const FenceVolumeRequest request{extent.volume, database.get_revision(), "a"};
    co_await connection->close();
    EXPECT_FALSE(get_record().has_owner());
    EVAC_CO_TRY(co_await gateway.get_controllers().call(request));
    EXPECT_THAT(co_await get_refusal(co_await connect(gateway, "a")), HasSubstr("fenced"));
    co_return {};
  });
}

TEST_F(EvictionTest, FenceFailsIfItNamesAnotherOwner) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const FenceVolumeRequest outdated{extent.volume, map.get_revision(), ""};
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    const auto response = co_await gateway.get_controllers().call(outdated);
    EXPECT_TRUE(!response && response.error().code == ErrorCode::conflict);
    co_return {};
  });
}

TEST_F(EvictionTest, DeleteFailsWhileServersCanAcknowledgeWrites) {
  expect_failure_with_lagging_servers([&] { return DeleteVolumeRequest{extent.volume, true}; });
}

TEST_F(EvictionTest, PurgingDeleteFailsWhileServersCanAcknowledgeWrites) {
  expect_failure_with_lagging_servers(
      [&] { return DeleteVolumeRequest{extent.volume, true, true}; });
}

TEST_F(EvictionTest, RenameFailsWhileServersCanAcknowledgeWrites) {
  expect_failure_with_lagging_servers(
      [&] { return RenameVolumeRequest{extent.volume, "volume", "archive"}; });
}

}  // namespace
}  // namespace evac::simulation::eviction_test
