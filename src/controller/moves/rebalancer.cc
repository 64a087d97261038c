#include "controller/moves/rebalancer.h"

#include "controller/moves/extent_move.h"

namespace evac {
namespace {

/// Long enough for the heartbeats to report the space that a move has freed.
constexpr Duration kRoundInterval = 500ms;
/// The pause after moves that were to make room have all failed.
constexpr Duration kRoomRetryDelay = 2s;

}  // namespace

Task<void> Rebalancer::run() {
  for (bool has_proposed = false;;) {
    co_await sleep_for(kRoundInterval);
    while (scheduler_load_ == SchedulerLoad::queueing) co_await load_decreased_.wait();
    std::erase_if(moves_, [](const auto& element) {
      return element.second.state == RunningMove::State::ended;
    });
    // Proposals that all fail cost requests, and would fail again.
    if (moves_.empty() && std::exchange(has_proposed, false)) {
      const bool has_failed = std::exchange(completed_count_, 0) == 0;
      if (has_failed) room_start_time_ = get_now() + kRoomRetryDelay;
      if (std::exchange(has_proposed_leveling_, false) && has_failed) {
        start_time_ = get_now() + RebalanceSelector::kSettlingTime;
      }
    }
    for (const Proposal& proposal : select_moves()) {
      start_move(proposal);
      has_proposed = true;
    }
  }
}

std::vector<Rebalancer::Proposal> Rebalancer::select_moves() {
  const Settings& settings = controller_.get_map().get_settings();
  if (!controller_.check_reconciled()) return {};
  const size_t running_count = std::ranges::count_if(moves_, [](const auto& element) {
    return element.second.state <= RunningMove::State::moving;
  });
  std::vector<Proposal> proposals;
  const auto append_proposals = [&](auto select) {
    std::ranges::move(std::invoke(select, selector_, running_count + proposals.size()),
                      std::back_inserter(proposals));
  };
  const bool is_idle = !settings.is_evacuation_paused && scheduler_load_ == SchedulerLoad::idle;
  if (get_now() >= room_start_time_) {
    if (settings.is_rebalancing_enabled) append_proposals(&RebalanceSelector::select_room_moves);
    if (is_idle) append_proposals(&RebalanceSelector::select_class_moves);
  }
  if (get_now() >= start_time_ && is_idle && settings.is_rebalancing_enabled) {
    const size_t other_count = proposals.size();
    append_proposals(&RebalanceSelector::select_moves);
    has_proposed_leveling_ |= proposals.size() > other_count;
  }
  return proposals;
}

void Rebalancer::set_scheduler_load(SchedulerLoad load) {
  if (std::exchange(scheduler_load_, load) < load) load_decreased_.notify_all();
}

bool Rebalancer::is_moving(ExtentId extent) const {
  const auto running = moves_.find(extent);
  return running != moves_.end() && running->second.state == RunningMove::State::moving;
}

void Rebalancer::cancel_outdated_moves() {
  std::erase_if(moves_, [&](const auto& element) {
    const auto& [extent, running] = element;
    const FoundEntry entry = controller_.get_map().find_entry(extent);
    if (entry == nullptr) return true;
    DiskList disks = entry->get_members();
    if (running.proposal.target != DiskId::none) disks.push_back(running.proposal.target);
    return std::ranges::any_of(disks, [&](DiskId disk) {
      return controller_.fleet.get_disk(disk).condition_change_time >= running.start_time;
    });
  });
}

void Rebalancer::interrupt_moves() {
  moves_.clear();
  start_time_ = get_now() + RebalanceSelector::kSettlingTime;
}

void Rebalancer::start_move(const Proposal& proposal,
                            std::optional<std::vector<ExtentId>> alternatives) {
  const auto [running, is_new] = moves_.try_emplace(proposal.extent, proposal);
  if (!is_new) return;
  running->second.alternatives = std::move(alternatives);
  running->second.task.spawn(run_move(running->second));
}

/// The map does not show which extents are empty, and most of those of a disk can be.
void Rebalancer::start_alternative(RunningMove& running) {
  Proposal proposal = running.proposal;
  std::vector<ExtentId> extents = running.alternatives
                                      ? std::move(*running.alternatives)
                                      : selector_.list_alternatives(proposal.source);
  while (!extents.empty()) {
    proposal.extent = extents.back();
    extents.pop_back();
    if (moves_.contains(proposal.extent) || !selector_.can_move(proposal)) continue;
    start_move(proposal, std::move(extents));
    return;
  }
}

Task<void> Rebalancer::run_move(RunningMove& running) {
  const Proposal& proposal = running.proposal;
  uint64_t departing_bytes = 0;
  const ScopeExit end_departure([&] { departing_bytes_[proposal.source] -= departing_bytes; });
  if (const Result<void> result = co_await move_extent(running, departing_bytes)) {
    ++completed_count_;
  } else {
    reachability_.report_failure(proposal.extent, result.error(), 1);
  }
  running.state = RunningMove::State::awaiting_report;
  if (departing_bytes > 0) co_await sleep_for(kRoundInterval);
  running.state = RunningMove::State::ended;
}

/// Sets `departing_bytes` to what it has added to `departing_bytes_`.
Task<Result<void>> Rebalancer::move_extent(RunningMove& running, uint64_t& departing_bytes) {
  const Proposal& proposal = running.proposal;
  const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(proposal.extent));
  const uint64_t size_bytes =
      EVAC_CO_TRY(co_await controller_.replicas.query_extent_size(proposal.extent, observed));
  if (size_bytes == 0 && proposal.source != DiskId::none) {
    start_alternative(running);
    co_return make_error(ErrorCode::conflict, "extent={} is empty", proposal.extent);
  }
  // Meanwhile the extent belongs to the scheduler, because a client can start a transition.
  while (scheduler_load_ < (proposal.makes_room ? SchedulerLoad::copying : SchedulerLoad::idle)) {
    co_await load_decreased_.wait();
  }
  if (EVAC_CO_TRY(controller_.observe_entry(proposal.extent)).entry.epoch != observed.entry.epoch ||
      observed.entry.is_moving()) {
    co_return make_error(ErrorCode::conflict, "extent={} has changed", proposal.extent);
  }
  running.state = RunningMove::State::moving;
  const Urgency urgency{
      .priority = proposal.makes_room ? IoPriority::evacuation : IoPriority::rebalance,
      .makes_room = proposal.makes_room};
  ExtentMove move(controller_, proposal.extent, urgency, size_bytes);
  if (proposal.source == DiskId::none) {
    EVAC_CO_TRY(co_await move.plan());
    co_return co_await move.execute();
  }
  if (!improves_balance(proposal, size_bytes)) {
    co_return make_error(ErrorCode::conflict, "moving size_bytes={} levels nothing", size_bytes);
  }
  EVAC_CO_TRY(co_await move.plan_replacement(proposal.source, proposal.target));
  departing_bytes = size_bytes;
  departing_bytes_[proposal.source] += size_bytes;
  co_return co_await move.execute();
}

/// A move for the sake of fill levels must leave its source at least as full as its target, so that
/// moving the extent back is never an improvement.
bool Rebalancer::improves_balance(const Proposal& proposal, uint64_t size_bytes) {
  const Fleet& fleet = controller_.fleet;
  const auto get_share = [&](DiskId disk, uint64_t byte_count) {
    return static_cast<double>(byte_count) /
           static_cast<double>(fleet.get_disk(disk).record.capacity_bytes);
  };
  const DiskId source = proposal.source;
  const DiskId target = proposal.target;
  if (proposal.makes_room && !is_overfull(fleet, source, departing_bytes_[source])) return false;
  return get_fill_level(fleet, source) - get_share(source, departing_bytes_[source] + size_bytes) >=
         get_fill_level(fleet, target) + get_share(target, size_bytes);
}

}  // namespace evac
