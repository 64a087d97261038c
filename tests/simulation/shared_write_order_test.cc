// No generation fences an unacknowledged write to a shared volume, so later writes and zeroings
// need a higher version.

#include <gmock/gmock.h>

#include "protocol/range_messages.h"
#include "protocol/shared_write_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::shared_write_order_test {
namespace {

class SharedWriteOrderTest : public ScriptedExtentTest {
 protected:
  using VolumeScript = std::function<Task<Result<void>>(VolumeClient&, Volume&)>;
  static constexpr uint64_t kVolumeSize = 2 * kGiB;
  static constexpr uint32_t kSharedExtentBlocks = 512;

  SharedWriteOrderTest()
      : ScriptedExtentTest(
            {.server_count = 4, .rack_count = 4, .extent_blocks = kSharedExtentBlocks}) {}

  /// Runs `script` on a new shared volume, and returns the last byte of block 1 afterwards.
  uint8_t run_and_read(const VolumeScript& script) {
    uint8_t value = UINT8_MAX;
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      const CreateVolumeRequest request{
          .name = "volume", .size_bytes = kVolumeSize, .is_shared = true, .stripe_width = 1};
      extent = {EVAC_CO_TRY(co_await client.get_controllers().call(request)).id, 0};
      entry = *map.find_entry(extent);
      const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
      co_await sleep_for(kStartTime);
      EVAC_CO_TRY(co_await script(client, *volume));
      co_await sleep_for(kStartTime);
      // The read's quorum then includes the first member.
      get_server(entry.current[1]).stop_process(StopKind::kill);
      value = EVAC_CO_TRY(co_await read_value(client, 1));
      co_return {};
    });
    return value;
  }

  Generation get_generation() const { return map.find_volume(extent.volume)->generation; }

  Task<Result<Version>> request_counteroffer(VolumeClient& client, DiskId disk) {
    const ReserveVersionRequest request{.version = Version::make_reserved(Revision::none, 1)};
    co_return EVAC_CO_TRY(co_await call_replica(client, disk, get_generation(), request)).version;
  }

  /// Reserves a version on the first two members, as a writer that is far ahead of the others.
  Task<Result<Version>> reserve_high_version(VolumeClient& client) {
    const Version counteroffer =
        EVAC_CO_TRY(co_await request_counteroffer(client, entry.current[0]));
    const ReserveVersionRequest request{.version = counteroffer.advance_counter(1'000'000),
                                        .is_confirmation = true};
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      const auto response =
          EVAC_CO_TRY(co_await call_replica(client, disk, get_generation(), request));
      EXPECT_EQ(response.version, request.version);
    }
    co_return request.version;
  }

  static Block make_failed_block(Version version) {
    Block block{.index = 1, .version = version, .data = make_block(7)};
    set_checksums(block);
    return block;
  }

  /// Fills block 1 of the first member with 7.
  Task<Result<void>> write_first_member(VolumeClient& client, Version version) {
    const SharedWriteRequest request{{}, 1, 1, version, {make_failed_block(version)}};
    const auto response =
        EVAC_CO_TRY(co_await call_replica(client, entry.current[0], get_generation(), request));
    EXPECT_FALSE(response.status.is_stale);
    EXPECT_EQ(response.result, SharedWriteResult::stored);
    co_return {};
  }

  /// Runs `operation` while the first member's responses are delayed by up to `delay`.
  Task<Result<void>> delay_first_member(Duration delay, Task<Result<void>> operation) {
    const std::string host = get_server(entry.current[0]).get_host();
    fabric.block_link(host, "client");
    const auto unblock_link = [&]() -> Task<void> {
      co_await sleep_for(delay);
      fabric.unblock_link(host, "client");
    };
    TaskScope tasks;
    tasks.spawn(unblock_link());
    const Result<void> result = co_await std::move(operation);
    co_await tasks.join();
    co_return result;
  }

  uint8_t write_after_failed_write(Duration delay) {
    return run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
      const Version version = EVAC_CO_TRY(co_await reserve_high_version(client));
      EVAC_CO_TRY(co_await write_first_member(client, version));
      co_return co_await delay_first_member(delay, volume.write(kBlockSize, make_block(8)));
    });
  }

  uint8_t zero_beside_late_member(uint64_t block_count) {
    return run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
      const Version version = EVAC_CO_TRY(co_await reserve_high_version(client));
      EVAC_CO_TRY(co_await write_first_member(client, version));
      co_return co_await delay_first_member(400ms,
                                            volume.write_zeroes(0, block_count * kBlockSize));
    });
  }

  uint8_t zero_before_delayed_write(uint64_t block_count) {
    return run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
      const Version version = EVAC_CO_TRY(co_await reserve_high_version(client));
      EVAC_CO_TRY(co_await volume.write_zeroes(0, block_count * kBlockSize));
      co_return co_await write_first_member(client, version);
    });
  }
};

