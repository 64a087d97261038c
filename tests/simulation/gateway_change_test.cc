// An owner that has connections to two gateways.

#include "map/ownership.h"
#include "simulation/scripted_takeover.h"

namespace evac::simulation::gateway_change_test {
namespace {

using testing::HasSubstr;

class GatewayChangeTest : public ScriptedTakeoverTest {
 protected:
  /// Returns a connection whose peer closes it after `probe_count` probes.
  static Task<Connection> connect_remote_peer(VolumeClient& gateway, int probe_count) {
    const Connection connection = co_await connect(gateway, "a");
    WriteGate gate;
    gate.probe_peer = [probe_count]() mutable -> Task<bool> { co_return probe_count-- > 0; };
    connection->set_write_gate(std::move(gate));
    co_return connection;
  }

  /// Cuts the servers of `entry` and the host "client" off from all other hosts.
  void partition_extent() {
    const auto is_member = [&](const Machine& machine) {
      return std::ranges::any_of(entry.current,
                                 [&](DiskId disk) { return &get_server(disk) == &machine; });
    };
    std::vector<std::string> hosts = {"client"};
    for (const DiskId disk : entry.current) {
      hosts.push_back(get_server(disk).get_host());
      fabric.block_link("remote", hosts.back());
    }
    for (const auto* machines : {&cluster.get_controllers(), &cluster.get_servers()}) {
      for (const Machine& machine : *machines) {
        if (is_member(machine)) continue;
        for (const std::string& host : hosts) {
          fabric.block_link(host, machine.get_host());
          fabric.block_link(machine.get_host(), host);
        }
      }
    }
  }

  /// Runs `script` with a gateway on a host of its own.
  Task<Result<void>> run_remote_gateway(
      const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    std::optional<Result<void>> result;
    const Machine host(simulator, fabric, "remote", [&](Network& network) -> Task<void> {
      VolumeClient gateway(network, {cluster.get_controller_addresses(), 12s});
      result = co_await script(gateway);
    });
    while (!result) co_await sleep_for(1ms);
    co_return *result;
  }
};

TEST_F(GatewayChangeTest, NoWriterStartsWhileItsPredecessorCanBeAcknowledged) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    const Connection earlier = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await earlier->write(0, make_block(1)));
    partition_extent();
    EVAC_CO_TRY(co_await run_remote_gateway([&](VolumeClient& other) -> Task<Result<void>> {
      // The second attempt follows the release of the first one's generation.
      for (int attempt = 0; attempt < 2; ++attempt) {
        const Connection later = co_await connect(other, "a");
        EXPECT_FALSE(co_await later->acquire_writer());
        co_await later->close();
      }
      co_return {};
    }));
    EVAC_CO_TRY(co_await earlier->write(0, make_block(2)));

    for (const DiskId disk : entry.current) {
      for (const Machine& controller : cluster.get_controllers()) {
        fabric.unblock_link(controller.get_host(), get_server(disk).get_host());
        fabric.unblock_link(get_server(disk).get_host(), controller.get_host());
      }
    }
    EVAC_CO_TRY(co_await run_remote_gateway([&](VolumeClient& other) -> Task<Result<void>> {
      co_return co_await (co_await connect(other, "a"))->acquire_writer();
    }));
    // Only a controller can tell a later writer from a barrier.
    EXPECT_FALSE(co_await earlier->write(0, make_block(3)));
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.unblock_link(controller.get_host(), "client");
      fabric.unblock_link("client", controller.get_host());
    }
    EXPECT_THAT(co_await get_refusal(earlier), HasSubstr("refused"));
    EXPECT_EQ(co_await read_block(earlier), 2);
    co_return {};
  });
}

TEST_F(GatewayChangeTest, WriterAfterAReleaseNeedsNoServerOnceItsPredecessorsAreFenced) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await abandon_write(gateway));
    const Connection later = co_await connect(other, "a");
    EVAC_CO_TRY(co_await later->write(0, make_block(2)));
    for (const DiskId disk : entry.current) get_server(disk).pause_process();
    co_await later->close();
    co_return co_await (co_await connect(other, "a"))->acquire_writer();
  });
}

