#pragma once

#include "controller/moves/reachability_monitor.h"
#include "controller/moves/rebalance_selector.h"

namespace evac {

/// What the MoveScheduler is doing, from the busiest state to the least busy.
enum class SchedulerLoad : uint8_t {
  /// Some extent has not been offered space yet. Blocked extents do not count.
  queueing,
  copying,
  idle,
};

/// Run by the leader: makes room on overfull disks, restores classes and the copy limits of
/// batches, and evens out the disks' fill levels.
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
  /// A move that makes room chooses its target unless the scheduler is queueing, and any other move
  /// only while it is idle.
  void set_scheduler_load(SchedulerLoad load);
  /// Abandons the moves with a disk whose condition has changed since their start.
  void cancel_outdated_moves();
  /// Abandons all moves. For kSettlingTime, only moves that make room or restore a class start.
  void interrupt_moves();
  bool is_moving(ExtentId extent) const;

 private:
  using Proposal = RebalanceSelector::Proposal;

  struct RunningMove {
    enum class State : uint8_t { preparing, moving, awaiting_report, ended };

    Proposal proposal;
    /// The extents to try next if that of `proposal` is empty. Unset until one was empty.
    std::optional<std::vector<ExtentId>> alternatives;
    TimePoint start_time = get_now();
    State state = State::preparing;
    TaskScope task;
  };

  std::vector<Proposal> select_moves();
  /// Does nothing if `moves_` has the extent.
  void start_move(const Proposal& proposal, std::optional<std::vector<ExtentId>> alternatives = {});
  void start_alternative(RunningMove& running);
  Task<void> run_move(RunningMove& running);
  Task<Result<void>> move_extent(RunningMove& running, uint64_t& departing_bytes);
  bool improves_balance(const Proposal& proposal, uint64_t size_bytes);

  ControllerState& controller_;
  ReachabilityMonitor& reachability_;
  RebalanceSelector selector_;
  TimePoint start_time_ = get_now() + RebalanceSelector::kSettlingTime;
  /// Like `start_time_`, for the moves that make room or restore a class.
  TimePoint room_start_time_;
  SchedulerLoad scheduler_load_ = SchedulerLoad::queueing;
  Signal load_decreased_;
  /// The data that moves are taking off each disk, until its reports show that.
  std::map<DiskId, uint64_t> departing_bytes_;
  size_t completed_count_ = 0;
  /// Since `completed_count_` was reset, a move was proposed that `start_time_` governs.
  bool has_proposed_leveling_ = false;
  std::map<ExtentId, RunningMove> moves_;
};

}  // namespace evac
