#include "controller/moves/move_scheduler.h"

#include "base/log.h"
#include "controller/moves/shortfall.h"

namespace evac {
namespace {

constexpr Duration kPollInterval = 50ms;
/// The queues are rebuilt at this interval, plus a time per candidate that bounds the CPU share.
constexpr Duration kRebuildInterval = 250ms;
constexpr Duration kRebuildIntervalPerCandidate = 10us;
/// Likewise for the scan of the whole map.
constexpr Duration kScanIntervalPerExtent = 2us;

constexpr size_t kMaximumMoves = 32768;
/// More moves started at once would fill the thread's ready queue, and delay heartbeats.
constexpr size_t kMaximumPlanningMoves = 1536;
/// A busy leader starts no move while a ready task waits longer than this for the thread.
constexpr Duration kMaximumQueueingDelay = 25ms;
constexpr size_t kExtentsPerRound = 2048;

/// Each start of a large move takes CPU time, and makes writes direct until its target has a block.
/// A drain of such extents thus begins with this many moves per disk, and adds more each second.
constexpr uint64_t kMinimumRampedExtentSize = 128 * kMiB;
constexpr double kInitialMovesPerDisk = 0.5;
constexpr double kAddedMovesPerDisk = 0.25;
/// Smaller fleets ramp up like one of this size.
constexpr size_t kMinimumRampDiskCount = 16;

/// A rack's return makes thousands of completions due at once, and all of them synchronize its few
/// servers, which the extents' writes then wait for. So this many start, and more each second.
constexpr double kInitialCompletions = 512;
constexpr double kAddedCompletions = 128;

constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kMaximumRetryDelay = 2s;
constexpr Duration kRetryDelayPerDeferral = 200us;
/// After this many failures in a row, an extent is reported as blocked whatever the cause.
constexpr uint32_t kBlockingFailureCount = 8;
/// A blocked extent is usually blocked again, so its size is queried only in every this many tries.
constexpr uint32_t kSizeQueryPeriod = 8;
/// Bounds the transitions of an extent whose evicted disks look usable but fail again.
constexpr Duration kEvictionRetryInterval = 10s;
/// A member that cannot fetch the writes that it has missed is replaced after this time.
constexpr Duration kIsolationTimeout = 10s;

}  // namespace

Task<void> MoveScheduler::run() {
  const Fleet& fleet = controller_.fleet;
  TaskScope tasks;
  tasks.spawn(rebalancer_.run());
  tasks.spawn(find_misplaced_extents());
  // What can change the urgency of any extent.
  std::optional<std::tuple<uint64_t, bool, bool>> seen_policy;
  uint64_t seen_condition_changes = 0;
  bool have_disks_changed = false;
  bool are_queues_outdated = false;
  TimePoint rebuild_time;
  while (true) {
    co_await progressed_.wait_for(kPollInterval);
    erase_ended_moves();
    if (!fleet.has_all_heartbeats() || !controller_.check_reconciled()) continue;

    if (seen_condition_changes != fleet.get_condition_changes()) {
      seen_condition_changes = fleet.get_condition_changes();
      have_disks_changed = true;
      rebalancer_.cancel_outdated_moves();
      are_queues_outdated |= !queue_changed_disks();
    }
    const Settings settings = controller_.get_map().get_settings();
    const std::tuple policy(fleet.get_domains().get_change_count(), settings.is_evacuation_paused,
                            settings.is_rebalancing_enabled);
    if (std::exchange(seen_policy, policy) != policy) {
      are_queues_outdated = true;
      rebalancer_.interrupt_moves();
    }
    const Duration pause = kRebuildIntervalPerCandidate * candidate_count_;
    if (get_now() >= rebuild_time + (are_queues_outdated ? pause / 4 : kRebuildInterval + pause)) {
      co_await rebuild_queues(have_disks_changed || are_queues_outdated);
      have_disks_changed = are_queues_outdated = false;
      rebuild_time = get_now();
    }
    if (!co_await is_thread_saturated()) start_moves();
    update_ramp_limit();
    rebalancer_.set_scheduler_load(are_queues_outdated ? SchedulerLoad::queueing : get_load());
  }
}

SchedulerLoad MoveScheduler::get_load() const {
  if (!std::ranges::all_of(queues_, std::ranges::empty) || !planning_order_.is_empty()) {
    return SchedulerLoad::queueing;
  }
  return moves_.empty() ? SchedulerLoad::idle : SchedulerLoad::copying;
}

Task<bool> MoveScheduler::is_thread_saturated() const {
  if (!controller_.replicas.is_busy_with_moves()) co_return false;
  const TimePoint start_time = get_now();
  co_await sleep_until(start_time);
  co_return get_now() > start_time + kMaximumQueueingDelay;
}

void MoveScheduler::erase_ended_moves() {
  for (const ExtentId extent : std::exchange(ended_moves_, {})) {
    erase_move(extent);
    if (deferrals_.contains(extent)) continue;
    if (const auto urgency = classify(extent)) queues_[urgency->rank].push_back(extent);
  }
}

std::optional<Urgency> MoveScheduler::classify(ExtentId extent) const {
  const FoundEntry entry = controller_.get_map().find_entry(extent);
  if (entry == nullptr || rebalancer_.is_moving(extent)) return std::nullopt;
  return classify_extent(controller_.fleet, controller_.get_map(), extent, *entry);
}

Task<void> MoveScheduler::find_misplaced_extents() {
  const FailureDomains& domains = controller_.fleet.get_domains();
  const ExtentCensus& census = controller_.fleet.get_census();
  const MapState& state = controller_.get_map();
  for (LoopSlicer slicer(kExtentsPerRound);; co_await sleep_for(kRebuildInterval)) {
    if (census.count_shared_servers() + census.count_missing_racks(domains) +
            census.count_wholly_suspect(domains) ==
        0) {
      misplaced_extents_.clear();
      continue;
    }
    std::vector<ExtentId> misplaced;
    for (ExtentId extent{};;) {
      if (const FoundEntry entry = state.find_entry(extent)) {
        if (find_misplacement(controller_.fleet, state, *entry)) misplaced.push_back(extent);
        ++extent.index;
      } else {
        const auto next_volume = state.get_volumes().upper_bound(extent.volume);
        if (next_volume == state.get_volumes().end()) break;
        extent = {next_volume->first, 0};
      }
      if (slicer.add_steps(1)) co_await yield_round();
    }
    misplaced_extents_ = std::move(misplaced);
    co_await sleep_for(kScanIntervalPerExtent * state.get_extent_count());
  }
}

Task<std::vector<ExtentId>> MoveScheduler::collect_candidates() {
  const MapState& state = controller_.get_map();
  std::vector<ExtentId> candidates = misplaced_extents_;
  std::ranges::copy(state.get_moving_extents(), std::back_inserter(candidates));
  if (!co_await candidates_.collect_extents(controller_.fleet, state, candidates)) {
    std::ranges::copy(std::views::keys(deferrals_), std::back_inserter(candidates));
  }
  co_return candidates;
}

/// An extent can be queued more than once; start_moves checks each element again.
Task<void> MoveScheduler::rebuild_queues(bool have_conditions_changed) {
  if (have_conditions_changed) cancel_outdated_moves();
  const TimePoint now = get_now();
  const bool renews_budgets = have_conditions_changed || now >= budget_renewal_time_;
  std::vector<ExtentId> candidates = co_await collect_candidates();
  candidate_count_ = candidates.size();
  Queues queues;
  size_t waiting_count = 0;
  LoopSlicer slicer(kExtentsPerRound);
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends candidates.
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (slicer.add_steps(1) && index < candidate_count_) {
      co_await yield_round();
      candidates.insert(candidates.end(), ended_moves_.begin(), ended_moves_.end());
      erase_ended_moves();
      if (!have_conditions_changed && !co_await is_thread_saturated()) start_moves();
    }
    const ExtentId extent = candidates[index];
    const std::optional<Urgency> urgency = classify(extent);
    if (!urgency) continue;
    const auto deferral = deferrals_.find(extent);
    if (deferral != deferrals_.end() && deferral->second.lacks_space() && renews_budgets) {
      deferral->second.retry_time = now;
    }
    if (deferral == deferrals_.end() || have_conditions_changed ||
        now >= deferral->second.retry_time) {
      // A random order spreads the moves over all disks.
      std::deque<ExtentId>& queue = queues[urgency->rank];
      queue.push_back(extent);
      waiting_count += moves_.contains(extent) ? 0 : 1;
      std::swap(queue.back(), queue[get_random().draw_below(queue.size())]);
    }
  }
  // An open transition already holds space, and doubles some client writes.
  for (const ExtentId extent : controller_.get_map().get_moving_extents()) {
    if (moves_.contains(extent) || deferrals_.contains(extent)) continue;
    if (const auto urgency = classify(extent)) queues[urgency->rank].push_front(extent);
  }
  queues_ = std::move(queues);
  if (renews_budgets) renew_budgets();
  controller_.fleet.get_ledger().set_last_wave(moves_.size() + waiting_count <= move_limit_);
  for (auto deferral = deferrals_.begin(); deferral != deferrals_.end();) {
    const ExtentId extent = deferral->first;
    deferral = classify(extent) ? std::next(deferral) : deferrals_.erase(deferral);
    if (!slicer.add_steps(1)) continue;
    co_await yield_round();
    deferral = deferrals_.upper_bound(extent);
  }
}

