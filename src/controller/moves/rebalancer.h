#pragma once

#include "controller/controller_state.h"
#include "controller/moves/rebalance_selector.h"

namespace evac {

/// Run by the leader while nothing else needs to move: evens out the disks' fill levels, and
/// restores racks that a repair had to give up. It works in rounds of concurrent moves.
///
/// The map does not show why a transition was started. One that is interrupted therefore looks like
/// any other that nothing calls for, and MoveScheduler cancels it.
class Rebalancer {
 public:
  explicit Rebalancer(ControllerState& controller)
      : controller_(controller), selector_(controller.fleet, controller.get_map()) {}

  Task<void> run();
  /// Abandons the running moves, and starts none until the fleet has been idle for kIdleTime.
  void interrupt_moves();
  bool is_moving(ExtentId extent) const { return moving_extents_.contains(extent); }
  bool has_moves() const { return !moving_extents_.empty(); }

 private:
  static constexpr Duration kIdleTime = 15s;

  Task<void> run_move(RebalanceSelector::Proposal proposal);
  bool accept_move(const RebalanceSelector::Proposal& proposal, uint64_t size_bytes);

  ControllerState& controller_;
  RebalanceSelector selector_;
  TimePoint next_round_time_ = get_now() + kIdleTime;
  ExtentSet moving_extents_;
  /// The fill levels that the moves which this round has accepted so far will leave.
  std::map<DiskId, double> fill_levels_;
  size_t completed_count_ = 0;
  TaskScope moves_;
};

}  // namespace evac
