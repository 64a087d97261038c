#pragma once

#include "controller/moves/reachability_monitor.h"
#include "controller/moves/rebalance_selector.h"

namespace evac {

/// Run by the leader while nothing else can move: restores the copy limits of batches, and evens
/// out the disks' fill levels.
///
/// The map does not show why a transition was started. One that is interrupted therefore looks like
/// any other that nothing calls for, and MoveScheduler cancels it.
class Rebalancer {
 public:
  Rebalancer(ControllerState& controller, ReachabilityMonitor& reachability)
      : controller_(controller),
        reachability_(reachability),
        selector_(controller.fleet, controller.get_map()) {}

  Task<void> run();
  /// Moves choose their targets only while the scheduler has no move running or queued. Blocked
  /// extents do not stop them, because they can free the space that those need.
  void set_idle(bool is_idle);
  /// Abandons the running moves, and starts none for kSettlingTime.
  void interrupt_moves();
  bool is_moving(ExtentId extent) const { return moving_extents_.contains(extent); }

 private:
  static constexpr Duration kSettlingTime = 15s;

  Task<void> run_move(RebalanceSelector::Proposal proposal);
  Task<Result<void>> move_extent(const RebalanceSelector::Proposal& proposal);
  Task<void> end_departure(DiskId disk, uint64_t size_bytes);
  bool improves_balance(const RebalanceSelector::Proposal& proposal, uint64_t size_bytes);

  ControllerState& controller_;
  ReachabilityMonitor& reachability_;
  RebalanceSelector selector_;
  TimePoint start_time_ = get_now() + kSettlingTime;
  bool is_idle_ = false;
  Signal became_idle_;
  ExtentSet moving_extents_;
  /// The data that moves are taking off each disk, until its reports show that.
  std::map<DiskId, uint64_t> departing_bytes_;
  size_t completed_count_ = 0;
  TaskScope moves_;
};

}  // namespace evac
