// Handles and cached names follow the present name and state of their volume.

#include "protocol/resolution_messages.h"
#include "protocol/trash_messages.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation::volume_name_test {
namespace {

class VolumeNameTest : public ScriptedGatewaysTest {
 protected:
  static constexpr const char* kGatewayHost = "gateway";

  /// Runs `script` with the operator's client, and with that of kGatewayHost, whose `connection`
  /// has read the value 1 from the shared volume "volume".
  void run_with_gateway(
      const std::function<Task<Result<void>>(VolumeClient&, VolumeClient&, Connection)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      extent = {EVAC_CO_TRY(co_await create_shared_volume(client)).id, 0};
      EVAC_CO_TRY(co_await (co_await connect(client, "writer"))->write(0, make_block(1)));
      const std::unique_ptr<Network> network = fabric.create_network(kGatewayHost);
      VolumeClient gateway(*network, {.controllers = cluster.get_controller_addresses()});
      const Connection connection = co_await connect(gateway, "reader");
      EXPECT_EQ(co_await read_block(connection), 1);
      co_return co_await script(client, gateway, connection);
    });
  }

  Task<Result<VolumeRecord>> create_shared_volume(VolumeClient& client) {
    creation = {"volume", kExtentSize, true, get_random().draw_uuid(), 1};
    return client.get_controllers().call(creation);
  }

  Task<Result<EmptyResponse>> rename_volume(VolumeClient& client) {
    return client.get_controllers().call(RenameVolumeRequest{extent.volume, "volume", "archive"});
  }

  void set_controllers_reachable(const std::string& host, bool is_reachable) {
    for (const Machine& controller : cluster.get_controllers()) {
      std::invoke(is_reachable ? &NetworkFabric::unblock_link : &NetworkFabric::block_link, fabric,
                  host, controller.get_host());
    }
  }

  /// Returns the hosts of two of the volume's three disks.
  std::vector<std::string> isolate_read_quorum() {
    const ReplicaSet disks = map.find_entry(extent)->current;
    std::vector hosts = {get_server(disks[0]).get_host(), get_server(disks[1]).get_host()};
    for (const std::string& host : hosts) set_controllers_reachable(host, false);
    return hosts;
  }

  CreateVolumeRequest creation;
};

TEST_F(VolumeNameTest, IsolatedGatewayLosesARenamedVolume) {
  run_with_gateway(
      [&](VolumeClient& client, VolumeClient& gateway, Connection reader) -> Task<Result<void>> {
        set_controllers_reachable(kGatewayHost, false);
        EXPECT_EQ(co_await read_block(co_await connect(gateway, "reader")), 1);
        EVAC_CO_TRY(co_await rename_volume(client));
        EVAC_CO_TRY(co_await create_shared_volume(client));
        EXPECT_EQ(co_await read_block(reader), -1);
        EXPECT_FALSE(co_await reader->get_allocation(0, kExtentSize));
        EXPECT_FALSE(co_await gateway.open_volume("volume"));
        co_return {};
      });
}

TEST_F(VolumeNameTest, ConnectionReadsNeitherTheTrashNorAnotherName) {
  run_with_gateway(
      [&](VolumeClient& client, VolumeClient& gateway, Connection reader) -> Task<Result<void>> {
        ControllerClient& controllers = client.get_controllers();
        EVAC_CO_TRY(co_await controllers.call(DeleteVolumeRequest{extent.volume}));
        co_await sleep_for(1s);
        EXPECT_EQ(co_await read_block(reader), -1);
        EVAC_CO_TRY(co_await controllers.call(RestoreVolumeRequest{extent.volume, "other"}));
        EXPECT_EQ(co_await read_block(EVAC_CO_TRY(co_await gateway.open_volume("other"))), 1);
        EXPECT_EQ(co_await read_block(reader), -1);
        co_return {};
      });
}

TEST_F(VolumeNameTest, NameIsNotReusedWhileAReadQuorumIsUnawareOfItsRelease) {
  run_with_gateway([&](VolumeClient& client, VolumeClient& /*gateway*/,
                       Connection reader) -> Task<Result<void>> {
    const std::vector<std::string> hosts = isolate_read_quorum();
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(co_await rename_volume(client));
    EXPECT_FALSE(co_await create_shared_volume(client));
    EXPECT_EQ(co_await read_block(reader), -1);
    for (const std::string& host : hosts) set_controllers_reachable(host, true);
    EXPECT_TRUE(co_await client.get_controllers().call(creation));
    co_await sleep_for(10s);
    EXPECT_TRUE(map.list_stored_values(std::string(kReleasedNamePrefix)).empty());
    co_return {};
  });
}

