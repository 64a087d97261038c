// The sources of a move fail while it waits for an unreadable block, and return after the cutover.

#include "simulation/scripted_extent.h"
#include "support/journal_damage.h"

namespace evac::simulation::blocked_move_test {
namespace {

constexpr uint8_t kCorruptValue = 1;
constexpr uint8_t kIntactValue = 2;

class BlockedMoveTest : public ScriptedExtentTest {
 protected:
  BlockedMoveTest() { script_timeout = 5min; }

  static uint8_t get_value(uint32_t index) { return index == 0 ? kCorruptValue : kIntactValue; }

  /// Block 0 is corrupt on `corrupt_count` members, until return_disk restores it.
  Task<Result<void>> create_damaged_extent(VolumeClient& client, size_t corrupt_count) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint32_t index = 0; index < kExtentBlocks; ++index) {
      EVAC_CO_TRY(co_await volume->write(index * kBlockSize, make_block(get_value(index))));
    }
    // The blocks then belong to a fenced generation.
    co_await volume->close();
    for (const DiskId disk : std::span(entry.current).first(corrupt_count)) {
      corrupt_pages[disk] = find_pages(disk, kCorruptValue);
      corrupt_blocks(disk, kCorruptValue);
    }
    co_return {};
  }

  /// Drains all members, on which block 0 is corrupt.
  Task<Result<void>> create_blocked_move(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_damaged_extent(client, kReplicaCount));
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    co_await sleep_for(kStartTime);
    EXPECT_EQ(map.find_entry(extent)->current, entry.current);
    EXPECT_EQ(map.get_leader()->blocked.extent_count, 1);
    // The retries keep their write set.
    EXPECT_TRUE(map.find_entry(extent)->retained.empty());
    co_return {};
  }

  /// The first member survives with a corrupt block 0, which the repair stores as a lost block.
  Task<Result<void>> repair_with_lost_block(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_damaged_extent(client, 1));
    co_await fail_disks({entry.current[1], entry.current[2]});
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[1]));
    co_return co_await expect_blocks(client, 1);
  }

  Task<void> fail_disks(DiskList disks) {
    for (const DiskId disk : disks) cluster.inject_faults(get_slot(disk), {.fail = true});
    co_await sleep_for(4 * kStartTime);
    for (const DiskId disk : disks) EXPECT_TRUE(map.find_disk(disk)->is_lost());
  }

  Task<void> fail_sources() { return fail_disks({entry.current.begin(), entry.current.end()}); }

  /// Restarts the server of `disk` without faults, and with the `corrupt_pages` intact.
  Task<void> return_disk(DiskId disk) {
    get_server(disk).stop_process(StopKind::kill);
    for (const uint64_t index : corrupt_pages[disk]) {
      get_image(disk).pages[index] = make_block(kCorruptValue).slice(0, kPageSize);
    }
    get_slot(disk).faults = {};
    get_server(disk).start_process();
    co_await sleep_for(4 * kStartTime);
  }

  /// The blocks below `first_index` must return an error, and the others their values.
  static Task<Result<void>> expect_blocks(VolumeClient& client, uint32_t first_index) {
    for (uint32_t index = 0; index < kExtentBlocks; ++index) {
      const Result<uint8_t> value = co_await read_value(client, index);
      if (index < first_index) {
        EXPECT_TRUE(!value && value.error().code == ErrorCode::corrupt);
      } else {
        EXPECT_EQ(EVAC_CO_TRY(value), get_value(index));
      }
    }
    co_return {};
  }

  Task<Result<bool>> has_copy(VolumeClient& client, DiskId disk) {
    RpcClient& connection = client.get_connections().get_client(map.find_disk(disk)->address);
    co_return !EVAC_CO_TRY(co_await connection.call(ListExtentsRequest{disk})).extents.empty();
  }

  std::map<DiskId, std::set<uint64_t>> corrupt_pages;
};

TEST_F(BlockedMoveTest, ReturningSourcesKeepTheirBlocks) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_blocked_move(client));
    co_await fail_sources();
    for (const DiskId disk : entry.current) co_await return_disk(disk);
    co_return co_await expect_blocks(client, 0);
  });
}

