// A read restores the verification of a replica while its synchronization waits for a member.

#include "simulation/scripted_extent.h"

namespace evac::simulation::concurrent_verification_test {
namespace {

class ConcurrentVerificationTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 1024;
  /// What clients can store on a disk of 64 MiB.
  static constexpr uint32_t kFittingBlockCount = 896;
  /// Exceeds the repair reserve of that disk.
  static constexpr uint32_t kMissedBlockCount = 128;

  ConcurrentVerificationTest()
      : ScriptedExtentTest({.server_count = 3,
                            .disk_size = 256 * kMiB,
                            .extent_blocks = kBlockCount,
                            .keeps_runtime_files = true}) {
    cluster.get_slots()[0].image->size_bytes = 64 * kMiB;
    script_timeout = 5min;
  }

  Task<Result<void>> write_members(VolumeClient& client, std::vector<DiskId> disks,
                                   uint32_t first_index, uint32_t count) {
    const Generation generation = map.find_volume(extent.volume)->generation;
    const Buffer data = make_block(1);
    for (uint32_t index = first_index; index < first_index + count; ++index) {
      const WriteBlockRequest request{.block = {index, Version::make_exclusive(generation, 1000),
                                                compute_crc32c(data.get_span()), data}};
      for (const DiskId disk : disks) {
        EVAC_CO_TRY(co_await call_replica(client, disk, generation, request));
      }
    }
    co_return {};
  }
};

TEST_F(ConcurrentVerificationTest, FullReplicaStaysVerifiedAndKeepsRunning) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize)).id};
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t index = 0; index < kFittingBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(1)));
    }
    const auto get_disk = [&](const char* server) { return map.list_server_disks(server)[0]->id; };
    const DiskId full_disk = get_disk("server-0");
    const std::vector<DiskId> others{get_disk("server-1"), get_disk("server-2")};
    EVAC_CO_TRY(co_await write_members(client, others, kFittingBlockCount, kMissedBlockCount));

    get_server(others[0]).pause_process();
    // Each collection of tables waits 100 ms for the paused member, so some read falls into each.
    for (Duration read_delay{}; read_delay < 500ms; read_delay += 25ms) {
      get_server(full_disk).stop_process(StopKind::kill);
      co_await sleep_for(kStartTime);
      get_server(full_disk).start_process();
      co_await sleep_for(read_delay);
      while (!co_await read_replica(client, full_disk)) co_await sleep_for(3ms);
      co_await sleep_for(kStartTime);
      EXPECT_TRUE(EVAC_CO_TRY(co_await read_replica(client, full_disk)).status.is_verified);
    }
    get_server(others[0]).resume_process();
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, kFittingBlockCount - 1)), 1);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::concurrent_verification_test
