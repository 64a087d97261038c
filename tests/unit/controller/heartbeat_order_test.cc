#include "support/fleet_fixture.h"

namespace evac::heartbeat_order_test {
namespace {

using HeartbeatOrderTest = FleetFixture;

TEST_F(HeartbeatOrderTest, DiskStaysAvailableWhenAbandonedConnectionDeliversHeartbeatAndCloses) {
  const FleetDisk& disk = fleet.get_disk(add_disk(1, 1));
  const HeartbeatRequest heartbeat{.shard_instance = disk.record.shard_instance,
                                   .disks = {{.disk = disk.record.id}}};
  const auto abandoned_peer = std::make_shared<RpcPeer>();
  const auto latest_peer = std::make_shared<RpcPeer>();
  abandoned_peer->connection_number = 1;
  latest_peer->connection_number = 2;
  fleet.record_heartbeat(heartbeat, abandoned_peer);
  fleet.record_heartbeat(heartbeat, latest_peer);

  fleet.record_heartbeat(heartbeat, abandoned_peer);
  abandoned_peer->is_connected = false;
  EXPECT_TRUE(fleet.is_available(disk));

  latest_peer->is_connected = false;
  EXPECT_FALSE(fleet.is_available(disk));
}

}  // namespace
}  // namespace evac::heartbeat_order_test
