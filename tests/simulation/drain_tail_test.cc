// The copies that would end last in a drain: on slow links, repeated, or interrupted.

#include <gmock/gmock.h>

#include "simulation/scripted_extent.h"

namespace evac::simulation::drain_tail_test {
namespace {

class DrainTailTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kBlockCount = 512;
  static constexpr uint64_t kCopySize = uint64_t{kBlockCount} * kBlockSize;

  explicit DrainTailTest(uint32_t extent_blocks = kBlockCount)
      : ScriptedExtentTest({.server_count = 7,
                            .rack_count = 7,
                            .disk_size = 512 * kMiB,
                            .extent_blocks = extent_blocks}) {}

  /// Block `index` gets the value `1 + index % 4`.
  static Task<Result<void>> fill_extent(VolumeClient& client, uint32_t extent_index,
                                        uint32_t block_count = kBlockCount) {
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    for (uint64_t index = 0; index < block_count; ++index) {
      EVAC_CO_TRY(co_await volume->write(extent_index * kCopySize + index * kBlockSize,
                                         make_block(1 + index % 4)));
    }
    co_return {};
  }

  Task<Result<void>> create_full_extent(VolumeClient& client, uint32_t block_count = kBlockCount) {
    extent = {
        EVAC_CO_TRY(co_await create_volume(client, "volume", uint64_t{block_count} * kBlockSize))
            .id,
        0};
    entry = *map.find_entry(extent);
    co_return co_await fill_extent(client, 0, block_count);
  }

  /// Fills every extent of a volume that has a copy on `entry.current[0]`, so that the drain of
  /// that disk measures all servers.
  Task<Result<void>> fill_extents_of_one_disk(VolumeClient& client) {
    constexpr uint32_t kExtentCount = 14;
    extent = {EVAC_CO_TRY(co_await create_volume(client, "volume", kExtentCount * kCopySize)).id,
              0};
    entry = *map.find_entry(extent);
    for (uint32_t index = 0; index < kExtentCount; ++index) {
      if (!map.find_entry({extent.volume, index})->has_member(entry.current[0])) continue;
      EVAC_CO_TRY(co_await fill_extent(client, index));
    }
    co_return {};
  }

  /// Returns once the transition of `extent` is open.
  Task<void> start_drain(VolumeClient& client, std::vector<DiskId> disks, TaskScope& commands) {
    commands.spawn(send_drain(client, std::move(disks)));
    while (!map.find_entry(extent)->is_moving()) co_await sleep_for(100us);
  }

  static Task<void> send_drain(VolumeClient& client, std::vector<DiskId> disks) {
    const auto result = co_await client.get_controllers().call(
        ChangeDisksRequest{DiskAction::drain, std::move(disks)});
    EXPECT_TRUE(result);
  }

  /// Returns the virtual seconds until `entry.current` has changed.
  Task<double> wait_for_cutover() {
    const TimePoint start_time = get_now();
    while (map.find_entry(extent)->current == entry.current) co_await sleep_for(10ms);
    co_return to_seconds(get_now() - start_time);
  }

  void limit_link(DiskId disk, double bytes_per_second) {
    fabric.limit_bandwidth(get_server(disk).get_host(), bytes_per_second);
  }

  /// Fails the polls of all moves every 12 s.
  Task<void> reset_controller_connections() {
    while (true) {
      co_await sleep_for(12s);
      for (const Machine& controller : cluster.get_controllers())
        fabric.reset_connections(controller.get_host(), 1);
    }
  }

  void drain_beside_slow_catch_up(bool has_resets);

  DiskId get_target() const { return map.find_entry(extent)->get_active_members().back(); }

  void expect_complete_copy(DiskId disk, uint64_t size_bytes = kCopySize) {
    for (uint8_t value = 1; value <= 4; ++value) {
      EXPECT_GE(find_pages(disk, value).size(), size_bytes / 4 / kPageSize) << int{value};
    }
  }
};

TEST_F(DrainTailTest, LastWaveReplacesTwoFlaggedCopiesInOneMove) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_full_extent(client));
    TaskScope commands;
    co_await start_drain(client, {entry.current[0], entry.current[1]}, commands);
    co_await wait_for_cutover();
    const ReplicaSet disks = map.find_entry(extent)->current;
    EXPECT_FALSE(contains_disk(disks, entry.current[0]) || contains_disk(disks, entry.current[1]));
    for (const DiskId disk : disks) expect_complete_copy(disk);
    co_return {};
  });
}

class SecondSourceTest : public DrainTailTest {
 protected:
  static constexpr uint32_t kLargeBlockCount = 2048;
  static constexpr uint64_t kLargeCopySize = uint64_t{kLargeBlockCount} * kBlockSize;
  static constexpr double kLinkRate = 6e6;

  SecondSourceTest() : DrainTailTest(kLargeBlockCount) {}

