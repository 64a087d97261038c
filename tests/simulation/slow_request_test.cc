#include "protocol/range_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::slow_request_test {
namespace {

class SlowRequestTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 16;
  static constexpr size_t kRunSize = kBlockCount * kBlockSize;

  SlowRequestTest()
      : ScriptedExtentTest({.server_count = 4,
                            .rack_count = 4,
                            .disk_model = DiskModel::hdd,
                            .extent_blocks = 512}) {}

  Task<Result<std::shared_ptr<Volume>>> open_filled_volume(VolumeClient& client) {
    extent = {
        EVAC_CO_TRY(co_await create_volume(client, "volume", (kBlockCount + 1) * kRunSize)).id, 0};
    entry = *map.find_entry(extent);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    // The other runs separate the blocks of the first, so that each needs a device request.
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      EVAC_CO_TRY(
          co_await volume->write((index + 1) * kRunSize, Buffer::allocate_zeroed(kRunSize)));
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(1)));
    }
    co_return volume;
  }

  /// The read takes each disk longer than the timeout of a read attempt.
  Task<Result<void>> read_from_slow_disks(Volume& volume) {
    for (DiskSlot& slot : cluster.get_slots()) cluster.inject_faults(slot, {.latency = 500ms});
    EVAC_CO_TRY(co_await volume.read(0, kRunSize));
    co_return {};
  }

  void stop_controllers() {
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
  }
};

TEST_F(SlowRequestTest, ReadThatTimesOutInAPauseReportsNoCorruption) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    for (const DiskId outdated_disk : entry.current) {
      for (const DiskId disk : entry.current) {
        if (disk == outdated_disk) continue;
        EVAC_CO_TRY(co_await write_block(client, disk, Generation{1}, 1,
                                         std::to_underlying(outdated_disk)));
      }
      bool is_reading = false;
      std::optional<Result<std::vector<Buffer>>> result;
      Machine host(simulator, fabric, "paused", [&](Network& network) -> Task<void> {
        VolumeClient gateway(network, {cluster.get_controller_addresses(), 300ms});
        const auto volume =
            (co_await gateway.open_volume("volume", {.is_read_only = true})).value();
        EXPECT_TRUE(co_await volume->get_allocation(0, kBlockSize));
        for (const DiskId disk : entry.current)
          fabric.block_link(get_server(disk).get_host(), "paused");
        is_reading = true;
        result = co_await volume->read(0, kBlockSize);
      });
      while (!is_reading) co_await sleep_for(1ms);
      co_await sleep_for(100ms);
      host.pause_process();
      for (const DiskId disk : entry.current)
        fabric.unblock_link(get_server(disk).get_host(), "paused");
      co_await sleep_for(2s);
      host.resume_process();
      while (!result) co_await sleep_for(1ms);
      EXPECT_TRUE(*result || result->error().code == ErrorCode::timeout) << result->error().message;
    }
    co_return {};
  });
}

TEST_F(SlowRequestTest, ReadsWaitForDisksThatAreServingThem) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_filled_volume(client));
    co_return co_await read_from_slow_disks(*volume);
  });
}

TEST_F(SlowRequestTest, ReadsCompleteOnTwoSlowMembers) {
  run_client([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    VolumeClient client(*client_network, {cluster.get_controller_addresses(), 90s});
    const auto volume = EVAC_CO_TRY(co_await open_filled_volume(client));
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_return co_await read_from_slow_disks(*volume);
  });
}

TEST_F(SlowRequestTest, QueuedReadEndsWithTimeoutAfterIoTimeout) {
  run_client([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    VolumeClient client(*client_network, {cluster.get_controller_addresses(), 1500ms});
    const auto volume = EVAC_CO_TRY(co_await open_filled_volume(client));
    const TimePoint start_time = get_now();
    const Result<void> result = co_await read_from_slow_disks(*volume);
    EXPECT_TRUE(!result && result.error().code == ErrorCode::timeout);
    EXPECT_LE((get_now() - start_time) / 1ms, 2500);
    co_return {};
  });
}

TEST_F(SlowRequestTest, WriteBehindTimedOutWriteEndsAfterItsOwnIoTimeout) {
  run_client([&](VolumeClient& /*client*/) -> Task<Result<void>> {
    VolumeClient client(*client_network, {cluster.get_controller_addresses(), 6s});
    const auto volume = EVAC_CO_TRY(co_await open_filled_volume(client));
    for (Machine& server : cluster.get_servers()) server.pause_process();
    co_return co_await run_concurrently(3, 3, [&](size_t index) -> Task<Result<void>> {
      co_await sleep_for(static_cast<int64_t>(index) * 2s);
      const TimePoint start_time = get_now();
      const Result<void> result = co_await volume->write(0, make_block(2));
      EXPECT_TRUE(!result && result.error().code == ErrorCode::timeout);
      EXPECT_NEAR(to_seconds(get_now() - start_time), 6.5, 0.5);
      co_return {};
    });
  });
}

TEST_F(SlowRequestTest, CallCompletesAlthoughItsFrameExceedsTheSilenceLimit) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    WriteRangeRequest request;
    for (uint32_t index = 0; index < kBlockCount; ++index) {
      Block& block = request.blocks.emplace_back(index, Version{1, 1});
      block.data = make_block(1);
      set_checksums(block);
    }
    // A segment arrives in every second keepalive interval.
    fabric.limit_bandwidth("client", kBlockSize / to_seconds(2 * kKeepaliveInterval));
    EVAC_CO_TRY(co_await call_replica(client, entry.current[0], Generation{1}, request));
    co_return {};
  });
}

TEST_F(SlowRequestTest, FindsNewerEntryWithoutControllersAfterFormerMemberRestarts) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await open_filled_volume(client));
    const DiskId former = entry.current[0];
    EVAC_CO_TRY(
        co_await client.get_controllers().call(ChangeDisksRequest{DiskAction::drain, {former}}));
    co_await wait_until_replaced(former);
    co_await sleep_for(kStartTime);
    co_await restart_server(client, former);
    stop_controllers();
    // The former member, whose refusal has no entry, thus answers first.
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      fabric.limit_bandwidth(get_server(disk).get_host(), 1e6);
    }
    co_return co_await volume->write(0, make_block(2));
  });
}

}  // namespace
}  // namespace evac::simulation::slow_request_test