void MoveScheduler::renew_budgets() {
  target_count_ = renew_planned_budgets(controller_.fleet);
  const uint64_t moves_per_disk = get_moves_per_disk(*controller_.get_map().get_cluster());
  move_limit_ = std::min(std::max(target_count_, kReplicaCount) * moves_per_disk, kMaximumMoves);
  budget_renewal_time_ = get_now() + kRetryDelayPerDeferral * deferrals_.size();
  rebalancer_.set_scheduler_load(SchedulerLoad::queueing);
}

/// In a large storm, rebuilds are seconds apart, which is too long for a copy that has just become
/// the last one. Returns false if the change is left to a rebuild.
bool MoveScheduler::queue_changed_disks() {
  const std::deque<FleetDisk>& disks = controller_.fleet.get_disks();
  disk_states_.resize(disks.size());
  bool is_incremental = kRebuildIntervalPerCandidate * candidate_count_ > kRebuildInterval;
  std::vector<ExtentId> extents;
  for (size_t index = 0; index < disks.size(); ++index) {
    const DiskRecord& record = disks[index].record;
    const std::tuple state(record.presence, record.is_slow, record.drain_cause);
    if (std::exchange(disk_states_[index], state) == state || !is_incremental) continue;
    std::ranges::copy(controller_.get_map().get_disk_extents(record.id),
                      std::back_inserter(extents));
    is_incremental = extents.size() <= 8 * kExtentsPerRound;
  }
  if (!is_incremental) return false;
  for (const ExtentId extent : extents) {
    const auto running = moves_.find(extent);
    const bool was_running = running != moves_.end();
    if (was_running && !is_outdated(extent, running->second->move)) continue;
    if (was_running) erase_move(extent);
    const std::optional<Urgency> urgency = classify(extent);
    if (!urgency) continue;
    std::deque<ExtentId>& queue = queues_[urgency->rank];
    queue.insert(was_running ? queue.begin() : queue.end(), extent);
  }
  return true;
}