  /// Drains `entry.current[0]` in one transition, and returns its virtual seconds.
  Task<double> drain_over_slow_links(VolumeClient& client) {
    for (const DiskId disk : entry.current) limit_link(disk, kLinkRate);
    TaskScope commands;
    co_await start_drain(client, {entry.current[0]}, commands);
    target_ = get_target();
    const auto epoch = std::to_underlying(map.find_entry(extent)->epoch);
    const double seconds = co_await wait_for_cutover();
    EXPECT_EQ(std::to_underlying(map.find_entry(extent)->epoch), epoch + 1);
    expect_complete_copy(target_, kLargeCopySize - 4 * kBlockSize);
    co_return seconds;
  }

  /// The second source begins with the last blocks.
  static Task<Result<void>> write_last_block(VolumeClient& client, uint8_t value) {
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    co_return co_await volume->write(kLargeCopySize - kBlockSize, make_block(value));
  }

  /// Both values of `member_index` must run, because either member can be the second source.
  void drain_beside_corrupt_member(size_t member_index) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_full_extent(client, kLargeBlockCount));
      EVAC_CO_TRY(co_await write_last_block(client, 5));
      corrupt_blocks(entry.current[0], 5);
      corrupt_blocks(entry.current[member_index], 5);
      co_await drain_over_slow_links(client);
      EXPECT_GE(find_pages(target_, 5).size(), kBlockSize / kPageSize);
      co_return {};
    });
  }

  /// Makes `entry.current[1]` the first source of one copy, and `entry.current[2]` the second.
  /// Each block must be copied once, and no poll may fail.
  Task<Result<DiskId>> copy_without_retry(VolumeClient& client) {
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    for (const DiskId disk : entry.current) limit_link(disk, kLinkRate);
    const SynchronizeRequest request{.preferred_source = entry.current[1], .ignores_pause = true};
    const TimePoint start_time = get_now();
    while (true) {
      const auto response =
          EVAC_CO_TRY(co_await call_replica(client, target, Generation::none, request));
      if (!response.is_complete) continue;
      EXPECT_EQ(response.copied_block_count, kLargeBlockCount);
      EXPECT_FALSE(response.possible_holders);
      break;
    }
    EXPECT_LT(to_seconds(get_now() - start_time), kLargeCopySize / kLinkRate);
    co_return target;
  }

 private:
  DiskId target_ = DiskId::none;
};

TEST_F(SecondSourceTest, CopyOnSlowLinksPullsFromBothHealthyMembers) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_full_extent(client, kLargeBlockCount));
    const double seconds = co_await drain_over_slow_links(client);
    EXPECT_LT(seconds, kLargeCopySize / kLinkRate);
    co_return {};
  });
}

TEST_F(SecondSourceTest, BlockThatOnlyThirdMemberHasIsCopied) { drain_beside_corrupt_member(1); }

TEST_F(SecondSourceTest, BlockThatOnlySecondMemberHasIsCopied) { drain_beside_corrupt_member(2); }

TEST_F(SecondSourceTest, FirstSourceSuppliesBlockThatIsOutdatedOnSecondSource) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_full_extent(client, kLargeBlockCount));
    EVAC_CO_TRY(co_await write_last_block(client, 5));
    const Generation generation = map.find_volume(extent.volume)->generation;
    const Buffer data = make_block(6);
    const Block block{kLargeBlockCount - 1,
                      {std::to_underlying(generation), 1'000'000},
                      compute_crc32c(data.get_span()),
                      data};
    for (const DiskId disk : {entry.current[0], entry.current[1]}) {
      EVAC_CO_TRY(
          co_await call_replica(client, disk, generation, WriteBlockRequest{.block = block}));
    }
    corrupt_blocks(entry.current[0], 6);
    const DiskId target = EVAC_CO_TRY(co_await copy_without_retry(client));
    EXPECT_GE(find_pages(target, 6).size(), kBlockSize / kPageSize);
    EXPECT_THAT(find_pages(target, 5), testing::IsEmpty());
    // A read of the flagged member would have found the damage, and had the block rewritten.
    co_await sleep_for(kStartTime);
    EXPECT_THAT(find_pages(entry.current[0], 6), testing::IsEmpty());
    co_return {};
  });
}

TEST_F(DrainTailTest, CopyLeavesTargetWhoseLinkIsMuchSlowerThanThoseOfOtherServers) {
  script_timeout = 10min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await fill_extents_of_one_disk(client));
    const DiskId flagged = entry.current[0];
    for (const auto& [disk, record] : map.get_disks()) limit_link(disk, 5e6);
    TaskScope commands;
    co_await start_drain(client, {flagged}, commands);
    const DiskId slow_target = get_target();
    limit_link(slow_target, 3e5);
    // That link alone takes 112 s for one extent.
    const TimePoint start_time = get_now();
    while (!map.get_disk_extents(flagged).empty()) co_await sleep_for(100ms);
    EXPECT_LT((get_now() - start_time) / 1s, 100);
    EXPECT_FALSE(map.find_entry(extent)->has_member(slow_target));
    const ReplicaSet disks = map.find_entry(extent)->current;
    for (const DiskId disk : disks) expect_complete_copy(disk);
    co_return {};
  });
}

