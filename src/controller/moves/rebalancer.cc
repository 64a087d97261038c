#include "controller/moves/rebalancer.h"

#include "controller/moves/extent_move.h"

namespace evac {
namespace {

/// Long enough for the heartbeats to report the space that the previous round has freed.
constexpr Duration kRoundInterval = 500ms;

}  // namespace

Task<void> Rebalancer::run() {
  while (true) {
    co_await sleep_for(kRoundInterval);
    const Settings& settings = controller_.get_map().get_settings();
    if (get_now() < next_round_time_ || settings.is_evacuation_paused ||
        !settings.is_rebalancing_enabled || !controller_.check_reconciled()) {
      continue;
    }
    fill_levels_.clear();
    completed_count_ = 0;
    for (const RebalanceSelector::Proposal& proposal : selector_.select_moves()) {
      for (const DiskId disk : {proposal.source, proposal.target}) {
        fill_levels_[disk] = get_fill_level(controller_.fleet.get_disk(disk));
      }
      moving_extents_.insert(proposal.extent);
      moves_.spawn(run_move(proposal));
    }
    if (!has_moves()) continue;
    while (has_moves()) co_await sleep_for(kRoundInterval / 10);
    if (completed_count_ == 0) next_round_time_ = get_now() + kIdleTime;
  }
}

void Rebalancer::interrupt_moves() {
  moves_.cancel_all();
  moving_extents_.clear();
  next_round_time_ = get_now() + kIdleTime;
}

Task<void> Rebalancer::run_move(RebalanceSelector::Proposal proposal) {
  ExtentMove move(controller_, proposal.extent, Urgency::rebalance, std::nullopt);
  if (co_await move.plan_replacement(proposal.source, proposal.target) &&
      accept_move(proposal, *move.get_size()) && co_await move.execute()) {
    ++completed_count_;
  }
  moving_extents_.erase(proposal.extent);
}

/// A move for the sake of fill levels must leave its source at least as full as its target, so that
/// moving the extent back is never an improvement.
bool Rebalancer::accept_move(const RebalanceSelector::Proposal& proposal, uint64_t size_bytes) {
  if (proposal.restores_rack) return true;
  const auto get_share = [&](DiskId disk) {
    return static_cast<double>(size_bytes) /
           static_cast<double>(controller_.fleet.get_disk(disk).record.capacity_bytes);
  };
  const double source_fill = fill_levels_[proposal.source] - get_share(proposal.source);
  const double target_fill = fill_levels_[proposal.target] + get_share(proposal.target);
  if (size_bytes == 0 || source_fill < target_fill) return false;
  fill_levels_[proposal.source] = source_fill;
  fill_levels_[proposal.target] = target_fill;
  return true;
}

}  // namespace evac