bool MoveScheduler::is_outdated(ExtentId extent, const ExtentMove& move) const {
  return classify(extent) != move.get_urgency() || !move.is_plan_valid();
}

void MoveScheduler::cancel_outdated_moves() {
  std::vector<ExtentId> outdated;
  for (const auto& [extent, running] : moves_) {
    if (is_outdated(extent, running->move)) outdated.push_back(extent);
  }
  for (const ExtentId extent : outdated) erase_move(extent);
}

void MoveScheduler::erase_move(ExtentId extent) {
  const std::unique_ptr<RunningMove> running = std::move(moves_.extract(extent).mapped());
  --running_counts_[running->move.get_urgency().rank];
}

void MoveScheduler::update_ramp_limit() {
  const auto disk_count =
      static_cast<double>(std::max(controller_.fleet.get_disks().size(), kMinimumRampDiskCount));
  const double seconds = to_seconds(get_now() - std::exchange(ramp_time_, get_now()));
  ramp_limit_ = std::min(ramp_limit_ + kAddedMovesPerDisk * disk_count * seconds,
                         static_cast<double>(moves_.size()) + kInitialMovesPerDisk * disk_count);
  completion_limit_ = std::clamp(
      completion_limit_ + kAddedCompletions * seconds, kInitialCompletions,
      static_cast<double>(running_counts_[Urgency::kCompletionRank]) + kInitialCompletions);
}

