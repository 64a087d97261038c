#include <gmock/gmock.h>

#include <cmath>

#include "protocol/log_report.h"
#include "support/logged_server.h"

namespace evac::write_log_test {
namespace {

constexpr size_t kFlash = 2;

class WriteLogTest : public testing::Test, public LoggedServer {
 protected:
  WriteLogTest() : LoggedServer(2, /*has_flash=*/true) {
    options.uses_hard_disks = false;
    restart();
    bind_disk(0);
  }

  BlockStore& get_store() { return *disks[0].store; }
  BlockInfo get_info(uint32_t index) { return get_store().get_block_info(make_extent(0), index); }

  void log_write(Block block, size_t disk_index = 0) {
    const uint64_t count = get_statistics(disk_index).logged_write_count;
    ASSERT_TRUE(write(disk_index, std::move(block)));
    ASSERT_EQ(get_statistics(disk_index).logged_write_count, count + 1);
  }

  /// Logs writes of the other disk until the ring has wrapped around several times.
  void write_laps() {
    bind_disk(1);
    for (int count = 0; count < 200; ++count) {
      log_write(make_data_block(count % 8, ++binding_counter), 1);
      runtime.run_for(100ms);
    }
  }

  /// Returns the offset of the frame that lies `distance` frames before the last one.
  uint64_t get_frame_offset(size_t distance) {
    return std::next(list_frames(disks[kFlash]).rbegin(), static_cast<ptrdiff_t>(distance))
        ->second.first;
  }
  void damage_flash(std::initializer_list<uint64_t> offsets) {
    for (const uint64_t offset : offsets) disks[kFlash].image->corrupt_byte(offset + 20);
  }

