#include "controller/moves/move_scheduler.h"

#include "base/log.h"

namespace evac {
namespace {

constexpr Duration kPollInterval = 50ms;
/// The queues are rebuilt at this interval, plus a time per candidate that bounds the CPU share.
constexpr Duration kRebuildInterval = 250ms;
constexpr Duration kRebuildIntervalPerCandidate = 10us;

constexpr size_t kMaximumMoves = 32768;
/// More moves started at once would fill the thread's ready queue, and delay heartbeats.
constexpr size_t kMaximumPlanningMoves = 1536;
/// A busy leader starts no move while a ready task waits longer than this for the thread.
constexpr Duration kMaximumQueueingDelay = 25ms;
constexpr size_t kExtentsPerRound = 2048;

constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kMaximumRetryDelay = 2s;
constexpr Duration kRetryDelayPerDeferral = 200us;
/// After this many failures in a row, an extent is reported as blocked whatever the cause.
constexpr uint32_t kBlockingFailureCount = 8;

}  // namespace

Task<void> MoveScheduler::run() {
  TaskScope rebalancing;
  rebalancing.spawn(rebalancer_.run());
  std::optional<std::tuple<uint64_t, bool, bool>> seen_conditions;
  TimePoint rebuild_time;
  TimePoint earliest_rebuild_time;
  while (true) {
    co_await progressed_.wait_for(kPollInterval);
    erase_ended_moves();
    if (!controller_.fleet.has_all_heartbeats() || !controller_.check_reconciled()) continue;

    const Settings settings = controller_.get_map().get_settings();
    const std::tuple conditions(controller_.fleet.get_condition_changes(),
                                settings.is_evacuation_paused, settings.is_rebalancing_enabled);
    const bool have_conditions_changed = conditions != seen_conditions;
    if (have_conditions_changed || !moves_.empty() || !deferrals_.empty()) {
      rebalancer_.interrupt_moves();
    }
    if (get_now() >= (have_conditions_changed ? earliest_rebuild_time : rebuild_time)) {
      seen_conditions = conditions;
      co_await rebuild_queues(have_conditions_changed);
      const Duration pause = kRebuildIntervalPerCandidate * candidate_count_;
      earliest_rebuild_time = get_now() + pause / 4;
      rebuild_time = get_now() + kRebuildInterval + pause;
    }
    if (!co_await is_thread_saturated()) start_moves();
  }
}

Task<bool> MoveScheduler::is_thread_saturated() const {
  if (!controller_.is_busy_with_moves()) co_return false;
  const TimePoint start_time = get_now();
  co_await sleep_until(start_time);
  co_return get_now() > start_time + kMaximumQueueingDelay;
}

void MoveScheduler::erase_ended_moves() {
  for (const ExtentId extent : std::exchange(ended_moves_, {})) {
    erase_move(extent);
    if (deferrals_.contains(extent)) continue;
    if (const auto urgency = classify(extent)) {
      queues_[std::to_underlying(*urgency)].push_back(extent);
    }
  }
}

std::optional<Urgency> MoveScheduler::classify(ExtentId extent) const {
  const ExtentEntry* entry = controller_.get_map().find_entry(extent);
  if (entry == nullptr) return std::nullopt;
  const auto urgency = classify_extent(controller_.fleet, controller_.get_map(), extent, *entry);
  return urgency == Urgency::completion && rebalancer_.is_moving(extent) ? std::nullopt : urgency;
}

Task<void> MoveScheduler::find_misplaced_extents() {
  const Fleet& fleet = controller_.fleet;
  const MapState& state = controller_.get_map();
  const Placement placement(fleet, state);
  const uint64_t relocation_count = fleet.get_relocation_count();
  ExtentSet misplaced;
  LoopSlicer slicer(kExtentsPerRound);
  for (ExtentId extent{}; extent.volume <= state.get_last_volume_id();) {
    if (const ExtentEntry* entry = state.find_entry(extent)) {
      if (placement.has_shared_server(entry->current)) misplaced.insert(extent);
      ++extent.index;
    } else {
      extent = {VolumeId{std::to_underlying(extent.volume) + 1}, 0};
    }
    if (slicer.add_steps(1)) co_await yield_round();
  }
  misplaced_extents_ = std::move(misplaced);
  scanned_relocation_count_ = relocation_count;
}

Task<std::vector<ExtentId>> MoveScheduler::collect_candidates() {
  const Fleet& fleet = controller_.fleet;
  const MapState& state = controller_.get_map();
  if (scanned_relocation_count_ != fleet.get_relocation_count() && misplacement_scan_.is_empty()) {
    misplacement_scan_.spawn(find_misplaced_extents());
  }
  std::vector<ExtentId> candidates(misplaced_extents_.begin(), misplaced_extents_.end());
  const auto add_candidates = [&](const ExtentSet& extents) {
    candidates.insert(candidates.end(), extents.begin(), extents.end());
    return extents.size();
  };
  add_candidates(state.get_moving_extents());
  LoopSlicer slicer(8 * kExtentsPerRound);
  // NOLINTNEXTLINE(modernize-loop-convert): disks are added while this task is suspended.
  for (size_t index = 0; index < fleet.get_disks().size(); ++index) {
    const DiskRecord& record = fleet.get_disks()[index].record;
    if (record.is_online() && !record.is_slow && !record.is_flagged()) continue;
    if (slicer.add_steps(add_candidates(state.get_disk_extents(record.id)))) co_await yield_round();
  }
  co_return candidates;
}

/// An extent can be queued more than once; start_moves checks each element again.
Task<void> MoveScheduler::rebuild_queues(bool have_conditions_changed) {
  if (have_conditions_changed) cancel_outdated_moves();
  move_limit_ = get_move_limit();
  controller_.fleet.update_largest_planned_room();
  const std::vector<ExtentId> candidates = co_await collect_candidates();
  candidate_count_ = candidates.size();
  std::array<std::deque<ExtentId>, kUrgencyCount> queues;
  const TimePoint now = get_now();
  LoopSlicer slicer(kExtentsPerRound);
  for (const ExtentId extent : candidates) {
    if (slicer.add_steps(1)) {
      co_await yield_round();
      erase_ended_moves();
      if (!have_conditions_changed && !co_await is_thread_saturated()) start_moves();
    }
    const std::optional<Urgency> urgency = classify(extent);
    if (!urgency || moves_.contains(extent)) continue;
    const auto deferral = deferrals_.find(extent);
    if (deferral != deferrals_.end() && have_conditions_changed) deferral->second.retry_time = now;
    if (deferral == deferrals_.end() || now >= deferral->second.retry_time) {
      // A random order spreads the moves over all disks.
      std::deque<ExtentId>& queue = queues[std::to_underlying(*urgency)];
      queue.push_back(extent);
      std::swap(queue.back(), queue[get_random().draw_below(queue.size())]);
    }
  }
  queues_ = std::move(queues);
  for (auto deferral = deferrals_.begin(); deferral != deferrals_.end();) {
    const ExtentId extent = deferral->first;
    deferral = classify(extent) ? std::next(deferral) : deferrals_.erase(deferral);
    if (!slicer.add_steps(1)) continue;
    co_await yield_round();
    deferral = deferrals_.upper_bound(extent);
  }
}

void MoveScheduler::cancel_outdated_moves() {
  std::vector<ExtentId> outdated;
  for (const auto& [extent, running] : moves_) {
    if (classify(extent) != running->move.get_urgency() || !running->move.is_plan_valid()) {
      outdated.push_back(extent);
    }
  }
  for (const ExtentId extent : outdated) erase_move(extent);
}

void MoveScheduler::erase_move(ExtentId extent) {
  const std::unique_ptr<RunningMove> running = std::move(moves_.extract(extent).mapped());
  const size_t urgency = std::to_underlying(running->move.get_urgency());
  --running_counts_[urgency];
  planning_counts_[urgency] -= running->is_planning ? 1 : 0;
}

size_t MoveScheduler::get_move_limit() const {
  const Fleet& fleet = controller_.fleet;
  const size_t disk_count = std::ranges::count_if(fleet.get_disks(), [&](const FleetDisk& disk) {
    return fleet.is_writable(disk) && !disk.record.is_flagged();
  });
  const uint64_t moves_per_disk = get_moves_per_disk(*controller_.get_map().get_cluster());
  return std::min(std::max(disk_count, kReplicaCount) * moves_per_disk, kMaximumMoves);
}

void MoveScheduler::start_moves() {
  // While many shards look silent, the queues can hold millions of undecided extents.
  LoopSlicer slicer(kExtentsPerRound);
  for (size_t index = 0; index < kUrgencyCount; ++index) {
    const auto urgency = static_cast<Urgency>(index);
    std::deque<ExtentId>& queue = queues_[index];
    for (; !queue.empty() && running_counts_[index] < move_limit_ &&
           planning_counts_[index] < kMaximumPlanningMoves;
         queue.pop_front()) {
      if (slicer.add_steps(1)) return;
      const ExtentId extent = queue.front();
      if (moves_.contains(extent) || classify(extent) != urgency) continue;
      const auto deferral = deferrals_.find(extent);
      if (deferral != deferrals_.end() && get_now() < deferral->second.retry_time) continue;
      // A blocked extent is usually blocked again, which then costs no request.
      const bool reuses_size =
          deferral != deferrals_.end() && deferral->second.failure_count % 8 != 0;
      std::unique_ptr<RunningMove>& running = moves_[extent];
      running = std::make_unique<RunningMove>(
          controller_, extent, urgency, reuses_size ? deferral->second.size_bytes : std::nullopt);
      running->task.spawn(run_move(extent, *running));
      ++running_counts_[index];
      ++planning_counts_[index];
    }
    // Less urgent extents must not take the time or the space that these need.
    if (!queue.empty() || planning_counts_[index] > 0) return;
  }
}

Task<void> MoveScheduler::run_move(ExtentId extent, RunningMove& running) {
  Result<void> result = co_await running.move.plan();
  running.is_planning = false;
  --planning_counts_[std::to_underlying(running.move.get_urgency())];
  progressed_.notify_all();
  if (result) {
    const auto deferral = deferrals_.find(extent);
    if (deferral != deferrals_.end() && deferral->second.blocking_error &&
        deferral->second.blocking_error->code == ErrorCode::no_space) {
      deferral->second.blocking_error.reset();
    }
    result = co_await running.move.execute();
  }
  if (result) {
    deferrals_.erase(extent);
  } else {
    defer_extent(extent, running.move, result.error());
  }
  ended_moves_.push_back(extent);
  progressed_.notify_all();
}

void MoveScheduler::defer_extent(ExtentId extent, const ExtentMove& move, const Error& error) {
  Deferral& deferral = deferrals_[extent];
  const Duration delay = kFirstRetryDelay * (1U << std::min(deferral.failure_count++, 8U));
  deferral.retry_time =
      get_now() + std::min(delay, kMaximumRetryDelay) + kRetryDelayPerDeferral * deferrals_.size();
  deferral.size_bytes = move.get_size();
  if (error.code == ErrorCode::no_space &&
      move.get_size() <= controller_.fleet.get_largest_planned_room()) {
    controller_.fleet.update_largest_planned_room();
  }
  const bool is_blocked = error.code == ErrorCode::no_space || error.code == ErrorCode::corrupt ||
                          deferral.failure_count >= kBlockingFailureCount;
  deferral.blocking_error = is_blocked ? std::optional(error) : std::nullopt;
  log_message(deferral.failure_count == kBlockingFailureCount && error.code != ErrorCode::no_space
                  ? LogLevel::warning
                  : LogLevel::debug,
              "move failed: extent={} cause={}", extent, error.message);
}

bool MoveScheduler::has_executing_moves(bool is_throttled) const {
  for (size_t index = 0; index < kUrgencyCount; ++index) {
    const bool is_match = (static_cast<Urgency>(index) >= Urgency::one_flagged) == is_throttled;
    if (is_match && running_counts_[index] > planning_counts_[index]) return true;
  }
  return is_throttled && rebalancer_.has_moves();
}

uint64_t MoveScheduler::count_copies_to_replace(ExtentId extent) const {
  const ExtentEntry* entry = controller_.get_map().find_entry(extent);
  if (entry == nullptr) return 0;
  return std::max<uint64_t>(1, std::ranges::count_if(entry->current, [&](DiskId disk) {
                              const DiskRecord& record = controller_.fleet.get_disk(disk).record;
                              return record.is_flagged() || !record.is_online();
                            }));
}

BlockedWork MoveScheduler::summarize_blocked_work() const {
  BlockedWork blocked;
  for (const auto& [extent, deferral] : deferrals_) {
    if (!deferral.blocking_error) continue;
    if (blocked.extent_count++ == 0) blocked.reason = deferral.blocking_error->message;
    if (deferral.blocking_error->code == ErrorCode::no_space) {
      blocked.byte_count += deferral.size_bytes.value_or(0) * count_copies_to_replace(extent);
    }
  }
  blocked.byte_count = compute_required_capacity(controller_.fleet, blocked.byte_count);
  return blocked;
}

}  // namespace evac
