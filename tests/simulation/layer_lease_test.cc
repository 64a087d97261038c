// A `client` certificate cannot change a snapshot through a member that has missed it.

#include "protocol/layer_lease.h"
#include "protocol/access.h"
#include "protocol/snapshot_messages.h"
#include "simulation/scripted_gateways.h"
#include "support/expected_failure.h"

namespace evac::simulation::layer_lease_test {
namespace {

constexpr uint8_t kOriginalValue = 1;
constexpr uint8_t kForgedValue = 2;

class LayerLeaseTest : public ScriptedGatewaysTest {
 protected:
  using TenantScript = std::function<Task<Result<void>>(VolumeClient&, const Connection&)>;

  /// Passes a client with a `client` certificate, and its connection that has written block 0.
  void run_tenant(const TenantScript& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      // With further extents, three servers store the record although two members miss it.
      extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", 12 * kExtentSize)).id, 0};
      entry = *map.find_entry(extent);
      fabric.set_identity("operator", {kOperatorRole, "operator"});
      fabric.set_identity("tenant", {kClientRole, "tenant", {"volume"}});
      const std::unique_ptr<Network> network = fabric.create_network("tenant");
      VolumeClient tenant(*network, {.controllers = cluster.get_controller_addresses()});
      const Connection writer = EVAC_CO_TRY(co_await tenant.open_volume("volume"));
      EVAC_CO_TRY(co_await writer->write(0, make_block(kOriginalValue)));
      co_await sleep_for(kStartTime);
      co_return co_await script(tenant, writer);
    });
  }

  Task<Result<CreateSnapshotRequest::Response>> take_snapshot() {
    const std::unique_ptr<Network> network = fabric.create_network("operator");
    VolumeClient client(*network, {.controllers = cluster.get_controller_addresses()});
    co_return co_await client.get_controllers().call(
        CreateSnapshotRequest{"volume", "monday", {1, 1}}, 1min);
  }

  void cut_off_member(DiskId disk) {
    for (const Machine& controller : cluster.get_controllers())
      fabric.block_link(controller.get_host(), get_server(disk).get_host());
  }

  /// Sends block 0 in the first layer to `disk` alone.
  Task<Result<WriteBlockRequest::Response>> forge_write(VolumeClient& tenant, DiskId disk) {
    return write_block(tenant, disk, get_record().generation, kForgedValue, 100);
  }

  /// Counts the reads of the snapshot that differ, each with a read quorum of its own.
  Task<Result<size_t>> count_changed_reads(VolumeClient& tenant) {
    size_t changed_count = 0;
    for (const DiskId disk : entry.current) {
      fabric.block_link("tenant", get_server(disk).get_host());
      const Connection snapshot = EVAC_CO_TRY(co_await tenant.open_volume("volume/monday"));
      changed_count += co_await read_block(snapshot) != kOriginalValue ? 1 : 0;
      fabric.unblock_link("tenant", get_server(disk).get_host());
      co_await sleep_for(kStartTime);
    }
    co_return changed_count;
  }
};

TEST_F(LayerLeaseTest, MemberWithoutControllersLearnsTheSealFromItsPeers) {
  run_tenant([&](VolumeClient& tenant, const Connection&) -> Task<Result<void>> {
    cut_off_member(entry.current[0]);
    EVAC_CO_TRY(co_await take_snapshot());
    const auto response = co_await forge_write(tenant, entry.current[0]);
    EXPECT_TRUE(!response && response.error().code == ErrorCode::fenced);
    EXPECT_TRUE(find_pages(entry.current[0], kForgedValue).empty());
    co_return {};
  });
}

TEST_F(LayerLeaseTest, LaggingControllerGrantsNoLease) {
  run_tenant([&](VolumeClient& tenant, const Connection&) -> Task<Result<void>> {
    const std::string host = get_server(entry.current[0]).get_host();
    const std::string lagging_host = cluster.get_controllers().back().get_host();
    cut_off_member(entry.current[0]);
    fabric.unblock_link(lagging_host, host);
    // A controller does not answer a shard whose view is later than its own.
    co_await sleep_for(kStartTime);
    fabric.block_link(MapDatabase::kHost, lagging_host);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await take_snapshot());
    EXPECT_FALSE(co_await forge_write(tenant, entry.current[0]));
    co_return {};
  });
}

TEST_F(LayerLeaseTest, IsolatedMemberAcceptsNoWriteAfterTheCreation) {
  run_tenant([&](VolumeClient& tenant, const Connection& writer) -> Task<Result<void>> {
    const DiskId isolated = entry.current[0];
    cut_off_member(isolated);
    co_await sleep_for(kLayerLeaseExpiryDelay);
    // This renews the lease from the peers just before the seal.
    EVAC_CO_TRY(co_await writer->write(0, make_block(kOriginalValue)));
    for (const DiskId disk : {entry.current[1], entry.current[2]})
      fabric.block_link(get_server(disk).get_host(), get_server(isolated).get_host());
    EVAC_CO_TRY(co_await take_snapshot());
    EXPECT_FALSE(co_await forge_write(tenant, isolated));
    co_return {};
  });
}

