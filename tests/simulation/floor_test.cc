#include "map/quorum.h"
#include "simulation/scripted_extent.h"
#include "support/journal_damage.h"

namespace evac::simulation::floor_test {
namespace {

/// Virtual time in which an idle disk raises a floor.
constexpr Duration kReclamationTime = 25s;

class FloorTest : public ScriptedExtentTest {
 protected:
  FloorTest() { script_timeout = 10min; }

  /// Writes the value 1 to block 0 and 2 to block 1, with the counters 1 and 2.
  Task<Result<std::shared_ptr<Volume>>> write_two_blocks(VolumeClient& client) {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    EVAC_CO_TRY(co_await volume->write(kBlockSize, make_block(2)));
    co_await sleep_for(2s);
    co_return volume;
  }

  Task<GetTableRequest::Response> get_table(VolumeClient& client, DiskId disk) {
    co_return (co_await call_replica(client, disk, Generation::none,
                                     GetTableRequest{.block_count = kExtentBlocks}))
        .value();
  }

  /// Expects every member to have the fence as its floor, and `record_count` records.
  Task<void> expect_floor(VolumeClient& client, size_t record_count) {
    const ExtentEntry latest = *map.find_entry(extent);
    EXPECT_NE(latest.fence.version, Version{});
    for (const DiskId disk : latest.get_members()) {
      const GetTableRequest::Response table = co_await get_table(client, disk);
      EXPECT_EQ(table.summary.version_floor, latest.fence.version);
      EXPECT_EQ(table.blocks.size(), record_count);
    }
  }

  Task<void> restart_without_journal(VolumeClient& client, DiskId disk) {
    MemoryDisk image = get_image(disk);
    erase_journal(image);
    co_await restart_server(client, disk, image);
  }

  static Task<bool> has_salvaged_disk(VolumeClient& client) {
    const ClusterStatus status =
        (co_await client.get_controllers().call(GetStatusRequest{})).value();
    co_return std::ranges::count(status.checks, "salvaged_disk", &HealthCheck::code) > 0;
  }

  Generation get_generation() const { return map.find_volume(extent.volume)->generation; }
};

TEST_F(FloorTest, KeepsTrimAcrossRollbackDelayedWriteAndMoves) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await write_two_blocks(client));
    const MemoryDisk old_image = get_image(entry.current[0]);
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kBlockSize));
    co_await sleep_for(kReclamationTime);
    co_await expect_floor(client, 1);

    const auto delayed = co_await write_block(client, entry.current[1], get_generation(), 1);
    EXPECT_TRUE(!delayed && delayed.error().code == ErrorCode::conflict);
    co_await restart_server(client, entry.current[0], old_image);
    co_await expect_floor(client, 1);
    EVAC_CO_TRY(co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, {entry.current.begin(), entry.current.end()}}));
    co_await sleep_for(kStartTime);
    EXPECT_FALSE(share_majority(map.find_entry(extent)->current, entry.current));
    co_await expect_floor(client, 1);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 0)), 0);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), 2);
    co_return {};
  });
}

TEST_F(FloorTest, CompletesAbandonedWriteBeforeItRises) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(kBlockSize, make_block(2)));
    EVAC_CO_TRY(co_await write_block(client, entry.current[2], get_generation(), 7));
    EVAC_CO_TRY(co_await volume->write_zeroes(kBlockSize, kBlockSize));
    co_await sleep_for(kReclamationTime);
    co_await expect_floor(client, 1);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 7);
    co_return {};
  });
}

TEST_F(FloorTest, ChangesNoEntryUntilAbsentMemberReturns) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await write_two_blocks(client));
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kBlockSize));
    get_server(entry.current[0]).stop_process(StopKind::kill);
    co_await sleep_for(2 * kReclamationTime);
    EXPECT_EQ(*map.find_entry(extent), entry);
    get_server(entry.current[0]).start_process();
    co_await sleep_for(kReclamationTime);
    co_await expect_floor(client, 1);
    co_return {};
  });
}

TEST_F(FloorTest, CommitsFenceAgainAfterRestartOfMember) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await write_two_blocks(client));
    ExtentPage page = map.decode_page(extent);
    page[0] =
        entry.raise_fence({{std::to_underlying(get_generation()), 3}, database.get_revision()});
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(co_await store->commit({.changes = {encode_record(make_page_key(extent), page)}}));
    co_await restart_server(client, entry.current[0]);
    // The fence refuses the counter 3, so the owner repeats the trim with 4.
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kBlockSize));
    Version floor;
    for (size_t index = 0; floor == Version{}; ++index) {
      floor =
          (co_await get_table(client, entry.current[index % kReplicaCount])).summary.version_floor;
    }
    EXPECT_EQ(floor.minor, 4);
    co_return {};
  });
}

using SalvageTest = FloorTest;

TEST_F(SalvageTest, PeersCorrectTrimmedBlockThatReturns) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await write_two_blocks(client));
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kBlockSize));
    co_await restart_without_journal(client, entry.current[0]);
    EXPECT_FALSE(co_await has_salvaged_disk(client));
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 0)), 0);
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), 2);
    co_return {};
  });
}

TEST_F(SalvageTest, LastCopyIsServedOnlyOnceOperatorAcceptsIt) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const auto volume = EVAC_CO_TRY(co_await write_two_blocks(client));
    EVAC_CO_TRY(co_await volume->write_zeroes(0, kBlockSize));
    const DiskId survivor = entry.current[0];
    get_server(survivor).stop_process(StopKind::kill);
    for (const DiskId disk : {entry.current[1], entry.current[2]}) {
      cluster.inject_faults(get_slot(disk), {.fail = true});
    }
    erase_journal(get_image(survivor));
    get_server(survivor).start_process();
    co_await sleep_for(kStartTime);
    co_await restart_server(client, survivor);
    EXPECT_FALSE(co_await read_value(client, 0));
    EXPECT_TRUE(co_await has_salvaged_disk(client));
    EVAC_CO_TRY(co_await call_replica(client, survivor, Generation::none, AcceptSalvageRequest{}));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client, 1)), 2);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::floor_test