TEST_F(GatewayChangeTest, ClosedConnectionSupersedesNoWriter) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection standby = co_await connect(other, "a");
    const Connection before_first_write = co_await connect_remote_peer(gateway, 0);
    EVAC_CO_TRY(co_await standby->write(0, make_block(1)));
    const Connection after_first_write = co_await connect_remote_peer(gateway, 0);
    EVAC_CO_TRY(co_await standby->write(0, make_block(2)));
    EXPECT_FALSE(co_await before_first_write->write(0, make_block(kAbandonedValue)));
    EXPECT_FALSE(co_await after_first_write->write(0, make_block(kAbandonedValue)));
    EXPECT_EQ(co_await read_block(standby), 2);
    co_return co_await standby->write(0, make_block(3));
  });
}

TEST_F(GatewayChangeTest, ConnectionsThatPrecedeAWriterOnAnotherGatewayDoNotWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    std::vector<Connection> siblings;
    for (const int probe_count : {1, 0, 100}) {
      siblings.push_back(co_await connect_remote_peer(gateway, probe_count));
    }
    const Connection standby = co_await connect(other, "a");
    EVAC_CO_TRY(co_await standby->write(0, make_block(1)));
    for (const Connection& sibling : siblings) {
      EXPECT_FALSE(co_await sibling->write(0, make_block(kAbandonedValue)));
    }
    EXPECT_EQ(co_await read_block(standby), 1);
    co_return co_await standby->write(0, make_block(2));
  });
}

TEST_F(GatewayChangeTest, DelayedFirstWriteOfAClosedConnectionRefusesNoSuccessor) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection closed = co_await connect_remote_peer(gateway, 0);
    const Connection successor = co_await connect(other, "a");
    EXPECT_FALSE(co_await closed->write(0, make_block(kAbandonedValue)));
    EXPECT_EQ(co_await read_block(successor), 0);
    co_return co_await successor->write(0, make_block(1));
  });
}

TEST_F(GatewayChangeTest, DelayedFirstWriteAfterAThirdOpenOverwritesNothingOfTheSuccessor) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection closed = co_await connect_remote_peer(gateway, 0);
    const Connection successor = co_await connect(other, "a");
    EXPECT_EQ(co_await read_block(successor), 0);
    co_await (co_await connect(other, "b"))->close();
    const bool has_written = (co_await closed->write(0, make_block(kAbandonedValue))).has_value();
    EXPECT_EQ((co_await successor->write(0, make_block(1))).has_value(), !has_written);
    EXPECT_FALSE(has_written);
    co_return {};
  });
}

enum class ReadKind : uint8_t { block, sector, large_range, hole, trimmed_block };

/// A connection reads, and a change of its host's former connection can arrive afterwards.
class DelayedChangeTest : public GatewayChangeTest, public testing::WithParamInterface<ReadKind> {
 protected:
  static constexpr uint64_t kLargeSize = 128 * kMiB;

  DelayedChangeTest() { script_timeout = 10min; }

  /// Writes the volume's initial contents through `writer`.
  Task<Result<void>> fill_volume(const Connection& writer) const {
    return writer->write(GetParam() == ReadKind::hole ? kBlockSize : get_offset(), make_block(1));
  }

  Task<Result<void>> grow_volume(VolumeClient& gateway) {
    if (GetParam() != ReadKind::large_range) co_return {};
    EVAC_CO_TRY(
        co_await gateway.get_controllers().call(GrowVolumeRequest{extent.volume, kLargeSize}));
    co_await sleep_for(kStartTime);
    co_return {};
  }

  /// Returns whether `reader` still sees the result of fill_volume.
  Task<Result<bool>> has_initial_contents(Connection reader) const {
    if (GetParam() == ReadKind::hole) {
      co_return EVAC_CO_TRY(co_await reader->get_allocation(0, kExtentSize)).front().is_hole;
    }
    for (uint64_t offset = 0; offset + 16 * kMiB <= get_offset(); offset += 16 * kMiB) {
      EVAC_CO_TRY(co_await reader->read(offset, 16 * kMiB));
    }
    const size_t length = GetParam() == ReadKind::sector ? 512 : kBlockSize;
    const auto chunks = EVAC_CO_TRY(co_await reader->read(get_offset(), length));
    co_return chunks.at(0).get_span().front() == std::byte{1};
  }