TEST_F(LayerLeaseTest, MemberThatRefusesOnlyWritesIsReplaced) {
  run_tenant([&](VolumeClient&, const Connection& writer) -> Task<Result<void>> {
    // The member can renew its lease neither from its peers nor from all controllers.
    const DiskId isolated = entry.current[0];
    const std::string host = get_server(isolated).get_host();
    for (const Machine& server : cluster.get_servers()) {
      if (server.get_host() != host) fabric.block_link(server.get_host(), host);
    }
    std::ranges::find_if(cluster.get_controllers(), [&](const Machine& controller) {
      return controller.get_host() != map.get_leader()->name;
    })->stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await writer->write(0, make_block(kOriginalValue)));
    EXPECT_FALSE(contains_disk(map.find_entry(extent)->get_write_set(), isolated));
    co_return {};
  });
}

TEST_F(LayerLeaseTest, CreationReportsTwoMembersThatHaveMissedIt) {
  run_tenant([&](VolumeClient&, const Connection&) -> Task<Result<void>> {
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      cut_off_member(disk);
    }
    const auto response = co_await take_snapshot();
    EXPECT_THAT(response ? "" : response.error().message, testing::HasSubstr("can change it"));
    co_return {};
  });
}

TEST_F(LayerLeaseTest, MemberThatHasMissedASnapshotAcceptsItsLayerWithoutControllers) {
  run_tenant([&](VolumeClient&, const Connection& writer) -> Task<Result<void>> {
    cut_off_member(entry.current[0]);
    EVAC_CO_TRY(co_await take_snapshot());
    stop_controllers();
    EVAC_CO_TRY(co_await writer->write(0, make_block(3)));
    EXPECT_EQ(co_await read_block(writer), 3);
    co_return {};
  });
}

TEST_F(LayerLeaseTest, WriteWithoutControllersSucceedsBesideAMemberWithoutPeers) {
  run_tenant([&](VolumeClient&, const Connection& writer) -> Task<Result<void>> {
    stop_controllers();
    for (const DiskId disk : {entry.current[1], entry.current[2]})
      fabric.block_link(get_server(disk).get_host(), get_server(entry.current[0]).get_host());
    co_await sleep_for(kLayerLeaseExpiryDelay);
    const Result<void> result = co_await run_with_timeout(10s, writer->write(0, make_block(3)));
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(result));
    co_return {};
  });
}

TEST_F(LayerLeaseTest, WriteToOneMemberBeforeTheCreationLeavesTheSnapshotUndecided) {
  run_tenant([&](VolumeClient& tenant, const Connection&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await forge_write(tenant, entry.current[0]));
    EVAC_CO_TRY(co_await take_snapshot());
    const size_t changed_count = EVAC_CO_TRY(co_await count_changed_reads(tenant));
    EXPECT_KNOWN_FAILURE(EXPECT_EQ(changed_count % kReplicaCount, 0));
    co_return {};
  });
}

/// The parameter is true if all members get one version, and only its contents differ.
class SweptLayerTest : public LayerLeaseTest, public testing::WithParamInterface<bool> {};

TEST_P(SweptLayerTest, SweepBeforeTheCreationDecidesTheSnapshot) {
  run_tenant([&](VolumeClient& tenant, const Connection&) -> Task<Result<void>> {
    const Generation generation = get_record().generation;
    EVAC_CO_TRY(co_await forge_write(tenant, entry.current[0]));
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      if (GetParam())
        EVAC_CO_TRY(co_await write_block(tenant, disk, generation, kOriginalValue, 100));
    }
    // The leader commits a barrier for a silent writer, and sweeps the volume.
    for (const Machine& controller : cluster.get_controllers())
      fabric.block_link("tenant", controller.get_host());
    EVAC_CO_TRY(co_await take_snapshot());
    for (const Machine& controller : cluster.get_controllers())
      fabric.unblock_link("tenant", controller.get_host());
    EXPECT_GT(get_record().settled_generation, generation);
    const size_t changed_count = EVAC_CO_TRY(co_await count_changed_reads(tenant));
    if (GetParam()) {
      EXPECT_KNOWN_FAILURE(EXPECT_EQ(changed_count % kReplicaCount, 0));
    } else {
      EXPECT_EQ(changed_count, 0);
    }
    co_return {};
  });
}

INSTANTIATE_TEST_SUITE_P(EqualVersions, SweptLayerTest, testing::Bool());

}  // namespace
}  // namespace evac::simulation::layer_lease_test
