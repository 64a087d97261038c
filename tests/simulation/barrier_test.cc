// A barrier raises the generation and keeps the writer; the leader's sweep then settles the volume.

#include "simulation/scripted_gateways.h"

namespace evac::simulation::barrier_test {
namespace {

class BarrierTest : public ScriptedGatewaysTest {
 protected:
  /// Raises a barrier of which the writer of host "a" is not told.
  Task<Result<void>> raise_barrier(VolumeClient& client) {
    EVAC_CO_TRY(co_await client.get_controllers().call(
        RaiseBarrierRequest{make_session_header(), get_record().generation}));
    co_return {};
  }

  /// Makes a write of the value 7 to block 0 time out, with the first member as its only holder.
  Task<void> fail_write(VolumeClient& gateway, Connection owner) {
    const std::string host = get_server(entry.current[0]).get_host();
    for (Machine& server : cluster.get_servers()) {
      if (server.get_host() != host) server.stop_process(StopKind::kill);
    }
    EXPECT_FALSE(co_await owner->write(0, make_block(7)));
    get_server(entry.current[0]).pause_process();
    for (Machine& server : cluster.get_servers()) {
      if (server.get_host() != host) server.start_process();
    }
    get_server(entry.current[0]).resume_process();
    co_await sleep_for(kStartTime);
    for (const DiskId disk : entry.current) co_await wait_until_serving(gateway, disk);
  }

  /// Expects every member to have the same version of block 0.
  Task<Result<void>> expect_equal_replicas(VolumeClient& client) {
    std::set<Version> versions;
    for (const DiskId disk : ReplicaSet(map.find_entry(extent)->current)) {
      versions.insert(EVAC_CO_TRY(co_await read_replica(client, disk)).block.version);
    }
    EXPECT_EQ(versions.size(), 1);
    co_return {};
  }

  /// Evicts a writer whose last write has reached only the first member.
  Task<Result<void>> evict_divergent_writer(VolumeClient& gateway) {
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    EVAC_CO_TRY(co_await write_block(gateway, entry.current[0], get_record().generation, 7, 2));
    get_server(entry.current[0]).pause_process();
    co_await fence_volume(gateway);
    co_return {};
  }
};

TEST_F(BarrierTest, WriterKeepsItsConnectionAndRepeatsItsWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect_run(gateway, make_run_options());
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    const Uuid activation_id = make_session_header().activation_id;
    for (uint8_t value = 2; value < 6; ++value) {
      EVAC_CO_TRY(co_await raise_barrier(other));
      co_await sleep_for(100ms);
      EVAC_CO_TRY(co_await owner->write(0, make_block(value)));
      const Block block = EVAC_CO_TRY(co_await read_replica(other, entry.current[0])).block;
      EXPECT_EQ(block.version.get_generation(), get_record().generation);
      EXPECT_EQ(co_await read_block(owner), value);
    }
    EXPECT_TRUE(has_activation(get_record(), activation_id));
    co_return owner->get_connection_status();
  });
}

TEST_F(BarrierTest, ReadOfABlockWithAFailedWriteEndsTheGeneration) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect_run(gateway, make_run_options());
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    const Generation generation = get_record().generation;
    co_await fail_write(gateway, owner);
    EVAC_CO_TRY(co_await owner->read(kBlockSize, kBlockSize));
    EXPECT_EQ(get_record().generation, generation);
    const int value = co_await read_block(owner);
    EXPECT_THAT(value, testing::AnyOf(1, 7));
    EXPECT_GT(get_record().generation, generation);
    // A copy of the failed write that arrives only now.
    EXPECT_FALSE(co_await write_block(gateway, entry.current[1], generation, 9, 100));
    for (int count = 0; count < 20; ++count) EXPECT_EQ(co_await read_block(owner), value);
    co_return co_await owner->write(0, make_block(2));
  });
}

TEST_F(BarrierTest, ReleaseAfterAFailedWriteUnsettlesTheVolume) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    co_await fail_write(gateway, owner);
    co_await owner->close();
    EXPECT_FALSE(get_record().has_owner());
    EXPECT_FALSE(get_record().is_settled());
    co_return {};
  });
}

TEST_F(BarrierTest, SweepSettlesAVolumeWithoutClientsOnceAllMembersAnswer) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await evict_divergent_writer(gateway));
    co_await sleep_for(30s);
    EXPECT_FALSE(get_record().is_settled());
    get_server(entry.current[0]).resume_process();
    while (!get_record().is_settled()) co_await sleep_for(100ms);
    co_return co_await expect_equal_replicas(gateway);
  });
}

TEST_F(BarrierTest, NewLeaderSettlesAVolumeAfterItsMemberIsReplaced) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await evict_divergent_writer(gateway));
    stop_controllers();
    start_controllers();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await gateway.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    while (!get_record().is_settled()) co_await sleep_for(100ms);
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[0]));
    co_return co_await expect_equal_replicas(gateway);
  });
}

TEST_F(BarrierTest, SweepBesideAWriterSettlesOnlyTheGenerationOfItsStart) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    get_server(entry.current[0]).pause_process();
    EVAC_CO_TRY(co_await raise_barrier(gateway));
    const Generation first_generation = get_record().generation;
    co_await sleep_for(1s);
    EVAC_CO_TRY(co_await raise_barrier(gateway));
    get_server(entry.current[0]).resume_process();
    while (get_record().settled_generation < first_generation) co_await sleep_for(1ms);
    EXPECT_EQ(get_record().settled_generation, first_generation);
    while (!get_record().is_settled()) co_await sleep_for(100ms);
    co_return {};
  });
}

TEST_F(BarrierTest, OpensWithoutAWriteDoNotOvertakeTheSweep) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await evict_divergent_writer(gateway));
    const Generation first_generation = get_record().generation;
    co_await sleep_for(1s);
    co_await (co_await connect(gateway, "b"))->close();
    EXPECT_GT(get_record().generation, first_generation);
    get_server(entry.current[0]).resume_process();
    while (get_record().settled_generation < first_generation) co_await sleep_for(1ms);
    EXPECT_TRUE(get_record().is_settled());
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::barrier_test