  Task<Result<void>> change_block(const Connection& former) const {
    return GetParam() == ReadKind::trimmed_block
               ? former->write_zeroes(0, kBlockSize)
               : former->write(get_offset(), make_block(kAbandonedValue));
  }

 private:
  uint64_t get_offset() const {
    return GetParam() == ReadKind::large_range ? kLargeSize - kBlockSize : 0;
  }
};

INSTANTIATE_TEST_SUITE_P(, DelayedChangeTest,
                         testing::Values(ReadKind::block, ReadKind::sector, ReadKind::large_range,
                                         ReadKind::hole, ReadKind::trimmed_block));

TEST_P(DelayedChangeTest, FirstWriteIsRefusedOnlyIfTheChangeHasArrived) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await grow_volume(gateway));
    EVAC_CO_TRY(co_await fill_volume(co_await connect(gateway, "a")));
    for (const bool has_arrived : {false, true}) {
      Connection former = co_await connect(gateway, "a");
      const Connection reader = co_await connect(other, "a");
      EXPECT_TRUE(EVAC_CO_TRY(co_await has_initial_contents(reader)));
      if (has_arrived) EVAC_CO_TRY(co_await change_block(former));
      former.reset();
      const Result<void> result = co_await reader->write(2 * kBlockSize, make_block(2));
      EXPECT_EQ(result.has_value(), !has_arrived);
      if (!result) {
        EXPECT_THAT(result.error().message, HasSubstr("another writer since"));
      }
      EXPECT_EQ(EVAC_CO_TRY(co_await has_initial_contents(reader)), !has_arrived);
    }
    co_return {};
  });
}

TEST_P(DelayedChangeTest, ChangeOfAWriterThatTheOpenHasEndedNeverTakesEffect) {
  run_gateways([&](VolumeClient& gateway, VolumeClient&) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await grow_volume(gateway));
    const Connection former = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await fill_volume(former));
    // The former writer does not learn of its end.
    for (const Machine& controller : cluster.get_controllers()) {
      fabric.block_link("client", controller.get_host());
      fabric.block_link(controller.get_host(), "client");
    }
    bool has_read = false;
    std::optional<Result<void>> change_result;
    const auto change_after_read = [&]() -> Task<void> {
      while (!has_read) co_await sleep_for(1ms);
      change_result = co_await change_block(former);
    };
    TaskScope delayed_change;
    delayed_change.spawn(change_after_read());
    co_return co_await run_remote_gateway([&](VolumeClient& other) -> Task<Result<void>> {
      const Connection reader = co_await connect(other, "a");
      EXPECT_TRUE(EVAC_CO_TRY(co_await has_initial_contents(reader)));
      has_read = true;
      while (!change_result) co_await sleep_for(100ms);
      EXPECT_FALSE(*change_result);
      EVAC_CO_TRY(co_await reader->write(2 * kBlockSize, make_block(2)));
      EXPECT_TRUE(EVAC_CO_TRY(co_await has_initial_contents(reader)));
      co_return {};
    });
  });
}

TEST_P(DelayedChangeTest, OpenBesideAConnectedWriterLeavesItWritingAndNeverWrites) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await grow_volume(gateway));
    Connection former = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await fill_volume(former));
    const Connection reader = co_await connect(other, "a");
    EXPECT_TRUE(EVAC_CO_TRY(co_await has_initial_contents(reader)));
    EVAC_CO_TRY(co_await change_block(former));
    former.reset();
    EXPECT_THAT(co_await get_refusal(reader), HasSubstr("another writer since"));
    EXPECT_FALSE(EVAC_CO_TRY(co_await has_initial_contents(reader)));
    co_return {};
  });
}

TEST_F(GatewayChangeTest, FirstWriteDoesNotQueryAllThatWasRead) {
  static constexpr uint64_t kSize = 1024 * kMiB;
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await gateway.get_controllers().call(GrowVolumeRequest{extent.volume, kSize}));
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await (co_await connect(gateway, "a"))->write(0, make_block(1)));
    const Connection reconnected = co_await connect(other, "a");
    for (uint64_t offset = 0; offset < kSize; offset += 16 * kMiB) {
      EVAC_CO_TRY(co_await reconnected->read(offset, 16 * kMiB));
    }
    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await reconnected->write(0, make_block(2)));
    EXPECT_LT((get_now() - start_time) / 1ms, 100);
    co_return {};
  });
}