TEST_F(SharedWriteOrderTest, WriteSupersedesFailedWrite) {
  EXPECT_EQ(write_after_failed_write(100ms), 8);
}

TEST_F(SharedWriteOrderTest, WriteSupersedesFailedWriteOnAnAbsentMember) {
  EXPECT_EQ(write_after_failed_write(400ms), 8);
}

TEST_F(SharedWriteOrderTest, SmallZeroingSupersedesFailedWriteOnALateMember) {
  EXPECT_EQ(zero_beside_late_member(kMaximumRangeBlocks), 0);
}

TEST_F(SharedWriteOrderTest, LargeZeroingSupersedesFailedWriteOnALateMember) {
  EXPECT_EQ(zero_beside_late_member(64), 0);
}

TEST_F(SharedWriteOrderTest, SmallZeroingSupersedesDelayedWrite) {
  EXPECT_EQ(zero_before_delayed_write(kMaximumRangeBlocks), 0);
}

TEST_F(SharedWriteOrderTest, LargeZeroingSupersedesDelayedWrite) {
  EXPECT_EQ(zero_before_delayed_write(kMaximumRangeBlocks + 1), 0);
}

TEST_F(SharedWriteOrderTest, WriteSupersedesDelayedWriteAfterRestartsOfItsQuorum) {
  const auto script = [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    const Version version = EVAC_CO_TRY(co_await reserve_high_version(client));
    co_await restart_server(client, entry.current[0]);
    co_await restart_server(client, entry.current[1]);
    EVAC_CO_TRY(co_await volume.write(kBlockSize, make_block(8)));
    co_return co_await write_first_member(client, version);
  };
  EXPECT_EQ(run_and_read(script), 8);
}

TEST_F(SharedWriteOrderTest, NewEpochRaisesTheReservationOfAMemberOutsideTheQuorum) {
  run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume.write(0, make_block(1)));
    const Version version = EVAC_CO_TRY(co_await reserve_high_version(client));
    EVAC_CO_TRY(co_await open_transition(client));
    EXPECT_GT(EVAC_CO_TRY(co_await request_counteroffer(client, entry.current[2])), version);
    co_return {};
  });
}

TEST_F(SharedWriteOrderTest, CounterofferOfOneMemberIsReservedOnTheOthers) {
  run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    const Version version = EVAC_CO_TRY(co_await reserve_high_version(client));
    EVAC_CO_TRY(co_await volume.write(0, make_block(1)));
    EXPECT_GT(EVAC_CO_TRY(co_await request_counteroffer(client, entry.current[2])), version);
    co_return {};
  });
}

TEST_F(SharedWriteOrderTest, MembersNeverRespondWithTheSameVersionToOutdatedProposals) {
  run_and_read([&](VolumeClient& client, Volume&) -> Task<Result<void>> {
    std::set<Version> versions;
    for (size_t index = 0; index < 2 * kReplicaCount; ++index) {
      const DiskId disk = entry.current[index % kReplicaCount];
      versions.insert(EVAC_CO_TRY(co_await request_counteroffer(client, disk)));
    }
    EXPECT_EQ(versions.size(), 2 * kReplicaCount);
    co_return {};
  });
}

TEST_F(SharedWriteOrderTest, WriteSupersedesTimestampOfAFastClockOnAnAbsentMember) {
  const auto script = [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    const WriteBlockRequest request{.block = make_failed_block({INT64_MAX, UINT64_MAX})};
    EVAC_CO_TRY(co_await call_replica(client, entry.current[0], Generation::none, request));
    co_return co_await delay_first_member(400ms, volume.write(kBlockSize, make_block(8)));
  };
  EXPECT_EQ(run_and_read(script), 8);
}