TEST_F(VolumeNameTest, ServersWithTheFormerNameStoreNothingForTheNewOne) {
  run_with_gateway([&](VolumeClient& client, VolumeClient& /*gateway*/,
                       Connection reader) -> Task<Result<void>> {
    set_controllers_reachable(kGatewayHost, false);
    isolate_read_quorum();
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(co_await rename_volume(client));
    const Connection writer = EVAC_CO_TRY(co_await client.open_volume("archive"));
    std::ignore = co_await writer->write(0, make_block(2));
    EXPECT_NE(co_await read_block(reader), 2);
    co_return {};
  });
}

TEST_F(VolumeNameTest, OneServerWithTheFormerNameGetsNoDataFromItsPeers) {
  run_with_gateway([&](VolumeClient& client, VolumeClient& /*gateway*/,
                       Connection /*reader*/) -> Task<Result<void>> {
    const ObservedEntry observed{*map.find_entry(extent), map.get_revision()};
    const ReplicaSet& disks = observed.entry.current;
    RpcClient& lagging = client.get_connections().get_client(map.find_disk(disks[0])->address);
    const ReplicaHeader header{.disk = disks[0],
                               .extent = extent,
                               .epoch = observed.entry.epoch,
                               .map_revision = observed.revision,
                               .volume_name = ObservedName{"volume", observed.revision}};
    const ResolveBlockRequest settling{header};
    const RepairBlockRequest repair{header, 0, {}, disks[1]};
    EVAC_CO_TRY(co_await lagging.call(settling));
    EVAC_CO_TRY(co_await lagging.call(repair));
    set_controllers_reachable(get_server(disks[0]).get_host(), false);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await rename_volume(client));
    EXPECT_FALSE(co_await lagging.call(settling));
    EXPECT_FALSE(co_await lagging.call(repair));
    co_return {};
  });
}

TEST_F(VolumeNameTest, UuidSelectsOneCreation) {
  run_with_gateway([&](VolumeClient& client, VolumeClient& gateway,
                       Connection /*reader*/) -> Task<Result<void>> {
    const OpenOptions options{.volume_uuid =
                                  compute_volume_uuid(map.get_cluster()->id, get_record())};
    EXPECT_TRUE(co_await gateway.open_volume("volume", options));
    EVAC_CO_TRY(co_await rename_volume(client));
    EVAC_CO_TRY(co_await create_shared_volume(client));
    EXPECT_FALSE(co_await gateway.open_volume("volume", options));
    EXPECT_TRUE(co_await gateway.open_volume("volume"));
    stop_controllers();
    EXPECT_FALSE(co_await gateway.open_volume("volume", options));
    EXPECT_TRUE(co_await gateway.open_volume("volume"));
    co_return {};
  });
}

TEST_F(VolumeNameTest, DelayedCreationDoesNotTakeTheNameOfItsRenamedVolume) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    extent = {EVAC_CO_TRY(co_await create_shared_volume(client)).id, 0};
    EVAC_CO_TRY(co_await rename_volume(client));
    EXPECT_FALSE(co_await client.get_controllers().call(creation));
    EXPECT_EQ(map.get_volumes().size(), 1);
    co_return {};
  });
}

TEST_F(VolumeNameTest, DelayedCreationTakesEffectOnlyWhileItsConnectionIsOpen) {
  run_client([&](VolumeClient&) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    for (const bool is_closed : {true, false}) {
      std::optional<RpcClientPool> connections(*client_network);
      std::optional<ControllerClient> controllers(std::in_place, *connections,
                                                  cluster.get_controller_addresses());
      for (RpcClient* controller : controllers->get_connections())
        EVAC_CO_TRY(co_await controller->call(ListVolumesRequest{}));
      for (Machine& controller : cluster.get_controllers()) controller.pause_process();
      EXPECT_FALSE(co_await controllers->call(
          CreateVolumeRequest{"volume", kExtentSize, false, get_random().draw_uuid()}, 100ms));
      controllers.reset();
      if (is_closed) connections.reset();
      co_await sleep_for(10ms);
      for (Machine& controller : cluster.get_controllers()) controller.resume_process();
      co_await sleep_for(kStartTime);
      EXPECT_EQ(map.get_volumes().empty(), is_closed);
    }
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::volume_name_test