TEST_F(GatewayChangeTest, DelayedWriteOfAWriterThatStartedAfterTheOpenIsNoticed) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    for (const bool has_earlier_writer : {false, true}) {
      Connection earlier = co_await connect(other, "a");
      if (has_earlier_writer) EVAC_CO_TRY(co_await earlier->write(0, make_block(1)));
      earlier.reset();
      Connection failing = co_await connect(gateway, "a");
      const Connection reader = co_await connect(other, "a");
      EVAC_CO_TRY(co_await failing->write(0, make_block(2)));
      if (has_earlier_writer) co_await sleep_for(kReportLifetime);
      EXPECT_EQ(co_await read_block(reader), 2);
      EVAC_CO_TRY(co_await failing->write(0, make_block(kAbandonedValue)));
      failing.reset();
      EXPECT_THAT(co_await get_refusal(reader), HasSubstr("another writer since"));
    }
    co_return {};
  });
}

TEST_F(GatewayChangeTest, CleanCloseOfASiblingExcusesNoDelayedWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    Connection failing = co_await connect(gateway, "a");
    const Connection sibling = co_await connect(gateway, "a");
    const Connection reader = co_await connect(other, "a");
    EXPECT_EQ(co_await read_block(reader), 0);
    EVAC_CO_TRY(co_await failing->write(0, make_block(kAbandonedValue)));
    failing.reset();
    EVAC_CO_TRY(co_await sibling->write(kBlockSize, make_block(2)));
    co_await sibling->close();
    EXPECT_THAT(co_await get_refusal(reader), HasSubstr("another writer since"));
    co_return {};
  });
}

TEST_F(GatewayChangeTest, DelayedWriteRefusesNoConnectionThatWasOpenedAfterIt) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    Connection former = co_await connect(gateway, "a");
    std::vector<Connection> readers;
    for (uint8_t value = 1; value <= 8; ++value) {
      EVAC_CO_TRY(co_await former->write(0, make_block(value)));
      readers.push_back(co_await connect(other, "a"));
      EXPECT_EQ(co_await read_block(readers.back()), value);
    }
    former.reset();
    const Connection successor = co_await connect(other, "a");
    EVAC_CO_TRY(co_await successor->write(kBlockSize, make_block(1)));
    for (const Connection& reader : readers) {
      EXPECT_THAT(co_await get_refusal(reader), HasSubstr("another writer since"));
    }
    co_return {};
  });
}

TEST_F(GatewayChangeTest, UnchangedReadRefusesNoWriteWhileAMemberIsDown) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    Connection former = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await former->write(0, make_block(1)));
    former.reset();
    const Connection reconnected = co_await connect(other, "a");
    EVAC_CO_TRY(co_await reconnected->read(0, 2 * kBlockSize));
    get_holder().stop_process(StopKind::kill);
    co_return co_await reconnected->write(0, make_block(2));
  });
}

TEST_F(GatewayChangeTest, RepeatedSettlingOfAnUnchangedReadRefusesNoWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    Connection former = co_await connect(gateway, "a");
    for (uint64_t index = 0; index < kExtentBlocks; ++index) {
      EVAC_CO_TRY(co_await former->write(index * kBlockSize, make_block(1)));
    }
    former.reset();
    const Connection reconnected = co_await connect(other, "a");
    EVAC_CO_TRY(co_await reconnected->read(0, kExtentSize));
    // A slow settlement is hedged, and the two overtake each other.
    for (const DiskId disk : entry.current)
      cluster.inject_faults(get_slot(disk), {.latency = 400ms});
    get_holder().stop_process(StopKind::kill);
    co_return co_await reconnected->write(0, make_block(2));
  });
}

TEST_F(GatewayChangeTest, CleanCloseDuringTheOpenRefusesNoFirstWrite) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection former = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await former->write(0, make_block(1)));
    const auto close_when_challenged = [&]() -> Task<void> {
      while (get_record().sessions.challenge == Revision::none) co_await sleep_for(100us);
      co_await former->close();
    };
    TaskScope closing;
    closing.spawn(close_when_challenged());
    const Connection successor = co_await connect(other, "a");
    co_await closing.join();
    EXPECT_EQ(co_await read_block(successor), 1);
    co_return co_await successor->write(0, make_block(3));
  });
}

