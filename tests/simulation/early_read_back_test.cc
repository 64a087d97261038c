// A drain reads a large extent back while it still copies it, and verifies no less for that.

#include "simulation/scripted_extent.h"
#include "support/expected_failure.h"

namespace evac::simulation::early_read_back_test {
namespace {

constexpr uint32_t kBlockCount = 2048;
constexpr uint8_t kMarkedValue = 7;

class EarlyReadBackTest : public ScriptedExtentTest {
 protected:
  EarlyReadBackTest()
      : ScriptedExtentTest(
            {.disk_size = kGiB, .disk_model = DiskModel::hdd, .extent_blocks = kBlockCount}) {
    script_timeout = 10min;
  }

  /// Drains a member of an extent that has kMarkedValue only at `marked_index`, and returns the
  /// target. No controller runs from then on, and the sources are slow.
  Task<Result<DiskId>> start_move(VolumeClient& client, uint32_t marked_index = 0) {
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kBlockCount * kBlockSize)).id,
              0};
    entry = *map.find_entry(extent);
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize,
                                         make_block(index == marked_index ? kMarkedValue : 1)));
    }
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current[0]}}));
    while (!map.find_entry(extent)->is_moving()) co_await sleep_for(1ms);
    co_await sleep_for(100ms);
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    for (const DiskId disk : entry.current)
      cluster.inject_faults(get_slot(disk), {.latency = 200ms});
    co_return map.find_entry(extent)->get_members().back();
  }

  Task<Result<SynchronizeRequest::Response>> poll_target(VolumeClient& client, DiskId target) {
    return call_replica(client, target, Generation::none,
                        SynchronizeRequest{.priority = IoPriority::evacuation,
                                           .preferred_source = entry.current[1]});
  }

  Task<Result<void>> expect_intact_copy(VolumeClient& client, DiskId target, uint32_t index = 0) {
    while (!EVAC_CO_TRY(co_await poll_target(client, target)).is_complete) {
    }
    EXPECT_TRUE(EVAC_CO_TRY(co_await call_replica(client, target, Generation::none,
                                                  ReadBlockRequest{.index = index}))
                    .has_content);
    co_return {};
  }
};

TEST_F(EarlyReadBackTest, ReplacesADamagedCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint32_t kIndexInFirstPass = kBlockCount / 4;
    const DiskId target = EVAC_CO_TRY(co_await start_move(client, kIndexInFirstPass));
    while (find_pages(target, kMarkedValue).empty()) {
      EXPECT_EQ(EVAC_CO_TRY(co_await poll_target(client, target)).read_back_block_count, 0);
    }
    corrupt_blocks(target, kMarkedValue);
    co_return co_await expect_intact_copy(client, target, kIndexInFirstPass);
  });
}

TEST_F(EarlyReadBackTest, MissesDamageAfterThePassOfItsBlock) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    constexpr uint32_t kIndexInFirstPass = kBlockCount / 4;
    const DiskId target = EVAC_CO_TRY(co_await start_move(client, kIndexInFirstPass));
    cluster.inject_faults(get_slot(target), {.latency = 200ms});
    SynchronizeRequest::Response progress;
    while (progress.read_back_block_count == 0) {
      progress = EVAC_CO_TRY(co_await poll_target(client, target));
    }
    EXPECT_FALSE(progress.is_complete);
    corrupt_blocks(target, kMarkedValue);
    while (!EVAC_CO_TRY(co_await poll_target(client, target)).is_complete) {
    }
    const auto block = co_await call_replica(client, target, Generation::none,
                                             ReadBlockRequest{.index = kIndexInFirstPass});
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(block && block->has_content));
    co_return {};
  });
}

TEST_F(EarlyReadBackTest, ReadsABlockAgainThatAClientHasOverwritten) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const DiskId target = EVAC_CO_TRY(co_await start_move(client));
    SynchronizeRequest::Response progress;
    while (progress.read_back_block_count == 0) {
      progress = EVAC_CO_TRY(co_await poll_target(client, target));
    }
    EXPECT_LT(progress.copied_block_count, kBlockCount);
    constexpr uint8_t kNewValue = 9;
    for (const DiskId disk : map.find_entry(extent)->get_members()) {
      EVAC_CO_TRY(co_await write_block(client, disk, Generation{1000}, kNewValue));
    }
    corrupt_blocks(target, kNewValue);
    co_return co_await expect_intact_copy(client, target);
  });
}

}  // namespace
}  // namespace evac::simulation::early_read_back_test