TEST_F(BlockedMoveTest, ServesNoZerosAfterSourcesFailAndTargetsAreRolledBack) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    std::map<DiskId, MemoryDisk> images;
    for (const auto& [disk, record] : map.get_disks()) images.emplace(disk, get_image(disk));
    EVAC_CO_TRY(co_await create_blocked_move(client));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::power_loss);
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.fail = true});
    for (const DiskId disk : auto(map.find_entry(extent)->get_write_set()))
      get_image(disk) = images.at(disk);
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_await fail_sources();
    EXPECT_FALSE(co_await run_with_timeout(10s, read_value(client, 1)));
    co_return {};
  });
}

TEST_F(BlockedMoveTest, ServesCopiedBlocksAfterSourcesFailAndTargetsRestart) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_blocked_move(client));
    for (Machine& server : cluster.get_servers()) server.stop_process(StopKind::power_loss);
    for (const DiskId disk : entry.current) cluster.inject_faults(get_slot(disk), {.fail = true});
    for (Machine& server : cluster.get_servers()) server.start_process();
    co_await fail_sources();
    co_return co_await expect_blocks(client, 1);
  });
}

TEST_F(BlockedMoveTest, ServesCopiedBlocksAfterSlowSurvivorFails) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_damaged_extent(client, 1));
    cluster.inject_faults(get_slot(entry.current[0]), {.latency = 300ms});
    co_await sleep_for(kStartTime);
    co_await fail_disks({entry.current[1], entry.current[2]});
    EXPECT_EQ(map.get_leader()->blocked.extent_count, 1);
    co_await fail_disks({entry.current[0]});
    co_return co_await expect_blocks(client, 1);
  });
}

TEST_F(BlockedMoveTest, ReturningDiskRestoresLostBlockBeforeItFreesItsCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await repair_with_lost_block(client));
    // The survivor's table no longer shows its block as corrupt.
    co_await restart_server(client, entry.current[0]);
    co_await return_disk(entry.current[1]);
    EXPECT_FALSE(EVAC_CO_TRY(co_await has_copy(client, entry.current[1])));
    co_return co_await expect_blocks(client, 0);
  });
}

TEST_F(BlockedMoveTest, FormerHolderKeepsItsCopyWhileAllMembersLoseTheirJournalWrites) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await repair_with_lost_block(client));
    const auto erase_journals = [&]() -> Task<void> {
      for (;; co_await sleep_for(50us)) {
        for (const DiskId disk : auto(map.find_entry(extent)->current))
          erase_journal(get_image(disk));
      }
    };
    TaskScope fault;
    fault.spawn(erase_journals());
    co_await return_disk(entry.current[1]);
    EXPECT_TRUE(EVAC_CO_TRY(co_await has_copy(client, entry.current[1])));
    fault.cancel_all();
    co_await sleep_for(4 * kStartTime);
    EXPECT_FALSE(EVAC_CO_TRY(co_await has_copy(client, entry.current[1])));
    co_return co_await expect_blocks(client, 0);
  });
}

TEST_F(BlockedMoveTest, FailedFormerHolderIsNotSafeToPullUntilLostBlockIsRewritten) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await repair_with_lost_block(client));
    ControllerClient& controllers = client.get_controllers();
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (const bool is_block_lost : {true, false}) {
      const auto listing = EVAC_CO_TRY(co_await controllers.call(ListDisksRequest{}));
      EXPECT_EQ(std::ranges::count_if(listing.disks, &DiskSummary::is_safe_to_pull),
                is_block_lost ? 0 : 2);
      const auto status = EVAC_CO_TRY(co_await controllers.call(GetStatusRequest{}));
      EXPECT_EQ(std::ranges::count(status.checks, "former_holders", &HealthCheck::code),
                is_block_lost ? 1 : 0);
      const auto removal =
          co_await controllers.call(ChangeDisksRequest{DiskAction::remove, {entry.current[1]}});
      EXPECT_EQ(removal.has_value(), !is_block_lost);
      EVAC_CO_TRY(co_await volume->write(0, make_block(kIntactValue)));
      co_await sleep_for(kStartTime);
    }
    co_return {};
  });
}