TEST_F(SharedWriteOrderTest, WriteSupersedesStoredVersionWhoseRevisionTheMapHasLost) {
  const auto script = [&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await write_first_member(client, Version::make_reserved(Revision{1 << 30}, 1)));
    co_return co_await volume.write(kBlockSize, make_block(8));
  };
  EXPECT_EQ(run_and_read(script), 8);
}

TEST_F(SharedWriteOrderTest, ReplicaRefusesMalformedWrites) {
  const auto script = [&](VolumeClient& client, Volume&) -> Task<Result<void>> {
    const Version version = EVAC_CO_TRY(co_await reserve_high_version(client));
    const Block block = make_failed_block(version);
    const std::vector<SharedWriteRequest> requests = {
        {{}, 1, 0, version},
        {{}, 1, kSharedExtentBlocks, version},
        {{}, kSharedExtentBlocks, 1, version},
        {{}, 1, 1, Version::make_exclusive(Generation{1}, 1)},
        {{}, 0, 1, version, {block}},
        {{}, 1, 2, version, {block}},
        {{}, 1, 1, version.get_successor(), {block}}};
    for (const SharedWriteRequest& request : requests) {
      const auto response =
          co_await call_replica(client, entry.current[0], get_generation(), request);
      EXPECT_TRUE(!response && response.error().code == ErrorCode::invalid_argument);
    }
    co_return {};
  };
  EXPECT_EQ(run_and_read(script), 0);
}

class SharedFloorTest : public SharedWriteOrderTest {
 protected:
  static constexpr Duration kOutageDuration = 75s;

  SharedFloorTest() { script_timeout = 10min; }

  bool has_write_fence() const { return map.find_entry(extent)->fence.version != Version{}; }

  /// Stores more than one trim record for four slots, but leaves the index mostly empty.
  static Task<Result<void>> create_trim_pressure(Volume& volume) {
    for (uint64_t index = 2; index < 2 + ClusterLayout().disk_size / kBlockSize / 4; ++index) {
      EVAC_CO_TRY(co_await volume.write_zeroes(index * kBlockSize, kBlockSize));
    }
    co_return {};
  }

  /// Writes 3 to block 1, or trims it, and runs `interruption` once the write has its version. With
  /// `loses_requests`, the writer cannot tell that its first requests have reached no replica.
  Task<Result<void>> interrupt_write(bool is_trim, bool loses_requests,
                                     std::function<Task<Result<void>>()> interruption) {
    const std::unique_ptr<Network> network = fabric.create_network("writer");
    VolumeClient client(*network,
                        {.controllers = cluster.get_controller_addresses(), .io_timeout = 5min});
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    const auto run_outage = [&]() -> Task<void> {
      EXPECT_TRUE(co_await interruption());
      if (!loses_requests) co_return;
      fabric.reset_connections("writer", 1);
      for (const std::string& host : list_hosts()) fabric.unblock_link("writer", host);
    };
    TaskScope outage;
    bool has_started = false;
    const auto start_outage = [&]() -> Task<void> {
      if (std::exchange(has_started, true)) co_return;
      if (!loses_requests) co_return co_await run_outage();
      for (const std::string& host : list_hosts()) fabric.block_link("writer", host);
      outage.spawn(run_outage());
    };
    const auto probe_peer = [&]() -> Task<bool> { co_return !has_started || stays_open; };
    WriteGate gate{.hold_abandoned_write = start_outage};
    if (has_probe) gate.probe_peer = probe_peer;
    volume->set_write_gate(std::move(gate));
    if (is_trim) co_return co_await volume->write_zeroes(0, 2 * kBlockSize);
    co_return co_await volume->write(kBlockSize, make_block(3));
  }

