#pragma once

#include "map/ballot.h"
#include "protocol/resolution_messages.h"
#include "simulation/scripted_gateways.h"

namespace evac::simulation {

/// A ScriptedGatewaysTest in which the last write of host "a" reaches only `get_holder()`.
class ScriptedTakeoverTest : public ScriptedGatewaysTest {
 protected:
  using ScriptedGatewaysTest::ScriptedGatewaysTest;

  static constexpr int kAcknowledgedValue = 1;
  static constexpr int kAbandonedValue = 7;

  Task<Result<void>> abandon_write(VolumeClient& gateway) {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(kAcknowledgedValue)));
    abandoned_version_ = {std::to_underlying(get_record().generation), 2};
    EVAC_CO_TRY(co_await write_block(gateway, entry.current[0], get_record().generation,
                                     kAbandonedValue, abandoned_version_.minor));
    co_return {};
  }

  /// Runs `script` after `abandon_write` and the eviction of its owner.
  void run_after_eviction(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await abandon_write(gateway));
      co_await fence_volume(other);
      co_return co_await script(other);
    });
  }

  Machine& get_holder() { return get_server(entry.current[0]); }

  /// Asks a second replica to copy the abandoned write, as a reader can.
  Task<void> spread_abandoned_write() {
    VolumeClient client(*client_network, {.controllers = cluster.get_controller_addresses()});
    std::ignore = co_await call_replica(
        client, entry.current[1], Generation::none,
        RepairBlockRequest{.version = abandoned_version_, .source = entry.current[0]});
  }

  /// Stores block 0 of `acceptor` there under a ballot that `promiser` has only promised.
  Task<Result<void>> interrupt_ballot(VolumeClient& gateway, DiskId acceptor, DiskId promiser) {
    const Generation generation = get_record().generation;
    Block block = EVAC_CO_TRY(co_await read_replica(gateway, acceptor)).block;
    block.version =
        EVAC_CO_TRY(make_next_ballot(make_first_ballot(generation, database.get_revision())));
    for (const DiskId disk : {acceptor, promiser}) {
      EVAC_CO_TRY(co_await call_replica(gateway, disk, generation,
                                        PrepareBlockRequest{.ballot = block.version}));
    }
    EVAC_CO_TRY(
        co_await call_replica(gateway, acceptor, generation, AcceptBlockRequest{.block = block}));
    co_return {};
  }

  /// Returns once the extent has left `disk`.
  Task<Result<void>> drain_disk(VolumeClient& client, DiskId disk) {
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {disk}}));
    while (map.find_entry(extent)->has_member(disk)) co_await sleep_for(1ms);
    co_return {};
  }

  /// Reads block 0 often enough to use every pair of replicas.
  static Task<void> expect_reads(Connection connection, int expected_value) {
    for (int count = 0; count < 20; ++count) {
      EXPECT_EQ(co_await read_block(connection), expected_value);
    }
  }

  /// Expects the owner's sweep to leave the acknowledged write on every replica.
  Task<Result<void>> expect_settled(VolumeClient& client) {
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(get_record().is_settled());
    for (const DiskId disk : entry.current) {
      const auto read =
          EVAC_CO_TRY(co_await call_replica(client, disk, Generation::none, ReadBlockRequest{}));
      EXPECT_EQ(read.block.data.get_span().back(), std::byte{kAcknowledgedValue});
    }
    co_return {};
  }

 private:
  Version abandoned_version_;
};

}  // namespace evac::simulation