TEST_F(BlockedMoveTest, RejoiningDiskRestoresLostBlockBeforeItDropsItsCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await repair_with_lost_block(client));
    const ExtentEntry repaired = *map.find_entry(extent);
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    EVAC_CO_TRY(co_await commit_entry(
        repaired.start_transition({repaired.current[1], repaired.current[2], entry.current[1]})));
    co_await return_disk(entry.current[1]);
    for (Machine& controller : cluster.get_controllers()) controller.start_process();
    co_await sleep_for(4 * kStartTime);
    co_return co_await expect_blocks(client, 0);
  });
}

/// The repair needs the returned disk as a target, and has no read quorum before its cutover.
TEST_F(BlockedMoveTest, ReturningDiskBecomesTargetOfSoleSurvivor) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await repair_with_lost_block(client));
    DiskList new_members;
    for (const DiskId disk : auto(map.find_entry(extent)->current)) {
      if (disk != entry.current[0]) new_members.push_back(disk);
    }
    co_await fail_disks(new_members);
    co_await return_disk(entry.current[1]);
    EXPECT_TRUE(contains_disk(map.find_entry(extent)->current, entry.current[1]));
    co_return co_await expect_blocks(client, 0);
  });
}

TEST_F(BlockedMoveTest, RepairEndsBesideTargetThatKeepsItsFormerCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await repair_with_lost_block(client));
    const DiskId holder = entry.current[1];
    corrupt_blocks(holder, kCorruptValue);
    co_await return_disk(holder);
    const ExtentEntry repaired = *map.find_entry(extent);
    cluster.inject_faults(get_slot(repaired.current[0]), {.fail = true});
    EVAC_CO_TRY(co_await commit_entry(
        repaired.start_transition({repaired.current[1], repaired.current[2], holder})));
    co_await sleep_for(4 * kStartTime);
    EXPECT_FALSE(map.find_entry(extent)->is_moving());
    EXPECT_TRUE(EVAC_CO_TRY(co_await has_copy(client, holder)));
    co_return co_await expect_blocks(client, 1);
  });
}

TEST_F(BlockedMoveTest, ReturningDiskKeepsUnreadableCopyUntilOperatorGivesItUp) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await repair_with_lost_block(client));
    const DiskId holder = entry.current[1];
    corrupt_blocks(holder, kCorruptValue);
    co_await return_disk(holder);
    EXPECT_TRUE(EVAC_CO_TRY(co_await has_copy(client, holder)));
    const auto status = EVAC_CO_TRY(co_await client.get_controllers().call(GetStatusRequest{}));
    EXPECT_EQ(std::ranges::count(status.checks, "former_copies", &HealthCheck::code), 1);

    EVAC_CO_TRY(co_await call_replica(client, holder, Generation::none, AcceptBlockLossRequest{}));
    co_await sleep_for(2 * kStartTime);
    EXPECT_FALSE(EVAC_CO_TRY(co_await has_copy(client, holder)));
    co_return {};
  });
}

TEST_F(BlockedMoveTest, FormerHolderRestoresBlocksThatWereDamagedWhileItKeptItsCopy) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await repair_with_lost_block(client));
    const DiskId holder = entry.current[1];
    corrupt_blocks(holder, kCorruptValue);
    co_await return_disk(holder);
    // No table shows this damage, and the holder has already compared these blocks.
    for (const DiskId disk : auto(map.find_entry(extent)->current))
      corrupt_blocks(disk, kIntactValue);
    EVAC_CO_TRY(co_await call_replica(client, holder, Generation::none, AcceptBlockLossRequest{}));
    co_await sleep_for(8 * kStartTime);
    co_return co_await expect_blocks(client, 1);
  });
}

}  // namespace
}  // namespace evac::simulation::blocked_move_test