void DrainTailTest::drain_beside_slow_catch_up(bool has_resets) {
  script_timeout = 30min;
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await fill_extents_of_one_disk(client));
    const DiskId slow_member = entry.current[1];
    get_server(slow_member).pause_process();
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await fill_extent(client, 0));
    // The missed writes take that link 112 s.
    for (const auto& [disk, record] : map.get_disks())
      limit_link(disk, disk == slow_member ? 3e5 : 5e6);
    get_server(slow_member).resume_process();
    co_await sleep_for(kStartTime);
    EXPECT_TRUE(contains_disk(map.find_entry(extent)->get_write_set(), slow_member));
    const TimePoint start_time = get_now();
    co_await send_drain(client, {entry.current[0]});
    TaskScope resets;
    if (has_resets) resets.spawn(reset_controller_connections());
    while (map.find_entry(extent)->has_member(entry.current[0])) co_await sleep_for(100ms);
    EXPECT_LT((get_now() - start_time) / 1s, 100);
    const ReplicaSet disks = map.find_entry(extent)->current;
    EXPECT_FALSE(contains_disk(disks, slow_member));
    for (const DiskId disk : disks) expect_complete_copy(disk);
    co_return {};
  });
}

TEST_F(DrainTailTest, DrainReplacesMemberThatFetchesMissedWritesSlowly) {
  drain_beside_slow_catch_up(false);
}

TEST_F(DrainTailTest, FailedPollsDoNotHideSlowMember) { drain_beside_slow_catch_up(true); }

TEST_F(DrainTailTest, ChangeOfSourceEndsBatchOnLinkThatHasBecomeSlow) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_full_extent(client));
    const DiskId target = EVAC_CO_TRY(co_await open_transition(client));
    const auto poll_copy = [&](DiskId source) {
      return call_replica(
          client, target, Generation::none,
          SynchronizeRequest{.priority = IoPriority::repair, .preferred_source = source});
    };
    limit_link(entry.current[1], 4e6);
    for (int poll_count = 0; poll_count < 2; ++poll_count) {
      EVAC_CO_TRY(co_await poll_copy(entry.current[1]));
    }
    // Even the present chunks would take several polls.
    limit_link(entry.current[1], 4e4);
    int poll_count = 1;
    while (!EVAC_CO_TRY(co_await poll_copy(entry.current[2])).is_complete) ++poll_count;
    EXPECT_LE(poll_count, 3);
    co_return {};
  });
}

class LateSourceTest : public DrainTailTest {
 protected:
  /// Pauses the only healthy member at the start of a copy, and returns the virtual seconds from
  /// then to the cutover. A flagged source would take over 30 s.
  double drain_after_pause(Duration pause) {
    double seconds = 0;
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_full_extent(client, kBlockCount / 2));
      limit_link(entry.current[0], 5e5);
      limit_link(entry.current[1], 5e5);
      TaskScope commands;
      co_await start_drain(client, {entry.current[0], entry.current[1]}, commands);
      get_server(entry.current[2]).pause_process();
      co_await sleep_for(pause);
      get_server(entry.current[2]).resume_process();
      seconds = co_await wait_for_cutover();
      co_return {};
    });
    return seconds;
  }
};

TEST_F(LateSourceTest, CopyWaitsForLateTableOfPreferredSource) {
  EXPECT_LT(drain_after_pause(300ms), 3);
}

TEST_F(LateSourceTest, CopyReturnsToPreferredSourceThatHasFailedOnce) {
  EXPECT_LT(drain_after_pause(600ms), 25);
}

TEST_F(DrainTailTest, CopyThatProgressesBetweenNewEpochsIsNeverBlocked) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_full_extent(client));
    TaskScope commands;
    co_await start_drain(client, {entry.current[0]}, commands);
    limit_link(get_target(), 4e5);
    uint64_t blocked_count = 0;
    for (int epoch_count = 0; epoch_count < 12; ++epoch_count) {
      for (const TimePoint end_time = get_now() + 7s; get_now() < end_time;) {
        co_await sleep_for(10ms);
        blocked_count += map.get_leader()->blocked.extent_count;
      }
      const ExtentEntry moving = *map.find_entry(extent);
      EVAC_CHECK(moving.is_moving());
      EVAC_CO_TRY(co_await commit_entry(moving.add_synchronized_members({})));
    }
    EXPECT_EQ(blocked_count, 0);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::drain_tail_test
