#include <gtest/gtest.h>

#include "support/logged_server.h"

namespace evac::log_replay_test {
namespace {

constexpr size_t kFlash = 1;

/// One hard disk, which has logged version 5 of block 0 over a stored version 4.
class LogReplayTest : public testing::Test, public LoggedServer {
 protected:
  LogReplayTest() : LoggedServer(1, /*has_flash=*/true) {
    options.uses_hard_disks = false;
    restart();
    EVAC_CHECK(write(0, make_data_block(0, 4)).has_value());
    bind_disk(0);
    EVAC_CHECK(write(0, make_data_block(0, 5)).has_value());
    EVAC_CHECK(get_statistics(0).dirty_block_count == 1);
  }

  BlockStore& get_store() { return *disks[0].store; }
  BlockInfo get_info() { return get_store().get_block_info(make_extent(0), 0); }

  void restart_unwritable() {
    disks[0].faults.write_error_rate = 1;
    restart();
    disks[0].faults.write_error_rate = 0;
  }
  void heal_disk() {
    disks[0].inject_faults({.heal = true});
    runtime.run_for(3s);
  }

  void expect_version(uint64_t counter) {
    const Result<Block> block = read(0, 0);
    ASSERT_TRUE(block) << block.error().message;
    EXPECT_EQ(block->version.minor, counter);
    EXPECT_TRUE(has_expected_data(*block));
    EXPECT_FALSE(get_store().is_salvaged());
  }
};

TEST_F(LogReplayTest, UnwritableDiskServesItsFramesAndKeepsThemInTheRing) {
  for (int count = 0; count < 2; ++count) {
    restart_unwritable();
    runtime.run_for(5min);
    expect_version(5);
    EXPECT_TRUE(log->has_bindings());
  }
  heal_disk();
  EXPECT_FALSE(log->has_bindings());
  disks[kFlash].is_absent = true;
  restart();
  expect_version(5);
}

TEST_F(LogReplayTest, UnwritableDiskOpensAfterItsFramesWereDestaged) {
  runtime.run_for(3s);
  restart_unwritable();
  expect_version(5);
  heal_disk();
  bind_disk(0);
}

TEST_F(LogReplayTest, UnwritableDiskOpensWithoutTheRingThatItShouldGet) {
  options.uses_hard_disks = true;
  restart_unwritable();
  expect_version(5);
  EXPECT_EQ(get_statistics(0).ring_state, RingState::none);
  restart();
  EXPECT_NE(get_statistics(0).ring_state, RingState::none);
}

TEST_F(LogReplayTest, DamagedFrameIsCorruptWhileItIsOnlyInMemory) {
  const uint64_t offset = std::next(list_frames(disks[kFlash]).rbegin())->second.first;
  disks[kFlash].image->corrupt_byte(offset + kPageSize);
  restart_unwritable();
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(get_info().version.minor, 5);
    EXPECT_EQ(get_info().state, BlockState::corrupt);
    EXPECT_EQ(read(0, 0).error().code, ErrorCode::corrupt);
    EXPECT_TRUE(
        runtime.run(get_store().read_blocks(make_extent(0), {0}, IoPriority::repair)).empty());
    EXPECT_EQ(get_store().list_corrupt_extents(), std::vector{make_extent(0)});
    EXPECT_EQ(get_store().get_summary(make_extent(0)).data_block_count, 2);
    heal_disk();
  }
}

TEST_F(LogReplayTest, DropCancelsFramesThatAreOnlyInMemory) {
  // The numbers of these frames in the ring exceed their count.
  for (uint64_t counter = 6; counter < 9; ++counter) {
    ASSERT_TRUE(write(0, make_data_block(0, counter)));
  }
  restart_unwritable();
  get_store().drop_extent(make_extent(0));
  EXPECT_EQ(get_info().version, Version{});
  heal_disk();
  ASSERT_TRUE(write(0, make_data_block(0, 10)));
  bind_disk(0);
  ASSERT_TRUE(write(0, make_data_block(0, 11)));
  restart();
  expect_version(11);
}

TEST_F(LogReplayTest, FloorWaitsForFramesThatAreOnlyInMemory) {
  restart_unwritable();
  EXPECT_FALSE(runtime.run(get_store().raise_floor(make_extent(0), {1, 100})));
  heal_disk();
  EXPECT_TRUE(runtime.run(get_store().raise_floor(make_extent(0), {1, 100})));
  restart();
  expect_version(5);
}

TEST_F(LogReplayTest, DiskWithMissingRingOpensOnlyAsDurablySalvaged) {
  disks[kFlash].is_absent = true;
  disks[0].faults.write_error_rate = 1;
  start_restart();
  runtime.run_for(2min);
  EXPECT_EQ(disks[0].store, nullptr);
  disks[0].faults.write_error_rate = 0;
  restart();
  restart_unwritable();
  EXPECT_TRUE(get_store().is_salvaged());
}

TEST_F(LogReplayTest, LateReplayAfterCancellationDoesNotCountAsComplete) {
  const auto get_cause = [&] { return get_store().get_records().list_records().begin()->second; };
  disks[kFlash].is_absent = true;
  restart();
  EXPECT_EQ(get_cause(), kMissingRingCause);
  ASSERT_TRUE(runtime.run(get_store().erase_versions(make_extent(0), {get_info()})));
  disks[kFlash].is_absent = false;
  restart();
  ASSERT_TRUE(get_store().is_salvaged());
  EXPECT_NE(get_cause(), kMissingRingCause);
}

TEST_F(LogReplayTest, StopIsCleanOnlyIfEveryDiskIsKnownToBeUnbound) {
  const Uuid uuid = get_store().get_uuid();
  disks[0].is_absent = true;
  restart();
  EXPECT_FALSE(log->check_disks_unbound());
  log->add_disks({uuid});
  EXPECT_FALSE(log->check_disks_unbound());
  runtime.run(open_disk(disks[0]));
  EXPECT_TRUE(log->check_disks_unbound());
  disks[0].store.reset();
  log->add_disks({uuid});
  EXPECT_TRUE(log->check_disks_unbound());
  runtime.run(open_disk(disks[0]));
  bind_disk(0);
  EXPECT_FALSE(log->check_disks_unbound());
  disks[0].store.reset();
  EXPECT_FALSE(log->check_disks_unbound());
}

TEST(LogStopTest, WritesWaitUntilTheStoppingDiskHasStoredItsFrames) {
  LoggedServer server(1, /*has_flash=*/true);
  server.restart();
  server.bind_disk(0);
  for (uint32_t index = 0; index < 16; ++index) {
    ASSERT_TRUE(server.write(0, make_data_block(index, 5)));
  }
  ASSERT_EQ(server.get_statistics(0).dirty_block_count, 16);
  server.log->request_stop();
  ASSERT_TRUE(server.write(0, make_data_block(16, 5)));
  EXPECT_EQ(server.get_statistics(0).dirty_block_count, 0);
}

/// The volume has had a snapshot, so its overwrites are in another layer than the stored blocks.
TEST(FullDiskReplayTest, StoresOverwritesOnceItKnowsTheLayers) {
  LoggedServer server(1, /*has_flash=*/true, /*seed=*/0, 16 * kMiB, 32 * kMiB);
  server.options.uses_hard_disks = false;
  server.options.destaging_interval = 1h;
  server.restart();
  const std::unique_ptr<BlockStore>& store = server.disks[0].store;
  // The first write outside the base layer is direct, because it changes the superblock.
  Block first_block = make_data_block(32, 1);
  first_block.layer = Layer{1};
  ASSERT_TRUE(server.write(0, first_block));
  server.bind_disk(0);
  for (uint32_t number = 0; server.runtime.run(
           store->write_block(make_extent(number / 32), make_data_block(number % 32, 100),
                              IoPriority::repair, SpaceClass::repair));
       ++number) {
  }
  const auto table = std::make_shared<LayerTable>();
  table->set_layers(make_extent(0).volume, {.head = Layer{1}});
  store->set_layer_table(table);
  server.runtime.run(store->start_read_back()).value();
  const uint64_t used_bytes = store->get_usage().used_bytes;
  for (uint32_t index = 0; index < 32; ++index) {
    Block block = make_data_block(index, 101);
    block.layer = Layer{1};
    ASSERT_TRUE(server.write(0, block));
  }
  ASSERT_EQ(server.get_statistics(0).dirty_block_count, 32);
  const auto expect_overwrites = [&] {
    for (uint32_t index = 0; index < 32; ++index) {
      const Result<Block> block = server.read(0, index);
      ASSERT_TRUE(block);
      EXPECT_EQ(block->version.minor, 101);
      EXPECT_TRUE(has_expected_data(*block));
    }
  };
  // The second opening finds no free slot at all, as after any opening of release 0.4.
  for (int count = 0; count < 2; ++count) {
    server.restart();
    EXPECT_TRUE(server.log->has_bindings());
    expect_overwrites();
  }
  store->set_layer_table(table);
  server.runtime.run_for(3s);
  EXPECT_FALSE(server.log->has_bindings());
  EXPECT_EQ(store->get_usage().used_bytes, used_bytes);
  server.disks[1].is_absent = true;
  server.restart();
  expect_overwrites();
}

}  // namespace
}  // namespace evac::log_replay_test