bool MoveScheduler::exceeds_ramp_limit(Urgency urgency, size_t running_count) const {
  return is_more_urgent(IoPriority::repair, urgency.priority) &&
         static_cast<double>(running_count) >= ramp_limit_ &&
         controller_.get_map().get_cluster()->get_extent_size() >= kMinimumRampedExtentSize;
}

void MoveScheduler::start_moves() {
  // While many shards look silent, the queues can hold millions of undecided extents.
  LoopSlicer slicer(kExtentsPerRound);
  // Less urgent moves do not count toward the limit, so that a more urgent one never waits for
  // them.
  size_t running_count = 0;
  bool has_pending_completions = false;
  for (size_t rank = 0; rank < Urgency::kRankCount; ++rank) {
    std::deque<ExtentId>& queue = queues_[rank];
    running_count += running_counts_[rank];
    const bool is_completion = rank == Urgency::kCompletionRank;
    for (; !queue.empty() && running_count < move_limit_ &&
           planning_order_.count_plans(rank) < kMaximumPlanningMoves &&
           (!is_completion || static_cast<double>(running_counts_[rank]) < completion_limit_);
         queue.pop_front()) {
      const ExtentId extent = queue.front();
      if (moves_.contains(extent)) continue;
      if (slicer.add_steps(1)) return;
      const std::optional<Urgency> urgency = classify(extent);
      if (!urgency || urgency->rank != rank) continue;
      if (exceeds_ramp_limit(*urgency, running_count)) return;
      // A planned move leaves the reserve, which is the space that a completion can need.
      if (has_pending_completions && !is_planned(urgency->kind)) return;
      if (!reachability_.admit_move(extent, urgency->kind)) continue;
      start_move(extent, *urgency);
      ++running_count;
    }
    if (queue.empty()) continue;
    // Less urgent extents must not take the time or the space that these need. But the clients of a
    // large cluster cause completions all the time.
    if (!is_completion) return;
    has_pending_completions = true;
  }
}

void MoveScheduler::start_move(ExtentId extent, Urgency urgency) {
  std::optional<uint64_t> size_bytes;
  const auto deferral = deferrals_.find(extent);
  if (deferral != deferrals_.end() && ++deferral->second.size_reuse_count % kSizeQueryPeriod != 0) {
    size_bytes = deferral->second.size_bytes;
  }
  std::unique_ptr<RunningMove>& running = moves_[extent];
  running = std::make_unique<RunningMove>(controller_, extent, urgency, size_bytes);
  running->ticket.emplace(planning_order_, urgency);
  running->task.spawn(run_move(extent, *running));
  ++running_counts_[urgency.rank];
}

Task<void> MoveScheduler::run_move(ExtentId extent, RunningMove& running) {
  TimePoint eviction_retry_time = get_now() + kEvictionRetryInterval;
  Result<void> result;
  if (const auto deferral = deferrals_.find(extent); deferral != deferrals_.end()) {
    running.move.set_target_failure_count(deferral->second.target_failure_count);
    if (get_now() >= deferral->second.isolation_start + kIsolationTimeout) {
      running.move.set_isolated_member(deferral->second.isolated_member);
    }
    if (get_now() < deferral->second.eviction_retry_time) {
      eviction_retry_time = deferral->second.eviction_retry_time;
    } else {
      result = co_await running.move.find_recovered_disks();
    }
  }
  if (result) result = co_await running.move.observe_extent();
  if (result) {
    co_await running.ticket->wait_for_urgent_plans();
    result = co_await running.move.plan();
  }
  running.ticket.reset();
  progressed_.notify_all();
  if (result) {
    const auto deferral = deferrals_.find(extent);
    if (deferral != deferrals_.end() && deferral->second.lacks_space()) {
      if (deferral->second.target_count < target_count_) unblocking_target_count_ = target_count_;
      deferrals_.erase(deferral);
    }
    result = co_await running.move.execute();
  }
  if (result) {
    deferrals_.erase(extent);
  } else {
    defer_extent(extent, running.move, result.error());
    deferrals_.at(extent).eviction_retry_time = eviction_retry_time;
  }
  ended_moves_.push_back(extent);
  progressed_.notify_all();
}