TEST_F(GatewayChangeTest, DelayedReportOfASilentGatewayRefusesNoSuccessor) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const std::unique_ptr<Network> network = fabric.create_network("silent");
    VolumeClient silent(*network, {.controllers = cluster.get_controller_addresses()});
    const Connection former = co_await connect(silent, "a");
    EVAC_CO_TRY(co_await former->write(0, make_block(1)));
    for (const Machine& controller : cluster.get_controllers())
      fabric.block_link("silent", controller.get_host());
    const SessionState state = get_record().sessions;
    const ReportSessionsRequest report{
        .instance = state.writer.value().instance,
        .sessions = {{extent.volume, {.host = "a"}, false, 1, state.last_writer, Generation{1}}},
        .sequence_number = UINT32_MAX};
    const auto deliver_when_challenged = [&]() -> Task<void> {
      while (get_record().sessions.challenge == Revision::none) co_await sleep_for(1ms);
      co_await sleep_for(500ms);
      EXPECT_TRUE(co_await gateway.get_controllers().call(report));
    };
    TaskScope delivery;
    delivery.spawn(deliver_when_challenged());
    const Connection successor = co_await connect(other, "a");
    co_await delivery.join();
    co_return co_await successor->write(0, make_block(2));
  });
}

TEST_F(GatewayChangeTest, ConnectionThatHasReadBesideAWriterIsRefusedAfterACleanClose) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection former = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await former->write(0, make_block(1)));
    const Connection standby = co_await connect(other, "a");
    EXPECT_EQ(co_await read_block(standby), 1);
    EVAC_CO_TRY(co_await former->write(0, make_block(2)));
    co_await former->close();
    EXPECT_THAT(co_await get_refusal(standby), HasSubstr("another writer since"));
    co_return co_await (co_await connect(other, "a"))->write(0, make_block(3));
  });
}

TEST_F(GatewayChangeTest, ChangedBlockRefusesOnlyConnectionsThatWereOpenAtItsRead) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection former = co_await connect(gateway, "a");
    EVAC_CO_TRY(co_await former->write(0, make_block(1)));
    const Connection reader = co_await connect(other, "a");
    get_holder().pause_process();
    EXPECT_EQ(co_await read_block(reader), 1);
    get_holder().resume_process();
    EVAC_CO_TRY(co_await former->write(0, make_block(2)));
    co_await former->close();
    const Connection fresh = co_await connect(other, "a");
    EVAC_CO_TRY(co_await fresh->write(kBlockSize, make_block(3)));
    EXPECT_THAT(co_await get_refusal(reader), HasSubstr("another writer since"));
    co_return {};
  });
}

TEST_F(GatewayChangeTest, FenceWaitsForAWriterThatNoReportHasListed) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection owner = co_await connect(gateway, "a");
    co_await sleep_for(50ms);
    EVAC_CO_TRY(co_await owner->write(0, make_block(1)));
    co_await fence_volume(other);
    // Only the gateway can refuse the write now.
    for (Machine& server : cluster.get_servers()) server.pause_process();
    const Result<void> result = co_await run_with_timeout(1ms, owner->write(0, make_block(2)));
    EXPECT_TRUE(!result && result.error().code == ErrorCode::fenced);
    co_return {};
  });
}

TEST_F(GatewayChangeTest, OpenWithoutControllersBesideAWriterNeverWrites) {
  run_gateways([&](VolumeClient& gateway, VolumeClient& other) -> Task<Result<void>> {
    const Connection writer = co_await connect(other, "b");
    EVAC_CO_TRY(co_await writer->write(0, make_block(1)));
    co_await connect(gateway, "a", true);
    const Connection outdated = co_await connect_without_controllers(gateway);
    EXPECT_EQ(co_await read_block(outdated), 1);
    EVAC_CO_TRY(co_await writer->write(0, make_block(2)));
    co_await writer->close();
    EXPECT_THAT(co_await get_refusal(outdated), HasSubstr("refused"));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::gateway_change_test
