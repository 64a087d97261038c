#include "controller/moves/rebalancer.h"

#include "controller/moves/extent_move.h"

namespace evac {
namespace {

/// Long enough for the heartbeats to report the space that a move has freed.
constexpr Duration kRoundInterval = 500ms;

}  // namespace

Task<void> Rebalancer::run() {
  for (bool has_proposed = false;;) {
    co_await sleep_for(kRoundInterval);
    while (!is_idle_) co_await became_idle_.wait();
    // Proposals that all fail cost requests, and would fail again.
    if (moving_extents_.empty() && std::exchange(has_proposed, false) &&
        std::exchange(completed_count_, 0) == 0) {
      start_time_ = get_now() + kSettlingTime;
    }
    const Settings& settings = controller_.get_map().get_settings();
    if (get_now() < start_time_ || settings.is_evacuation_paused ||
        !settings.is_rebalancing_enabled || !controller_.check_reconciled()) {
      continue;
    }
    for (const RebalanceSelector::Proposal& proposal :
         selector_.select_moves(moving_extents_.size())) {
      if (moving_extents_.insert(proposal.extent).second) moves_.spawn(run_move(proposal));
      has_proposed = true;
    }
  }
}

void Rebalancer::set_idle(bool is_idle) {
  is_idle_ = is_idle;
  if (is_idle) became_idle_.notify_all();
}

void Rebalancer::interrupt_moves() {
  moves_.cancel_all();
  moving_extents_.clear();
  departing_bytes_.clear();
  start_time_ = get_now() + kSettlingTime;
}

Task<void> Rebalancer::run_move(RebalanceSelector::Proposal proposal) {
  if (const Result<void> result = co_await move_extent(proposal)) {
    ++completed_count_;
  } else {
    reachability_.report_failure(proposal.extent, result.error(), 1);
  }
  moving_extents_.erase(proposal.extent);
}

Task<Result<void>> Rebalancer::move_extent(const RebalanceSelector::Proposal& proposal) {
  const ObservedEntry observed = EVAC_CO_TRY(controller_.observe_entry(proposal.extent));
  const uint64_t size_bytes =
      EVAC_CO_TRY(co_await controller_.replicas.query_extent_size(proposal.extent, observed));
  while (!is_idle_) co_await became_idle_.wait();
  ExtentMove move(controller_, proposal.extent, Urgency{}, size_bytes);
  if (proposal.source == DiskId::none) {
    EVAC_CO_TRY(co_await move.plan());
    co_return co_await move.execute();
  }
  if (!improves_balance(proposal, size_bytes)) {
    co_return make_error(ErrorCode::conflict, "moving size_bytes={} levels nothing", size_bytes);
  }
  EVAC_CO_TRY(co_await move.plan_replacement(proposal.source, proposal.target));
  departing_bytes_[proposal.source] += size_bytes;
  const Result<void> result = co_await move.execute();
  moves_.spawn(end_departure(proposal.source, size_bytes));
  co_return result;
}

Task<void> Rebalancer::end_departure(DiskId disk, uint64_t size_bytes) {
  co_await sleep_for(kRoundInterval);
  departing_bytes_[disk] -= size_bytes;
}

/// A move for the sake of fill levels must leave its source at least as full as its target, so that
/// moving the extent back is never an improvement.
bool Rebalancer::improves_balance(const RebalanceSelector::Proposal& proposal,
                                  uint64_t size_bytes) {
  const Fleet& fleet = controller_.fleet;
  const auto get_share = [&](DiskId disk, uint64_t byte_count) {
    return static_cast<double>(byte_count) /
           static_cast<double>(fleet.get_disk(disk).record.capacity_bytes);
  };
  const auto [extent, source, target] = proposal;
  return size_bytes > 0 &&
         get_fill_level(fleet, source) - get_share(source, departing_bytes_[source] + size_bytes) >=
             get_fill_level(fleet, target) + get_share(target, size_bytes);
}

}  // namespace evac
