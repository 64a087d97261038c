// Copies that can be the last intact ones, and corrupt copies of unacknowledged writes.

#include <gmock/gmock.h>

#include "simulation/scripted_extent.h"

namespace evac::simulation::last_copy_test {
namespace {

constexpr Generation kWriter{5};
constexpr uint8_t kSavedValue = 1;
constexpr uint8_t kUnsavedValue = 2;

class LastCopyTest : public ScriptedExtentTest {
 protected:
  LastCopyTest() { script_timeout = 5min; }

  Task<Result<void>> create_saved_block(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    co_return co_await write_replicas(client, entry.current, kWriter, kSavedValue);
  }

  /// Stores a write only on the first member, and damages it.
  Task<Result<void>> create_corrupt_unsaved_write(VolumeClient& client) {
    EVAC_CO_TRY(co_await client.get_controllers().call(
        UpdateSettingsRequest{.is_evacuation_paused = true}));
    acknowledgement =
        EVAC_CO_TRY(co_await write_block(client, entry.current[0], kWriter, kUnsavedValue, 2))
            .status;
    corrupt_blocks(entry.current[0], kUnsavedValue);
    co_return {};
  }

  ReplicaStatus acknowledgement;
};

TEST_F(LastCopyTest, KeepsDrainingMembersWhileTheyReturnWrongBytes) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await controllers.call(UpdateSettingsRequest{.grace_period = 1s}));
    EVAC_CO_TRY(co_await create_saved_block(client));
    std::map<DiskId, uint64_t> offsets;
    for (const DiskId disk : entry.current) {
      offsets[disk] = *find_pages(disk, kSavedValue).begin() * kPageSize;
    }
    for (const auto& [disk, offset] : offsets) get_image(disk).corrupt_byte(offset);
    EVAC_CO_TRY(co_await controllers.call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    co_await sleep_for(90s);
    EXPECT_THAT(map.get_leader()->blocked.reason, testing::HasSubstr("evac disk accept-loss"));

    for (const auto& [disk, offset] : offsets) get_image(disk).corrupt_byte(offset);
    for (const DiskId disk : entry.current) co_await wait_until_replaced(disk);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSavedValue);
    co_return {};
  });
}

TEST_F(LastCopyTest, RevertsCorruptUnsavedWriteAndInvalidatesItsAcknowledgement) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    EVAC_CO_TRY(co_await create_corrupt_unsaved_write(client));
    EXPECT_FALSE(EVAC_CO_TRY(co_await read_replica(client, entry.current[0])).has_content);
    co_await sleep_for(kStartTime);
    EXPECT_GT(
        EVAC_CO_TRY(co_await read_replica(client, entry.current[1])).status.peer_start_revision,
        acknowledgement.map_revision);

    co_await restart_server(client, entry.current[0]);
    const auto response = EVAC_CO_TRY(co_await read_replica(client, entry.current[0]));
    EXPECT_TRUE(response.has_content && response.status.is_verified);
    EXPECT_EQ(response.block.version.minor, 1);
    co_return {};
  });
}

TEST_F(LastCopyTest, RevertsCorruptFirstWriteToHole) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    EVAC_CO_TRY(co_await create_corrupt_unsaved_write(client));
    EXPECT_FALSE(EVAC_CO_TRY(co_await read_replica(client, entry.current[0])).has_content);
    co_await sleep_for(kStartTime);
    co_await restart_server(client, entry.current[0]);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_replica(client, entry.current[0])).block.version,
              Version{});
    co_return {};
  });
}

/// The restarted member cannot tell whether the corrupt version was acknowledged.
TEST_F(LastCopyTest, ReplacesIntactBlockWithLostBlockOnlyForOperator) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    const DiskId intact = entry.current[2];
    get_server(intact).stop_process(StopKind::kill);
    cluster.inject_faults(get_slot(entry.current[1]), {.fail = true});
    EVAC_CO_TRY(co_await create_corrupt_unsaved_write(client));
    co_await sleep_for(kStartTime);
    get_server(intact).start_process();
    co_await sleep_for(4 * kStartTime);
    co_await wait_until_serving(client, intact);
    const auto table = EVAC_CO_TRY(
        co_await call_replica(client, intact, Generation::none, GetTableRequest{.block_count = 1}));
    EXPECT_EQ(table.blocks.at(0).state, BlockState::data);
    EXPECT_FALSE(table.status.is_verified);

    EVAC_CO_TRY(co_await call_replica(client, intact, Generation::none, AcceptBlockLossRequest{}));
    co_await wait_until_replaced(entry.current[1]);
    const Result<uint8_t> value = co_await read_value(client);
    EXPECT_TRUE(!value && value.error().code == ErrorCode::corrupt);
    co_return {};
  });
}

TEST_F(LastCopyTest, RepairsFromRestartedMembersAfterLossOfWholeWriteSet) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_saved_block(client));
    DiskList targets;
    for (const auto& [disk, record] : map.get_disks()) {
      if (!entry.has_member(disk)) targets.push_back(disk);
    }
    const ReplicaSet write_set{entry.current[2], targets[0], targets[1]};
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::power_loss);
    EVAC_CO_TRY(co_await commit_entry(entry.start_transition(write_set)));
    for (const DiskId disk : write_set) cluster.inject_faults(get_slot(disk), {.fail = true});
    for (Machine& server : cluster.get_servers()) server.start_process();
    for (const DiskId disk : write_set) co_await wait_until_replaced(disk);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), kSavedValue);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::last_copy_test