  void expect_block(uint32_t index, uint64_t counter, size_t disk_index = 0) {
    const Result<Block> block = read(disk_index, index);
    ASSERT_TRUE(block) << block.error().message;
    EXPECT_EQ(block->version.minor, counter);
    EXPECT_TRUE(has_expected_data(*block));
    EXPECT_FALSE(disks[disk_index].store->is_salvaged());
  }
};

TEST_F(WriteLogTest, AcknowledgesWithoutRequestToDiskAndReplaysAfterPowerLoss) {
  disks[0].inject_faults({.hang = Hang{}});
  log_write(make_data_block(0, 5));
  log_write(make_zero_block(kExtentBlocks - 1, 1000));
  expect_block(0, 5);
  restart();
  expect_block(0, 5);
  EXPECT_EQ(get_info(kExtentBlocks - 1).state, BlockState::zero);
}

constexpr ReplicaJoin kFirstJoin{Epoch{3}, Revision{30}};
constexpr ReplicaJoin kSecondJoin{Epoch{8}, Revision{80}};

TEST_F(WriteLogTest, LogsFirstWriteOfNewMemberOnceItsJoinIsDurable) {
  get_store().join_extent(make_extent(1), kFirstJoin);
  const uint64_t logged_count = get_statistics(0).logged_write_count;
  ASSERT_TRUE(write(0, make_data_block(0, 5), make_extent(1)));
  EXPECT_EQ(get_statistics(0).logged_write_count, logged_count);

  get_store().join_extent(make_extent(2), kFirstJoin);
  runtime.run_for(100ms);
  ASSERT_TRUE(write(0, make_data_block(0, 6), make_extent(2)));
  EXPECT_EQ(get_statistics(0).logged_write_count, logged_count + 1);
  EXPECT_TRUE(get_store().has_former_join(make_extent(2), kSecondJoin));
  restart();
  EXPECT_EQ(get_store().get_block_info(make_extent(2), 0).version.minor, 6);
  EXPECT_EQ(get_store().find_join_epoch(make_extent(2)), kFirstJoin.epoch);
}

TEST_F(WriteLogTest, OperationBeforeLateReplayCancelsFramesOfExtentWithoutStoredBlock) {
  const std::function<void(ExtentId)> operations[] = {
      [&](ExtentId extent) { get_store().drop_extent(extent); },
      [&](ExtentId extent) { get_store().join_extent(extent, kSecondJoin); },
      [&](ExtentId extent) { ASSERT_TRUE(runtime.run(get_store().raise_floor(extent, {1, 4}))); }};
  uint32_t index = 0;
  for (const auto& run_operation : operations) {
    SCOPED_TRACE(++index);
    const ExtentId extent = make_extent(index);
    bind_disk(0);
    get_store().join_extent(extent, kFirstJoin);
    runtime.run_for(100ms);
    ASSERT_TRUE(write(0, make_data_block(0, 5), extent));
    ASSERT_EQ(get_statistics(0).dirty_block_count, 1);
    log_write(make_data_block(index, 5));
    disks[kFlash].is_absent = true;
    restart();
    EXPECT_TRUE(get_store().has_former_join(extent, kSecondJoin));
    run_operation(extent);
    runtime.run_for(1s);
    disks[kFlash].is_absent = false;
    restart();
    EXPECT_EQ(get_info(index).version.minor, 5);
    EXPECT_LT(get_store().get_block_info(extent, 0).version.minor, 5);
    get_store().confirm_blocks();
  }
}

TEST_F(WriteLogTest, JoinsOfUnwrittenExtentsLeaveIndexSpaceForData) {
  for (uint32_t index = 1; index < 100'000; ++index) {
    get_store().join_extent(make_extent(index), kFirstJoin);
  }
  runtime.run_for(1s);
  EXPECT_TRUE(write(0, make_data_block(0, 5), make_extent(99'999)));
}

TEST_F(WriteLogTest, ShowsNothingBeforeMarkIsDurable) {
  int request_count = 0;
  disks[kFlash].intercept_request = [&](bool, uint64_t, uint64_t) -> Result<void> {
    ++request_count;
    EXPECT_EQ(get_info(0).version, Version{});
    EXPECT_TRUE(get_store().has_incomplete_write(make_extent(0), {1, 5}, 0));
    return {};
  };
  log_write(make_data_block(0, 5));
  disks[kFlash].intercept_request = {};
  EXPECT_EQ(request_count, 2);
  EXPECT_FALSE(get_store().has_incomplete_write(make_extent(0), {1, 5}, 0));
}

TEST_F(WriteLogTest, DamagedAcknowledgedFrameIsCorruptAndDoesNotRevert) {
  for (const uint32_t page : {0, 1}) {
    bind_disk(0);
    log_write(make_data_block(page, 4));
    runtime.run_for(3s);
    log_write(make_data_block(page, 5));
    damage_flash({get_frame_offset(1) + page * kPageSize});
    restart();
    EXPECT_EQ(get_info(page).version.minor, 5);
    EXPECT_EQ(read(0, page).error().code, ErrorCode::corrupt);
    EXPECT_FALSE(get_store().is_salvaged());
  }
}

TEST_F(WriteLogTest, TornFrameLeavesPreviousVersion) {
  log_write(make_data_block(0, 4));
  disks[kFlash].intercept_request = [&](bool, uint64_t, uint64_t) -> Result<void> {
    disks[kFlash].inject_faults({.hang = Hang{}});
    return {};
  };
  TaskScope writes;
  std::optional<Result<void>> result;
  writes.spawn(
      internal::store_result(get_store().write_block(make_extent(0), make_data_block(0, 5),
                                                     IoPriority::client, SpaceClass::client),
                             result));
  runtime.run_for(10ms);
  ASSERT_FALSE(result);
  writes.cancel_all();
  disks[kFlash].intercept_request = {};
  ASSERT_EQ(list_frames(disks[kFlash]).rbegin()->second.second.identity->version.minor, 5);
  damage_flash({get_frame_offset(0) + kPageSize});
  // The ring continues behind the torn frame before the disk has replayed it.
  disks[0].is_absent = true;
  restart();
  bind_disk(1);
  disks[0].is_absent = false;
  restart();
  expect_block(0, 4);
}

TEST_F(WriteLogTest, DamagedMarkAloneLosesNothing) {
  log_write(make_data_block(0, 5));
  damage_flash({get_frame_offset(0)});
  restart();
  expect_block(0, 5);
}

TEST_F(WriteLogTest, TwoInvalidHeadersAtEndMakeDiskSalvaged) {
  log_write(make_data_block(0, 5));
  damage_flash({get_frame_offset(0), get_frame_offset(1)});
  restart();
  EXPECT_TRUE(get_store().is_salvaged());
}

TEST_F(WriteLogTest, FrameOfUnknownIdentityMakesDiskSalvaged) {
  log_write(make_data_block(0, 5));
  log_write(make_data_block(1, 6));
  damage_flash({get_frame_offset(2), get_frame_offset(3)});
  restart();
  EXPECT_TRUE(get_store().is_salvaged());
}

TEST_F(WriteLogTest, LostFlashMakesOnlyBoundDisksSalvagedAndKeepsDestagedBlocks) {
  log_write(make_data_block(0, 5));
  runtime.run_for(3s);
  log_write(make_data_block(0, 6));
  const Uuid flash_uuid = disks[kFlash].store->get_uuid();
  disks[kFlash].is_absent = true;
  restart();
  EXPECT_TRUE(get_store().is_salvaged());
  EXPECT_EQ(get_statistics(0).missing_hosts, std::vector{flash_uuid});
  EXPECT_EQ(get_info(0).version.minor, 5);
  EXPECT_FALSE(disks[1].store->is_salvaged());
}

TEST_F(WriteLogTest, FlashThatDiesDuringItsScanIsMissingAndReplayedLater) {
  log_write(make_data_block(0, 5));
  const Uuid flash_uuid = disks[kFlash].store->get_uuid();
  disks[kFlash].is_absent = true;
  start_restart();
  runtime.run(open_disk(disks[kFlash]));
  disks[kFlash].inject_faults({.fail = true});
  runtime.run(openings.join());
  EXPECT_EQ(get_statistics(0).missing_hosts, std::vector{flash_uuid});
  EXPECT_FALSE(get_statistics(0).has_late_ring);
  EXPECT_EQ(get_statistics(kFlash).bound_disk_tags, std::nullopt);
  disks[kFlash].is_absent = false;
  restart();
  EXPECT_EQ(get_info(0).version.minor, 5);
}

TEST_F(WriteLogTest, LateFlashIsReplayedAtNextOpeningUnlessItsExtentWasDropped) {
  for (const bool is_dropped : {false, true}) {
    bind_disk(0);
    log_write(make_data_block(0, is_dropped ? 6 : 5));
    disks[kFlash].is_absent = true;
    restart();
    ASSERT_TRUE(get_store().is_salvaged());
    if (is_dropped) get_store().drop_extent(make_extent(0));
    disks[kFlash].is_absent = false;
    runtime.run(open_disk(disks[kFlash]));
    runtime.run_for(10min);
    restart();
    EXPECT_EQ(get_info(0).version.minor, is_dropped ? 0 : 5);
  }
}

TEST_F(WriteLogTest, OperationBeforeLateReplayCancelsOnlyTheFramesOfItsExtent) {
  const std::function<void(ExtentId)> operations[] = {
      [&](ExtentId extent) { get_store().drop_extent(extent); },
      [&](ExtentId extent) { ASSERT_TRUE(runtime.run(get_store().raise_floor(extent, {1, 4}))); },
      [&](ExtentId extent) {
        ASSERT_TRUE(runtime.run(get_store().revert_block(extent, make_data_block(0, 1), {1, 9})));
      },
      [&](ExtentId extent) {
        ASSERT_TRUE(runtime.run(get_store().change_version(extent, 0, {1, 2}, {1, 3})));
      }};
  uint32_t index = 0;
  for (const auto& run_operation : operations) {
    SCOPED_TRACE(++index);
    const ExtentId extent = make_extent(index);
    ASSERT_TRUE(write(0, make_data_block(0, 2), extent));
    bind_disk(0);
    ASSERT_TRUE(write(0, make_data_block(0, 5), extent));
    log_write(make_data_block(index, 5));
    disks[kFlash].is_absent = true;
    restart();
    run_operation(extent);
    // These commits include a checkpoint.
    for (int count = 0; count < 80; ++count) {
      ASSERT_TRUE(get_store().get_records().put_record("counter", std::to_string(count)));
      ASSERT_TRUE(runtime.run(get_store().get_records().commit_records()));
    }
    const Version version = get_store().get_block_info(extent, 0).version;
    ASSERT_LT(version.minor, 5);
    restart();
    disks[kFlash].is_absent = false;
    restart();
    EXPECT_EQ(get_info(index).version.minor, 5);
    EXPECT_EQ(get_store().get_block_info(extent, 0).version, version);
    get_store().confirm_blocks();
    EXPECT_EQ(get_store().get_records().list_records().size(), 1);

    // The cancellation does not apply to later frames.
    ASSERT_TRUE(write(0, make_data_block(0, 10), extent));
    bind_disk(0);
    ASSERT_TRUE(write(0, make_data_block(0, 11), extent));
    ASSERT_EQ(get_statistics(0).dirty_block_count, 1);
    restart();
    EXPECT_EQ(get_store().get_block_info(extent, 0).version.minor, 11);
  }
}

TEST_F(WriteLogTest, DropWithFullRecordSpaceKeepsLateFramesOfOtherExtents) {
  ASSERT_TRUE(write(0, make_data_block(0, 2), make_extent(1)));
  log_write(make_data_block(0, 6));
  ASSERT_TRUE(write(0, make_data_block(0, 5), make_extent(1)));
  disks[kFlash].is_absent = true;
  restart();
  RecordStore& records = get_store().get_records();
  for (int count = 0; records.put_record(std::to_string(count), ""); ++count) {
    if (count % 100 == 0) ASSERT_TRUE(runtime.run(records.commit_records()));
  }
  get_store().drop_extent(make_extent(1));
  ASSERT_TRUE(runtime.run(records.commit_records()));
  disks[kFlash].is_absent = false;
  restart();
  EXPECT_EQ(get_store().get_block_info(make_extent(1), 0).version, Version{});
  EXPECT_EQ(get_info(0).version.minor, 6);
}

TEST_F(WriteLogTest, CancellationsOfFullIndexFitInCheckpoint) {
  log_write(make_data_block(0, 6));
  uint32_t extent_count = 1;
  while (write(0, make_zero_block(0, 2), make_extent(extent_count))) ++extent_count;
  log_write(make_data_block(0, 7));
  disks[kFlash].is_absent = true;
  restart();
  for (uint32_t index = 1; index < extent_count; ++index) {
    get_store().drop_extent(make_extent(index));
  }
  // These commits include a checkpoint.
  for (int count = 0; count < 80; ++count) {
    ASSERT_TRUE(get_store().get_records().put_record("counter", std::to_string(count)));
    ASSERT_TRUE(runtime.run(get_store().get_records().commit_records()));
  }
  disks[kFlash].is_absent = false;
  restart();
  EXPECT_EQ(get_store().list_extents(), std::vector{make_extent(0)});
  EXPECT_EQ(get_info(0).version.minor, 7);
}

TEST_F(WriteLogTest, ReportsLateRingUntilItIsReplayed) {
  log_write(make_data_block(0, 5));
  disks[kFlash].is_absent = true;
  restart();
  EXPECT_FALSE(get_statistics(0).has_late_ring);
  disks[kFlash].is_absent = false;
  runtime.run(open_disk(disks[kFlash]));
  runtime.run_for(1s);
  EXPECT_TRUE(get_statistics(0).has_late_ring);
  EXPECT_FALSE(get_statistics(1).has_late_ring);
  restart();
  EXPECT_FALSE(get_statistics(0).has_late_ring);
}

TEST_F(WriteLogTest, LateFlashIsReplayedAtReopeningInTheSameProcess) {
  log_write(make_data_block(0, 5));
  disks[kFlash].is_absent = true;
  restart();
  runtime.run(open_disk(disks[kFlash]));
  write_laps();
  disks[0].store.reset();
  runtime.run(open_disk(disks[0]));
  EXPECT_EQ(get_info(0).version.minor, 5);
  EXPECT_TRUE(get_statistics(0).missing_hosts.empty());
}

TEST_F(WriteLogTest, ConfirmationOfBlocksEndsLateReplayAtomically) {
  log_write(make_data_block(0, 5));
  disks[kFlash].is_absent = true;
  restart();
  get_store().confirm_blocks();
  ASSERT_TRUE(runtime.run(get_store().get_records().commit_records()));
  disks[kFlash].is_absent = false;
  restart();
  EXPECT_EQ(get_info(0).version, Version{});
}

TEST_F(WriteLogTest, RingWithFramesOfAbsentDiskServesOtherDisks) {
  log_write(make_data_block(0, 5));
  log_write(make_zero_block(kExtentBlocks - 1, 1000));
  log_write(make_data_block(1, 6));
  damage_flash({get_frame_offset(1) + kPageSize});
  const uint32_t tag = get_disk_tag(get_store().get_uuid());
  disks[0].is_absent = true;
  for (int count = 0; count < 2; ++count) {
    restart();
    write_laps();
    EXPECT_TRUE(get_statistics(kFlash).has_frames_of_closed_disk);
    EXPECT_THAT(get_statistics(kFlash).bound_disk_tags, testing::Optional(testing::Contains(tag)));
  }
  disks[0].is_absent = false;
  restart();
  expect_block(0, 5);
  EXPECT_EQ(get_info(kExtentBlocks - 1).state, BlockState::zero);
  EXPECT_EQ(get_info(1).version.minor, 6);
  EXPECT_EQ(read(0, 1).error().code, ErrorCode::corrupt);
}

TEST_F(WriteLogTest, LostRingKeepsFramesOfAbsentDisk) {
  log_write(make_data_block(0, 5));
  log_write(make_data_block(1, 6));
  log_write(make_data_block(2, 7));
  damage_flash({get_frame_offset(2), get_frame_offset(3)});
  disks[0].is_absent = true;
  restart();
  runtime.run_for(15min);
  disks[0].is_absent = false;
  restart();
  EXPECT_TRUE(get_store().is_salvaged());
  EXPECT_EQ(get_info(0).version.minor, 5);
  EXPECT_EQ(get_info(2).version.minor, 7);
  bind_disk(0);
}

TEST_F(WriteLogTest, RingKeepsFramesOfAbsentDiskAcrossRestarts) {
  log_write(make_data_block(0, 5));
  disks[0].is_absent = true;
  restart();
  runtime.run_for(15min);
  disks[0].is_absent = false;
  restart();
  expect_block(0, 5);
}

TEST_F(WriteLogTest, NoRingIsLostWhileTheServerWaitsForAController) {
  log_write(make_data_block(0, 5));
  options.get_ring_timeout = [end_time = get_now() + 10min](Uuid /*host*/) {
    return get_now() < end_time ? std::nullopt : std::optional<Duration>(20s);
  };
  disks[kFlash].is_absent = true;
  start_restart();
  runtime.run_for(10min + 10s);
  runtime.run(open_disk(disks[kFlash]));
  runtime.run(openings.join());
  expect_block(0, 5);
}

TEST_F(WriteLogTest, RolledBackFlashEndsContinuity) {
  store::CommitPosition position;
  get_store().set_commit_observer([&](const store::CommitPosition& latest) { position = latest; });
  const MemoryDisk old_image = *disks[kFlash].image;
  log_write(make_data_block(0, 5));
  cut_power();
  const MemoryDisk disk_image = *disks[0].image;
  restart();
  EXPECT_TRUE(get_store().get_opening_position().includes_position(position));
  cut_power();
  *disks[0].image = disk_image;
  *disks[kFlash].image = old_image;
  restart();
  EXPECT_FALSE(get_store().is_salvaged());
  EXPECT_FALSE(get_store().get_opening_position().includes_position(position));
}

TEST_F(WriteLogTest, DeadOrHungFlashLosesNothing) {
  uint32_t index = 0;
  for (const FaultInjection& fault :
       {FaultInjection{.hang = Hang{}}, FaultInjection{.fail = true}}) {
    bind_disk(0);
    log_write(make_data_block(++index, 5));
    disks[kFlash].inject_faults(fault);
    ASSERT_TRUE(write(0, make_data_block(++index, 6)));
    runtime.run_for(2s);
    EXPECT_EQ(get_statistics(0).binding_count, 0);
    disks[kFlash].is_absent = true;
    restart();
    expect_block(index - 1, 5);
    expect_block(index, 6);
    disks[kFlash].is_absent = false;
    restart();
    runtime.run_for(5min);
  }
}

TEST_F(WriteLogTest, HungDiskNeitherPinsRingNorLosesItsFrames) {
  bind_disk(1);
  disks[0].inject_faults({.hang = Hang{}});
  log_write(make_data_block(0, 5));
  for (uint64_t counter = 1; counter < 1000; ++counter) {
    const TimePoint start_time = get_now();
    log_write(make_data_block(counter % 8, counter), 1);
    ASSERT_LT(get_now() - start_time, 200ms);
    runtime.run_for(20ms);
  }
  restart();
  expect_block(0, 5);
}

TEST_F(WriteLogTest, DiskThatCannotDestageStopsAcknowledging) {
  disks[0].inject_faults({.write_error_rate = 1});
  log_write(make_data_block(0, 5));
  runtime.run_for(10s);
  EXPECT_FALSE(write(0, make_data_block(1, 6)));
  disks[0].inject_faults({.heal = true});
  runtime.run_for(5s);
  EXPECT_EQ(get_statistics(0).dirty_block_count, 0);
  expect_block(0, 5);
}

TEST_F(WriteLogTest, PauseOfTheProcessMakesNoWriteDirect) {
  log_write(make_data_block(0, 5));
  runtime.skip_time(10s);
  log_write(make_data_block(1, 6));
  log_write(make_data_block(2, 7));
}

TEST_F(WriteLogTest, PauseOfTheProcessDuringARequestStallsNoRing) {
  const uint64_t logged_count = get_statistics(0).logged_write_count;
  disks[kFlash].inject_faults({.hang = Hang{100ms}});
  std::optional<Result<void>> result;
  TaskScope writes;
  writes.spawn(
      internal::store_result(get_store().write_block(make_extent(0), make_data_block(0, 5),
                                                     IoPriority::client, SpaceClass::client),
                             result));
  runtime.run_for(1us);
  runtime.skip_time(1s);
  runtime.run(writes.join());
  EXPECT_EQ(get_statistics(0).logged_write_count, logged_count + 1);
  EXPECT_EQ(get_statistics(kFlash).ring_state, RingState::active);
}

TEST_F(WriteLogTest, RetryOfAnIncompleteWriteEndsWithItsMark) {
  disks[0].inject_faults({.hang = Hang{}});
  for (const bool is_dropped : {false, true}) {
    TaskScope writes;
    std::array<std::optional<Result<void>>, 2> results;
    for (auto& result : results) {
      writes.spawn(internal::store_result(
          get_store().write_block(make_extent(0), make_data_block(0, is_dropped ? 6 : 5),
                                  IoPriority::client, SpaceClass::client),
          result));
    }
    runtime.run_for(1us);
    if (is_dropped) get_store().drop_extent(make_extent(0));
    runtime.run_for(100ms);
    for (const auto& result : results) EXPECT_TRUE(result && result->has_value() != is_dropped);
  }
  EXPECT_EQ(get_info(0).version, Version{});
}

TEST_F(WriteLogTest, RepetitionOfALoggedVersionNeedsNoDestaging) {
  for (const uint64_t counter : {5, 6}) ASSERT_TRUE(write(0, make_data_block(0, counter)));
  const uint64_t direct_count = get_statistics(0).direct_write_count;
  // A read's write-back can follow a later write, and a retry can have further blocks.
  ASSERT_TRUE(write(0, make_data_block(0, 5)));
  ASSERT_TRUE(runtime.run(get_store().write_blocks(make_extent(0),
                                                   {make_data_block(0, 6), make_data_block(1, 6)},
                                                   IoPriority::client, SpaceClass::client)));
  EXPECT_EQ(get_statistics(0).direct_write_count, direct_count);
  EXPECT_EQ(get_statistics(0).dirty_block_count, 2);
  restart();
  for (const uint32_t index : {0, 1}) {
    EXPECT_EQ(get_info(index).version, make_data_block(index, 6).version);
  }
}

TEST_F(WriteLogTest, LimitOfFramesDelaysWritersWithoutBypass) {
  options.maximum_frame_count = 16;
  restart();
  bind_disk(0);
  const uint64_t direct_count = get_statistics(0).direct_write_count;
  for (uint64_t counter = 1; counter < 1000; ++counter) {
    log_write(make_data_block(counter % 32, counter));
    ASSERT_LE(get_statistics(0).dirty_block_count, 16);
  }
  EXPECT_EQ(get_statistics(0).direct_write_count, direct_count);
  restart();
  expect_block(999 % 32, 999);
}

TEST_F(WriteLogTest, ReplayDoesNotUndoDropAlsoAfterCheckpoint) {
  for (const int commit_count : {1, 80}) {
    options.destaging_interval = 1h;
    options.maximum_frame_age = options.idle_timeout = 2h;
    restart();
    bind_disk(0);
    log_write(make_data_block(0, 5000));
    ASSERT_TRUE(write(0, make_data_block(0, 1), make_extent(1)));
    get_store().drop_extent(make_extent(0));
    for (int count = 0; count < commit_count; ++count) {
      ASSERT_TRUE(get_store().get_records().put_record("counter", std::to_string(count)));
      ASSERT_TRUE(runtime.run(get_store().get_records().commit_records()));
    }
    ASSERT_TRUE(write(0, make_data_block(1, commit_count + 1), make_extent(1)));
    EXPECT_GT(get_statistics(0).dirty_block_count, 0);
    restart();
    EXPECT_EQ(get_store().list_extents(), std::vector{make_extent(1)});
    EXPECT_EQ(read(0, 1, make_extent(1))->version.minor, commit_count + 1);
  }
}

TEST_F(WriteLogTest, FloorKeepsLoggedBlockBelowIt) {
  log_write(make_data_block(0, 5));
  ASSERT_TRUE(runtime.run(get_store().raise_floor(make_extent(0), {1, 9})));
  restart();
  expect_block(0, 5);
}

TEST_F(WriteLogTest, ReplayDoesNotUndoReversion) {
  log_write(make_data_block(0, 5));
  ASSERT_TRUE(runtime.run(get_store().revert_block(make_extent(0), make_data_block(0, 3), {1, 6})));
  restart();
  expect_block(0, 3);
}

TEST_F(WriteLogTest, ChangesVersionOfLoggedBlock) {
  log_write(make_data_block(0, 5));
  ASSERT_TRUE(runtime.run(get_store().change_version(make_extent(0), 0, {1, 5}, {1, 9})));
  restart();
  EXPECT_EQ(read(0, 0)->version.minor, 9);
  EXPECT_EQ(read(0, 0)->checksum, make_data_block(0, 5).checksum);
}

TEST_F(WriteLogTest, RefusesOtherContentsAtLoggedVersion) {
  log_write(make_data_block(0, 5));
  Block other = make_data_block(0, 6);
  other.version = {1, 5};
  EXPECT_EQ(write(0, other).error().code, ErrorCode::conflict);
  EXPECT_TRUE(write(0, make_data_block(0, 5)));
}

TEST_F(WriteLogTest, ScrubbingAndReadBackReachTheDisk) {
  log_write(make_data_block(0, 5));
  ASSERT_TRUE(runtime.run(get_store().read_back_journal(IoPriority::evacuation)));
  EXPECT_EQ(get_statistics(0).dirty_block_count, 0);
  log_write(make_data_block(0, 6));
  disks[0].inject_faults({.read_error_rate = 1});
  expect_block(0, 6);
  EXPECT_FALSE(runtime.run(get_store().read_block(make_extent(0), 0, IoPriority::scrub)));
}

TEST_F(WriteLogTest, StoppedOrIdleDiskIsSelfContained) {
  for (const bool is_stopped : {false, true}) {
    bind_disk(0);
    log_write(make_data_block(is_stopped ? 1 : 0, 5));
    if (is_stopped) log->request_stop();
    runtime.run_for(is_stopped ? 1s : 2min);
    EXPECT_FALSE(log->has_bindings());
  }
  disks[kFlash].is_absent = true;
  restart();
  expect_block(0, 5);
  expect_block(1, 5);
}

TEST_F(WriteLogTest, FullDiskRefusesNewBlocksBeforeAcknowledging) {
  uint32_t count = 0;
  const auto write_next = [&] {
    return write(0, make_data_block(count % kExtentBlocks, 5),
                 make_extent(1 + count / kExtentBlocks));
  };
  while (write_next()) ++count;
  EXPECT_EQ(write_next().error().code, ErrorCode::no_space);
  const StoreUsage usage = get_store().get_usage();
  EXPECT_EQ(usage.used_bytes, usage.get_limit(SpaceClass::client));
  log_write(make_data_block(kExtentBlocks - 1, 1000));
  restart();
  EXPECT_EQ(get_store().get_usage().used_bytes, usage.used_bytes);
}

TEST_F(WriteLogTest, BlockOnFullDiskSurvivesFailedAppendOnlyIfAcknowledged) {
  uint32_t count = 0;
  while (
      write(0, make_data_block(count % kExtentBlocks, 5), make_extent(1 + count / kExtentBlocks))) {
    ++count;
  }
  ASSERT_TRUE(write(0, Block{0, make_data_block(0, 6).version}, make_extent(1)));
  bind_disk(0);
  runtime.run_for(2 * options.destaging_interval);
  // The first frame has the last free block, and the ring stores the second one late.
  log_write(make_data_block(0, 7));
  disks[kFlash].inject_faults({.hang = Hang{1min}});
  const Result<void> overwrite = write(0, make_data_block(0, 8));
  EXPECT_TRUE(overwrite) << overwrite.error().message;
  EXPECT_EQ(write(0, make_data_block(1, 9)).error().code, ErrorCode::no_space);
  runtime.run_for(2min);
  restart();
  expect_block(0, 8);
  EXPECT_EQ(get_info(1).state, BlockState::zero);
}

/// Returns the longest of the first writes to new extents, which are direct, beside logged writes.
Duration measure_first_writes(Duration shortened_turn_time) {
  constexpr size_t kDiskCount = 8;
  LoggedServer server(kDiskCount, /*has_flash=*/false, /*seed=*/0, /*disk_size=*/1 * kGiB);
  server.options.shortened_turn_time = shortened_turn_time;
  server.restart();
  for (size_t index = 0; index < kDiskCount; ++index) server.bind_disk(index);
  const auto write_block = [&](size_t disk_index, ExtentId extent) -> Task<void> {
    EXPECT_TRUE(co_await server.disks[disk_index].store->write_block(
        extent, make_data_block(0, ++server.binding_counter), IoPriority::client,
        SpaceClass::client));
  };
  Duration longest_time{};
  const auto time_write = [&](size_t disk_index, ExtentId extent) -> Task<void> {
    const TimePoint start_time = get_now();
    co_await write_block(disk_index, extent);
    longest_time = std::max(longest_time, get_now() - start_time);
  };
  TaskScope writes;
  for (uint32_t step = 1; step <= 500; ++step) {
    writes.spawn(write_block(step % kDiskCount, make_extent(0)));
    writes.spawn(time_write(step % kDiskCount, make_extent(step)));
    server.runtime.run_for(8ms);
  }
  server.runtime.run(writes.join());
  return longest_time;
}

TEST(HardDiskLogTest, HostShortensItsTurnForDirectWrites) {
  const WriteLogOptions options;
  EXPECT_LT(measure_first_writes(options.shortened_turn_time) / 1ms,
            measure_first_writes(options.turn_time) * 2 / 3 / 1ms);
}

TEST(HardDiskLogTest, RotatesOverEligibleDisksOnly) {
  LoggedServer server(5, /*has_flash=*/false);
  server.restart();
  server.disks[4].store->set_log_host_eligible(false);
  server.bind_disk(4);
  const uint64_t direct_count = server.get_statistics(4).direct_write_count;
  for (uint64_t counter = 1; counter < 600; ++counter) {
    ASSERT_TRUE(server.write(4, make_data_block(0, counter)));
    server.runtime.run_for(200ms);
    ASSERT_LE(server.get_statistics(4).binding_count, 3);
  }
  EXPECT_EQ(server.get_statistics(4).direct_write_count, direct_count);
  for (size_t index = 0; index < 5; ++index) {
    EXPECT_EQ(server.get_statistics(index).ring_written_bytes > 50 * kBlockSize, index < 4);
  }
}

TEST(HardDiskLogTest, ChangesOfHostShareTheCommitsOfDestaging) {
  LoggedServer server(5, /*has_flash=*/false, /*seed=*/0, /*disk_size=*/256 * kMiB);
  server.options.host_replacement_interval = server.options.binding_lead_time;
  server.restart();
  server.disks[4].store->set_log_host_eligible(false);
  server.bind_disk(4);
  std::set<uint64_t> sequences;
  server.disks[4].store->set_commit_observer(
      [&](const store::CommitPosition& position) { sequences.insert(position.sequence); });
  const uint64_t direct_count = server.get_statistics(4).direct_write_count;
  constexpr Duration kDuration = 100s;
  for (const TimePoint end_time = get_now() + kDuration; get_now() < end_time;) {
    ASSERT_TRUE(server.write(4, make_data_block(0, ++server.binding_counter)));
    server.runtime.run_for(50ms);
  }
  EXPECT_EQ(server.get_statistics(4).direct_write_count, direct_count);
  EXPECT_LE(std::ssize(sequences), kDuration / server.options.destaging_interval * 11 / 10);
}

/// Returns the bytes that the ring of one of five disks takes while it reads at `priority`.
uint64_t measure_hosted_bytes(IoPriority priority) {
  LoggedServer server(5, /*has_flash=*/false);
  server.restart();
  BlockStore& source = *server.disks[0].store;
  EXPECT_TRUE(server.runtime.run(source.write_blocks(make_extent(1), make_data_blocks(0, 4, 1),
                                                     IoPriority::client, SpaceClass::client)));
  const auto read_repeatedly = [&]() -> Task<void> {
    for (;; co_await sleep_for(1s)) {
      co_await source.read_blocks(make_extent(1), {0, 1, 2, 3}, priority);
    }
  };
  TaskScope reads;
  reads.spawn(read_repeatedly());
  const uint64_t first_bytes = server.get_statistics(0).ring_written_bytes;
  for (uint64_t counter = 1; counter < 2000; ++counter) {
    EXPECT_TRUE(server.write(4, make_data_block(0, counter)));
    server.runtime.run_for(200ms);
  }
  return server.get_statistics(0).ring_written_bytes - first_bytes;
}

TEST(HardDiskLogTest, DiskThatCopiesIsAHostOnlyBriefly) {
  EXPECT_LT(measure_hosted_bytes(IoPriority::evacuation),
            measure_hosted_bytes(IoPriority::scrub) * 2 / 3);
}

TEST(HardDiskLogTest, DeepQueueOnSmallRingsOnlyWaits) {
  constexpr uint32_t kExtentCount = 48;
  LoggedServer server(2, /*has_flash=*/false, /*seed=*/1, /*disk_size=*/kGiB);
  server.options.ring_slot_divisor = WriteLogOptions().ring_slot_divisor;
  server.restart();
  for (uint32_t extent = 0; extent < kExtentCount; ++extent) {
    ASSERT_TRUE(server.write(0, make_data_block(0, 1), make_extent(extent)));
  }
  server.bind_disk(0);
  const uint64_t direct_count = server.get_statistics(0).direct_write_count;
  const auto write_block = [&](uint32_t extent, uint32_t index) -> Task<void> {
    EXPECT_TRUE(co_await server.disks[0].store->write_block(
        make_extent(extent), make_data_block(index, 1000), IoPriority::client, SpaceClass::client));
  };
  const TimePoint start_time = get_now();
  TaskScope writes;
  for (uint32_t index = 0; index < 16; ++index) {
    for (uint32_t extent = 0; extent < kExtentCount; ++extent)
      writes.spawn(write_block(extent, index));
  }
  server.runtime.run(writes.join());
  EXPECT_GT(get_now() - start_time, server.options.maximum_frame_age);
  EXPECT_EQ(server.get_statistics(0).direct_write_count, direct_count);
}

/// Returns the mean write latency in ms of a server with two hard disks, each of which gets 35
/// reads and 35 writes a second. The first 30 s are not measured, and write more than a spill area
/// holds.
double measure_busy_write_latency(bool uses_log) {
  constexpr uint32_t kExtentCount = 16;
  LoggedServer server(2, /*has_flash=*/false, /*seed=*/1, /*disk_size=*/2 * kGiB);
  server.options.ring_slot_divisor = WriteLogOptions().ring_slot_divisor;
  server.options.uses_hard_disks = uses_log;
  server.restart();
  for (const LoggedServer::Disk& disk : server.disks) {
    for (uint32_t extent = 0; extent < kExtentCount; ++extent) {
      EVAC_CHECK(server.runtime.run(disk.store->write_blocks(
          make_extent(extent), make_data_blocks(0, LoggedServer::kExtentBlocks, 1),
          IoPriority::client, SpaceClass::client)));
    }
  }
  const TimePoint measurement_time = get_now() + 30s;
  Duration total_latency{};
  double write_count = 0;
  Random arrivals(1);
  const auto send_request = [&](uint64_t counter) -> Task<void> {
    BlockStore& store = *server.disks[arrivals.draw_below(2)].store;
    const ExtentId extent = make_extent(arrivals.draw_below(kExtentCount));
    const auto index = static_cast<uint32_t>(arrivals.draw_below(LoggedServer::kExtentBlocks));
    const TimePoint start_time = get_now();
    if (arrivals.draw_bool(0.5)) {
      EXPECT_TRUE(co_await store.read_block(extent, index, IoPriority::client));
      co_return;
    }
    EXPECT_TRUE(co_await store.write_block(extent, make_data_block(index, counter),
                                           IoPriority::client, SpaceClass::client));
    if (start_time < measurement_time) co_return;
    total_latency += get_now() - start_time;
    ++write_count;
  };
  TaskScope requests;
  for (uint64_t counter = 2; get_now() < measurement_time + 30s; ++counter) {
    requests.spawn(send_request(counter));
    server.runtime.run_for(from_seconds(-std::log(1 - arrivals.draw_fraction()) / 140));
  }
  server.runtime.run(requests.join());
  EXPECT_EQ(server.get_statistics(0).logged_write_count > 1000, uses_log);
  return to_seconds(total_latency) * 1e3 / write_count;
}

TEST(HardDiskLogTest, BusyServerWithTwoDisksIsNotSlowerThanWithDirectWrites) {
  const double direct_latency_ms = measure_busy_write_latency(/*uses_log=*/false);
  const double logged_latency_ms = measure_busy_write_latency(/*uses_log=*/true);
  EXPECT_LE(logged_latency_ms, direct_latency_ms);
}

TEST(MissingHostTest, HostIsMissingOnlyForTheClusterIdOfItsDisk) {
  const Uuid host{1, 1};
  const Uuid cluster_id{2, 2};
  WriteLog log({});
  log.set_missing_hosts(Uuid{3, 3}, cluster_id, {host});
  EXPECT_TRUE(log.is_host_missing(host));
  EXPECT_TRUE(log.is_host_missing(host, cluster_id));
  EXPECT_FALSE(log.is_host_missing(host, Uuid{4, 4}));
}

TEST(SmallRingTest, WritesDoNotWaitAfterRelocationsHaveUsedUpItsSpareFrames) {
  constexpr uint32_t kRunBlockCount = 7;
  LoggedServer server(3, /*has_flash=*/false, /*seed=*/0, 8 * kMiB);
  // One ring of 28 frames, of which 4 are spare, takes all writes.
  server.options.ring_slot_divisor = 4;
  server.options.turn_time = 1h;
  server.restart();
  server.disks[0].store->set_log_host_eligible(false);
  for (const size_t disk_index : {0, 1}) server.bind_disk(disk_index);
  const auto write_run = [&](size_t disk_index) {
    std::vector<Block> blocks;
    blocks.reserve(kRunBlockCount);
    for (uint32_t index = 0; index < kRunBlockCount; ++index) {
      blocks.push_back(make_data_block(index, ++server.binding_counter));
    }
    return server.runtime.run(server.disks[disk_index].store->write_blocks(
        make_extent(0), std::move(blocks), IoPriority::client, SpaceClass::client));
  };
  server.disks[0].inject_faults({.hang = Hang{}});
  ASSERT_TRUE(write_run(0));
  Duration longest_time{};
  for (int count = 0; count < 20; ++count) {
    const TimePoint start_time = get_now();
    ASSERT_TRUE(write_run(1));
    longest_time = std::max(longest_time, get_now() - start_time);
    server.runtime.run_for(100ms);
  }
  EXPECT_LT(to_seconds(longest_time), 0.3);
}

}  // namespace
}  // namespace evac::write_log_test
