#pragma once

#include "simulation/environment/simulated_cluster.h"

namespace evac::simulation {

enum class FaultKind : uint8_t {
  stop_machine,
  pause_machine,
  isolate_machine,
  cut_link,
  split_network,
  isolate_former_members,
  reset_connections,
  shift_clock,
  stop_map,
  compact_map,
  lose_all_power,
  slow_disk,
  hang_disk,
  // These destroy, damage or move data, so only one of them is active until the cluster is healthy
  // again.
  kill_disk,
  kill_two_disks,
  empty_disk,
  roll_back_disk,
  swap_disks,
  confirm_disk_failure,
  fail_disk_requests,
  corrupt_disk,
};
inline constexpr size_t kFaultKindCount = std::to_underlying(FaultKind::corrupt_disk) + 1;

/// The parameters of one run. Each seed enables another subset of the faults, because a fault that
/// is always present can hide the bugs that need its absence.
struct ScenarioPlan {
  ClusterLayout layout;
  NetworkConditions network;
  MapConditions map;

  size_t client_count = 0;
  size_t workers_per_volume = 0;
  uint32_t volume_block_count = 0;
  uint32_t stripe_width = 1;
  uint32_t stripe_unit_blocks = 1;
  /// Of all volumes. It can exceed that of `layout`.
  uint32_t extent_blocks = 1;
  /// Size of a volume that is written once at the start, to bring the disks close to full.
  uint32_t filler_block_count = 0;
  /// Clients start their requests close to the multiples of this period, so that they collide.
  Duration burst_period{};
  double write_probability = 0;
  double trim_probability = 0;
  /// That a request covers up to the whole volume, and not only up to three blocks.
  double range_probability = 0;
  /// That a worker reads a volume sequentially, which starts the read-ahead of hard disks.
  double scan_probability = 0;
  double cancel_probability = 0;
  Duration io_timeout{};

  Duration fault_phase{};
  Duration operator_interval{};
  size_t disks_per_drain = 0;
  Duration fault_interval{};
  Duration maximum_fault_duration{};
  /// A kind can be listed several times, which makes it more frequent.
  std::vector<FaultKind> fault_kinds;
  /// During the faults, version floors replace the trim records as fast as they can.
  bool is_reclamation_forced = false;

  /// Of all volumes together. It is 0 for even seeds.
  size_t maximum_snapshot_count = 0;
  Duration snapshot_interval{};
  Duration snapshot_writer_timeout{};
  /// The snapshots of the first volume that precede the faults.
  size_t initial_snapshot_count = 0;
  Revision first_revision{1};
  /// A disk that was rolled back later returns with the contents that it had before the rollback.
  bool restores_original_disks = false;
};

/// From this seed on, a fault can outlast the I/O timeout and the expiry of an absent owner.
inline constexpr uint64_t kFirstLongOutageSeed = 1'000'000'000;
/// From this seed up to kFirstSizeLimitSeed, disks return after a rollback.
inline constexpr uint64_t kFirstReturningDiskSeed = 125'000'000;
/// From this seed up to kFirstWriteLogSeed, and as far above kFirstLongOutageSeed, runs reach the
/// limits of sizes.
inline constexpr uint64_t kFirstSizeLimitSeed = 250'000'000;
/// From this seed on, and as far above kFirstLongOutageSeed, the servers have hard disks with a
/// write log.
inline constexpr uint64_t kFirstWriteLogSeed = 500'000'000;
/// Likewise, each server also has a flash device.
inline constexpr uint64_t kFirstFlashSeed = 750'000'000;
/// From this far above kFirstWriteLogSeed and kFirstFlashSeed, the rings are large enough for
/// batches and waiting writers.
inline constexpr uint64_t kLargeRingSeedOffset = 125'000'000;

ScenarioPlan draw_scenario_plan(Simulator& simulator, uint64_t seed);

/// Sleeps for up to a few network round trips.
WaitAwaiter sleep_for_jitter(Simulator& simulator, const ScenarioPlan& plan);
/// Sleeps until shortly after the start of the next burst.
Task<void> wait_for_burst(Simulator& simulator, const ScenarioPlan& plan);

}  // namespace evac::simulation