  /// Like interrupt_write, while a floor overtakes the write.
  Task<Result<void>> overtake_write(Volume& volume, bool is_trim, bool loses_requests) {
    co_return co_await interrupt_write(is_trim, loses_requests, [&]() -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_trim_pressure(volume));
      co_await sleep_for(kOutageDuration);
      EXPECT_TRUE(has_write_fence());
      co_return {};
    });
  }

  std::vector<std::string> list_hosts() {
    std::vector<std::string> hosts;
    for (const Machine& machine : cluster.get_servers()) hosts.push_back(machine.get_host());
    for (const Machine& machine : cluster.get_controllers()) hosts.push_back(machine.get_host());
    return hosts;
  }

  /// False if the connection of `interrupt_write` closes after its first proof.
  bool stays_open = true;
  bool has_probe = true;
};

TEST_F(SharedFloorTest, NoFloorOvertakesAWriteWithoutTrimPressure) {
  const auto script = [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    co_return co_await interrupt_write(false, true, [&]() -> Task<Result<void>> {
      for (uint64_t index = 2; index < kSharedExtentBlocks / 8; ++index) {
        EVAC_CO_TRY(co_await volume.write_zeroes(index * kBlockSize, kBlockSize));
      }
      co_await sleep_for(kOutageDuration);
      EXPECT_FALSE(has_write_fence());
      co_return {};
    });
  };
  EXPECT_EQ(run_and_read(script), 3);
}

TEST_F(SharedFloorTest, FenceStaysBehindRecentWritesWhateverTheClocksShow) {
  run_and_read([&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_trim_pressure(volume));
    for (Machine& machine : cluster.get_controllers()) machine.shift_wall_clock(1h);
    for (Machine& machine : cluster.get_servers()) machine.shift_wall_clock(1h);
    co_await sleep_for(25s);
    EXPECT_FALSE(has_write_fence());
    for (const TimePoint deadline = get_now() + 20s; get_now() < deadline; co_await sleep_for(1s)) {
      EVAC_CO_TRY(co_await volume.write_zeroes(0, kBlockSize));
    }
    EXPECT_TRUE(has_write_fence());
    co_return {};
  });
}

TEST_F(SharedFloorTest, RepeatsOvertakenWriteThatEveryReplicaHasRefused) {
  EXPECT_EQ(run_and_read([&](VolumeClient&, Volume& volume) {
              return overtake_write(volume, false, false);
            }),
            3);
}

TEST_F(SharedFloorTest, RepeatsOvertakenWriteOfGateWithoutProbe) {
  has_probe = false;
  EXPECT_EQ(run_and_read([&](VolumeClient&, Volume& volume) {
              return overtake_write(volume, false, false);
            }),
            3);
}

TEST_F(SharedFloorTest, DropsOvertakenWriteWhoseConnectionHasClosed) {
  stays_open = false;
  const auto script = [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    EXPECT_FALSE(co_await overtake_write(volume, false, false));
    co_return {};
  };
  EXPECT_EQ(run_and_read(script), 0);
}

class OvertakenWriteTest : public SharedFloorTest, public testing::WithParamInterface<bool> {};

TEST_P(OvertakenWriteTest, IsRepeatedIfItsBlockHasALowerVersion) {
  const bool is_trim = GetParam();
  const auto script = [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await volume.write(kBlockSize, make_block(1)));
    co_return co_await overtake_write(volume, is_trim, true);
  };
  EXPECT_EQ(run_and_read(script), is_trim ? 0 : 3);
}

INSTANTIATE_TEST_SUITE_P(Trim, OvertakenWriteTest, testing::Bool());

TEST_F(SharedFloorTest, DoesNotRepeatOvertakenWriteThatWasReadAndTrimmed) {
  const auto script = [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    const Result<void> result = co_await interrupt_write(false, true, [&]() -> Task<Result<void>> {
      // Only the responses are lost.
      for (const std::string& host : list_hosts()) {
        fabric.block_link(host, "writer");
        fabric.unblock_link("writer", host);
      }
      co_await sleep_for(100ms);
      for (const std::string& host : list_hosts()) fabric.block_link("writer", host);
      const auto blocks = EVAC_CO_TRY(co_await volume.read(kBlockSize, kBlockSize));
      EXPECT_EQ(blocks.at(0).get_span().back(), std::byte{3});
      EVAC_CO_TRY(co_await volume.write_zeroes(kBlockSize, kBlockSize));
      EVAC_CO_TRY(co_await create_trim_pressure(volume));
      co_await sleep_for(kOutageDuration);
      for (const std::string& host : list_hosts()) fabric.unblock_link(host, "writer");
      co_return {};
    });
    EXPECT_TRUE(!result && result.error().code == ErrorCode::unavailable);
    co_return {};
  };
  EXPECT_EQ(run_and_read(script), 0);
}

