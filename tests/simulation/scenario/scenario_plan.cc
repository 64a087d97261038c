#include "simulation/scenario/scenario_plan.h"

namespace evac::simulation {
namespace {

/// Bounds the CPU time of a run, whatever its length in virtual time.
constexpr int kBurstCount = 60;

template <typename T>
T draw_option(Simulator& simulator, std::initializer_list<T> options) {
  return simulator.draw_element(options);
}

ClusterLayout draw_layout(Simulator& simulator) {
  ClusterLayout layout;
  layout.server_count = draw_option(simulator, {4, 4, 5, 5, 6, 7});
  layout.rack_count = draw_option<size_t>(simulator, {4, layout.server_count});
  layout.disks_per_server = draw_option(simulator, {1, 1, 2});
  layout.shards_per_server = draw_option<size_t>(simulator, {1, layout.disks_per_server});
  layout.disk_model =
      draw_option(simulator, {DiskModel::none, DiskModel::none, DiskModel::ssd, DiskModel::hdd});
  layout.maximum_disk_latency = simulator.draw_duration(100us, 20ms);
  layout.disk_size = 8 * kMiB;
  layout.keeps_runtime_files = true;
  layout.volume_id_source = draw_volume_id;
  // Only large extents are synchronized by digest.
  layout.extent_blocks = draw_option(simulator, {1, 2, 4, 8, 128});
  layout.settings.is_rebalancing_enabled = simulator.get_random().draw_bool(0.5);
  layout.settings.grace_period = draw_option<Duration>(simulator, {200ms, 2s, 10min});
  layout.settings.scrub_period = draw_option<Duration>(simulator, {10s, 14 * 24h});
  if (simulator.get_random().draw_bool(0.3)) {
    ResolutionTiming& timing = layout.resolution_timing;
    timing.minimum_hedge_delay = simulator.draw_duration(20ms, timing.minimum_hedge_delay);
    timing.straggler_timeout = simulator.draw_duration(1ms, timing.straggler_timeout);
    timing.replacement_interval = simulator.draw_duration(10ms, timing.replacement_interval);
  }
  return layout;
}

void add_write_log(Simulator& simulator, ClusterLayout& layout) {
  layout.disk_model = DiskModel::hdd;
  layout.disks_per_server = draw_option(simulator, {2, 2, 3});
  layout.shards_per_server = draw_option<size_t>(simulator, {1, layout.disks_per_server});
  layout.write_log = {.uses_hard_disks = true,
                      .ring_slot_divisor = draw_option(simulator, {4U, 6U}),
                      .host_replacement_interval = draw_option<Duration>(simulator, {2s, 15s}),
                      .binding_lead_time = 1s,
                      .idle_timeout = draw_option<Duration>(simulator, {3s, 1min, 1min}),
                      .destaging_interval = draw_option<Duration>(simulator, {200ms, 2s, 2s}),
                      .maximum_frame_count = draw_option<size_t>(simulator, {8, 1024}),
                      .stall_penalty = 2s};
}

NetworkConditions draw_network_conditions(Simulator& simulator) {
  return {.minimum_latency = 50us,
          .maximum_latency = simulator.draw_duration(200us, 20ms),
          .spike_probability = draw_option(simulator, {0.0, 0.002, 0.02, 0.1}),
          .maximum_spike = draw_option<Duration>(simulator, {50ms, 400ms, 2s}),
          .short_write_probability = draw_option(simulator, {0.0, 0.1})};
}

std::vector<FaultKind> draw_fault_kinds(Simulator& simulator) {
  std::vector<FaultKind> kinds = {FaultKind::stop_machine};
  for (size_t index = 0; index < kFaultKindCount; ++index) {
    const auto kind = static_cast<FaultKind>(index);
    // These end the disk faults of a run or stall all of it, so they get fewer runs.
    const bool is_rare = kind == FaultKind::kill_two_disks || kind == FaultKind::corrupt_disk ||
                         kind == FaultKind::lose_all_power;
    if (!simulator.get_random().draw_bool(is_rare ? 0.2 : 0.5)) continue;
    kinds.insert(kinds.end(), is_rare ? 1 : draw_option(simulator, {1, 2, 5}), kind);
  }
  return kinds;
}

void add_snapshots(Simulator& simulator, ScenarioPlan& plan) {
  // Without snapshots, a disk holds three volumes of the largest size.
  constexpr size_t kDiskBlockCount = 72;
  const size_t disk_multiple = plan.filler_block_count == 0 ? 2 : 1;
  plan.layout.disk_size *= disk_multiple;
  plan.maximum_snapshot_count =
      std::min(draw_option<size_t>(simulator, {1, 3, 6}),
               disk_multiple * kDiskBlockCount / plan.volume_block_count - 3);
  plan.snapshot_interval = plan.fault_phase / draw_option(simulator, {5, 15, 40});
  plan.snapshot_writer_timeout = draw_option<Duration>(simulator, {100ms, 1s, 5s});
}

/// Gives the run the large revisions of a rebuilt map, and small pages. With snapshots, it has one
/// block whose versions are about as many as a volume permits.
void add_size_limits(Simulator& simulator, ScenarioPlan& plan) {
  plan.first_revision = Revision{1'800'000'000'000'000};
  plan.layout.record_page_bytes = draw_option<size_t>(simulator, {1, 1, 512});
  if (plan.maximum_snapshot_count == 0) return;
  plan.layout.disk_size = 64 * kMiB;
  // An extent retains at most eight times its size.
  plan.extent_blocks = plan.layout.extent_blocks = draw_option(simulator, {64, 128});
  plan.filler_block_count = 0;
  plan.volume_block_count = 1;
  plan.write_probability = 0.7;
  // The final snapshot must succeed beside creations whose outcome is unknown.
  plan.maximum_snapshot_count = kMaximumBoundaryCount - 4;
  plan.initial_snapshot_count = plan.maximum_snapshot_count - simulator.get_random().draw_below(8);
  plan.snapshot_interval = plan.fault_phase / 40;
}

void add_returning_disks(ScenarioPlan& plan) {
  plan.restores_original_disks = true;
  std::erase_if(plan.fault_kinds, [](FaultKind kind) { return kind >= FaultKind::kill_disk; });
  plan.fault_kinds.insert(plan.fault_kinds.end(), plan.fault_kinds.size(),
                          FaultKind::roll_back_disk);
  // An overwrite or a move would hide the write that returns.
  plan.volume_block_count = 24;
  plan.write_probability = 0.15;
  plan.range_probability = 0;
  plan.operator_interval *= 10;
  plan.maximum_fault_duration = 200ms;
  // The original returns only after the cluster has recovered from the rollback.
  plan.fault_phase += 10s;
  plan.burst_period = plan.fault_phase / kBurstCount;
}

/// The rings get at least kMinimumQueueingRingSize frames.
void enlarge_rings(ScenarioPlan& plan) {
  plan.layout.disk_size = 64 * kMiB;
  plan.filler_block_count = 0;
}

}  // namespace

ScenarioPlan draw_scenario_plan(Simulator& simulator, uint64_t seed) {
  ScenarioPlan plan{.layout = draw_layout(simulator),
                    .network = draw_network_conditions(simulator)};
  if (seed % kFirstLongOutageSeed >= kFirstWriteLogSeed) add_write_log(simulator, plan.layout);
  if (seed % kFirstLongOutageSeed >= kFirstFlashSeed) {
    plan.layout.has_flash = true;
    plan.layout.write_log->uses_hard_disks = simulator.get_random().draw_bool(0.7);
  }
  plan.map = {.fault_probability = draw_option(simulator, {0.0, 0.01, 0.05}),
              .watch_lag_probability = draw_option(simulator, {0.0, 0.05, 0.3})};
  plan.client_count = draw_option(simulator, {2, 3, 4});
  plan.workers_per_volume = draw_option(simulator, {1, 2, 3});
  plan.volume_block_count = draw_option(simulator, {1, 2, 4, 8, 12, 24});
  if (simulator.get_random().draw_bool(0.1) && plan.layout.disks_per_server == 1 &&
      plan.layout.extent_blocks * kBlockSize < plan.layout.disk_size) {
    const size_t block_capacity = plan.layout.server_count * plan.layout.disk_size / kBlockSize / 3;
    plan.filler_block_count = block_capacity * (60 + simulator.get_random().draw_below(30)) / 100;
  }
  plan.write_probability = draw_option(simulator, {0.03, 0.15, 0.4, 0.7});
  plan.trim_probability = draw_option(simulator, {0.1, 0.1, 0.6});
  plan.cancel_probability = draw_option(simulator, {0.0, 0.02, 0.2});
  plan.io_timeout = draw_option<Duration>(simulator, {300ms, 2s, 30s});
  plan.fault_phase = simulator.draw_duration(3s, 20s);
  plan.burst_period = plan.fault_phase / kBurstCount;
  plan.operator_interval = simulator.draw_duration(100ms, 2s);
  plan.disks_per_drain = draw_option(simulator, {1, 1, 2, 3});
  plan.fault_interval = plan.fault_phase / draw_option(simulator, {4, 10, 25, 60});
  plan.maximum_fault_duration = draw_option<Duration>(simulator, {200ms, 1500ms, 5s});
  plan.fault_kinds = draw_fault_kinds(simulator);
  plan.layout.encrypts_disks = simulator.get_random().draw_bool(0.25);
  plan.is_reclamation_forced = simulator.get_random().draw_bool(0.5);
  plan.range_probability = draw_option(simulator, {0.0, 0.05, 0.3});
  plan.scan_probability = draw_option(simulator, {0.0, 0.02, 0.1});
  // Read-ahead needs hard disks and a stream of 16 blocks.
  if (plan.layout.disk_model == DiskModel::hdd && plan.scan_probability > 0 &&
      simulator.get_random().draw_bool(0.5)) {
    plan.volume_block_count = 24;
  }
  plan.stripe_width = draw_option(simulator, {1, 1, 2, 3});
  plan.stripe_unit_blocks =
      std::min(draw_option(simulator, {1U, 2U, 4U}), plan.layout.extent_blocks);
  plan.extent_blocks = plan.layout.extent_blocks;
  if (seed % 2 == 1 && plan.extent_blocks <= 8) plan.layout.extent_blocks = 1;
  if (seed >= kFirstLongOutageSeed) {
    plan.fault_phase = simulator.draw_duration(30s, 150s);
    plan.burst_period = plan.fault_phase / kBurstCount;
    plan.operator_interval *= 8;
    plan.fault_interval = plan.fault_phase / draw_option(simulator, {2, 4, 10});
    plan.maximum_fault_duration = plan.fault_phase;
  }
  if (seed >= kFirstReturningDiskSeed && seed < kFirstSizeLimitSeed) add_returning_disks(plan);
  if (seed % 2 == 1) add_snapshots(simulator, plan);
  if (const uint64_t number = seed % kFirstLongOutageSeed; number >= kFirstWriteLogSeed) {
    if (number % (kFirstFlashSeed - kFirstWriteLogSeed) >= kLargeRingSeedOffset)
      enlarge_rings(plan);
  } else if (number >= kFirstSizeLimitSeed) {
    add_size_limits(simulator, plan);
  }
  return plan;
}

WaitAwaiter sleep_for_jitter(Simulator& simulator, const ScenarioPlan& plan) {
  const Duration step = plan.network.maximum_latency + plan.layout.maximum_disk_latency;
  return sleep_for(simulator.draw_duration(10us, 2 * step));
}

Task<void> wait_for_burst(Simulator& simulator, const ScenarioPlan& plan) {
  co_await sleep_for(plan.burst_period - simulator.get_elapsed() % plan.burst_period);
  co_await sleep_for_jitter(simulator, plan);
}

}  // namespace evac::simulation