void MoveScheduler::defer_extent(ExtentId extent, const ExtentMove& move, const Error& error) {
  Deferral& deferral = deferrals_[extent];
  deferral.kind = move.get_urgency().kind;
  deferral.size_bytes = move.get_size();
  deferral.target_count = target_count_;
  if (deferral.isolated_member != move.get_isolated_member()) {
    deferral.isolated_member = move.get_isolated_member();
    deferral.isolation_start = get_now();
  }
  if (error.code == ErrorCode::no_space) {
    deferral.retry_time = TimePoint::max();
    deferral.blocking_error = error;
    return;
  }
  // Clients can interrupt a long copy many times, and it keeps its progress.
  if (error.code == ErrorCode::conflict && move.is_copying()) deferral.failure_count = 0;
  const Duration delay = kFirstRetryDelay * (1U << std::min(deferral.failure_count++, 8U));
  deferral.retry_time =
      get_now() + std::min(delay, kMaximumRetryDelay) + kRetryDelayPerDeferral * deferrals_.size();
  const bool is_blocked =
      error.code == ErrorCode::corrupt || deferral.failure_count >= kBlockingFailureCount;
  deferral.blocking_error = is_blocked ? std::optional(error) : std::nullopt;
  log_message(deferral.failure_count == kBlockingFailureCount ? LogLevel::warning : LogLevel::debug,
              "move failed: extent={} cause={}", extent, error.message);
  const bool is_target_suspect =
      reachability_.report_failure(extent, error, deferral.failure_count);
  deferral.target_failure_count = is_target_suspect ? move.get_target_failure_count() + 1 : 0;
}

void MoveScheduler::summarize_moves(LeaderRecord& record) const {
  const Fleet& fleet = controller_.fleet;
  BlockedWork blocked{.unreachable_disks = reachability_.list_unreachable_disks()};
  Shortfall shortfall(fleet);
  for (const auto& [extent, deferral] : deferrals_) {
    // Racks and batches that cannot be restored have health checks of their own.
    if (!deferral.blocking_error || deferral.kind > MoveKind::drain) continue;
    const auto running = moves_.find(extent);
    if (running != moves_.end() && running->second->move.is_copying()) continue;
    // It only waits for its turn to try an added disk, which others use already.
    if (deferral.lacks_space() &&
        deferral.target_count < std::min(unblocking_target_count_, target_count_)) {
      continue;
    }
    if (blocked.extent_count++ == 0) blocked.reason = deferral.blocking_error->message;
    const DiskClass disk_class = get_disk_class(fleet, controller_.get_map(), extent.volume);
    if (disk_class) ++blocked.class_extent_counts[*disk_class];
    const FoundEntry entry = controller_.get_map().find_entry(extent);
    if (!deferral.lacks_space() || entry == nullptr) continue;
    for (const DiskId disk : entry->current) {
      const bool has_missed_writes =
          deferral.kind == MoveKind::completion && entry->count_copy_sets_without(disk) > 0;
      if (needs_attention(fleet.get_disk(disk)) || contains_disk(entry->evicted, disk) ||
          has_missed_writes) {
        shortfall.add_copy(disk, deferral.size_bytes.value_or(0), disk_class, entry->current);
      }
    }
  }
  blocked.rack_shortfalls = shortfall.list_racks();
  blocked.byte_count = sum_shortfalls(blocked.rack_shortfalls);
  record.blocked = std::move(blocked);
  if (const double rate = fleet.get_ledger().get_measured_rate(); rate > 0) {
    record.measured_bytes_per_second = rate;
  }
}

}  // namespace evac