TEST_F(SharedFloorTest, OvertakenWriteToAHoleSucceeds) {
  EXPECT_EQ(run_and_read(
                [&](VolumeClient&, Volume& volume) { return overtake_write(volume, false, true); }),
            3);
}

TEST_F(SharedWriteOrderTest, BlockStatusFollowsTheBoundsOfTrimRanges) {
  run_and_read([&](VolumeClient& client, Volume& volume) -> Task<Result<void>> {
    for (const uint64_t index : {2, 40}) {
      EVAC_CO_TRY(co_await volume.write(index * kBlockSize, make_block(1)));
    }
    EVAC_CO_TRY(co_await volume.write_zeroes(3 * kBlockSize, 37 * kBlockSize));
    EVAC_CO_TRY(co_await volume.write(10 * kBlockSize, make_block(1)));
    // A trim that only one member holds is not saved.
    const SharedWriteRequest trim{
        .first_index = 20,
        .block_count = 30,
        .version = Version::make_reserved(database.get_revision(), 1'000'000)};
    EVAC_CO_TRY(co_await call_replica(client, entry.current[0], get_generation(), trim));
    std::vector<int> block_counts;
    for (const AllocationRange& range :
         EVAC_CO_TRY(co_await volume.get_allocation(2 * kBlockSize, 60 * kBlockSize))) {
      block_counts.push_back(static_cast<int>(range.length / kBlockSize) *
                             (range.is_hole ? -1 : 1));
    }
    EXPECT_THAT(block_counts, testing::ElementsAre(1, -7, 1, -9, 30, -12));
    const auto table = EVAC_CO_TRY(co_await call_replica(
        client, entry.current[1], Generation::none,
        GetTableRequest{.first_index = 3, .block_count = 37, .accepts_ranges = true}));
    EXPECT_EQ(table.blocks.size() + table.zero_ranges.size(), 3);
    co_return {};
  });
}

TEST_F(SharedWriteOrderTest, TrimsOfHolesWaitWhileNoFloorCanBeRaised) {
  const auto script = [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    const auto change_peer_links = [&](auto change_link) {
      for (const Machine& source : cluster.get_servers()) {
        for (const Machine& target : cluster.get_servers()) {
          if (&source != &target) (fabric.*change_link)(source.get_host(), target.get_host());
        }
      }
    };
    change_peer_links(&NetworkFabric::block_link);
    constexpr uint64_t kRequestSize = 2 * kBlockSize;
    std::optional<Result<void>> result;
    TaskScope trims;
    trims.spawn(internal::store_result(run_concurrently(kVolumeSize / kRequestSize, 32,
                                                        [&](size_t index) {
                                                          return volume.write_zeroes(
                                                              index * kRequestSize, kRequestSize);
                                                        }),
                                       result));
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(result);
    change_peer_links(&NetworkFabric::unblock_link);
    co_await trims.join();
    co_return *result;
  };
  EXPECT_EQ(run_and_read(script), 0);
}

/// The parameters are the size of each request, and whether a server is dead.
class SharedTrimTest : public SharedWriteOrderTest,
                       public testing::WithParamInterface<std::tuple<uint64_t, bool>> {};

TEST_P(SharedTrimTest, HolesDoNotFillTheIndex) {
  const auto script = [&](VolumeClient&, Volume& volume) -> Task<Result<void>> {
    const auto [request_size, is_server_dead] = GetParam();
    if (is_server_dead) get_server(entry.current[1]).stop_process(StopKind::kill);
    co_await sleep_for(kStartTime);
    co_return co_await run_concurrently(kVolumeSize / request_size, 32, [&](size_t index) {
      return volume.write_zeroes(index * request_size, request_size);
    });
  };
  EXPECT_EQ(run_and_read(script), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Requests, SharedTrimTest,
    testing::Combine(testing::Values(2 * kBlockSize, kMiB, 64 * kMiB, 2 * kGiB), testing::Bool()));

}  // namespace
}  // namespace evac::simulation::shared_write_order_test
