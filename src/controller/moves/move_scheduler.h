#pragma once

#include "controller/moves/extent_move.h"
#include "controller/moves/move_candidates.h"
#include "controller/moves/planning_order.h"
#include "controller/moves/reachability_monitor.h"
#include "controller/moves/rebalancer.h"

namespace evac {

/// Run by the leader: finds the extents that need a transition and runs their moves, most urgent
/// first. It keeps no durable state, since the map shows what is left to do.
class MoveScheduler {
 public:
  explicit MoveScheduler(ControllerState& controller)
      : controller_(controller),
        reachability_(controller),
        rebalancer_(controller, reachability_) {}

  Task<void> run();
  /// Sets the fields of `record` that describe the moves.
  void summarize_moves(LeaderRecord& record) const;

 private:
  struct RunningMove {
    RunningMove(ControllerState& controller, ExtentId extent, Urgency urgency,
                std::optional<uint64_t> size_bytes)
        : move(controller, extent, urgency, size_bytes) {}

    ExtentMove move;
    std::optional<PlanningOrder::Ticket> ticket;
    TaskScope task;
  };

  /// An extent whose last move failed.
  struct Deferral {
    /// Such an extent is retried with each new budget, and any other at `retry_time`.
    bool lacks_space() const {
      return blocking_error && blocking_error->code == ErrorCode::no_space;
    }

    MoveKind kind = MoveKind::repair;
    TimePoint retry_time;
    /// The first move from this time on can return to an evicted disk.
    TimePoint eviction_retry_time;
    uint32_t failure_count = 0;
    /// The consecutive failures that the present target can have caused without being excluded.
    uint32_t target_failure_count = 0;
    /// See ExtentMove::get_isolated_member. It has caused every failure since `isolation_start`.
    DiskId isolated_member = DiskId::none;
    TimePoint isolation_start;
    /// `target_count_` at the last failure.
    size_t target_count = 0;
    uint32_t size_reuse_count = 0;
    std::optional<uint64_t> size_bytes;
    /// Set if waiting alone will not help.
    std::optional<Error> blocking_error;
  };

  using Queues = std::array<std::deque<ExtentId>, Urgency::kRankCount>;

  SchedulerLoad get_load() const;
  std::optional<Urgency> classify(ExtentId extent) const;
  Task<void> find_misplaced_extents();
  Task<std::vector<ExtentId>> collect_candidates();
  void erase_ended_moves();
  Task<void> rebuild_queues(bool have_conditions_changed);
  void renew_budgets();
  bool queue_changed_disks();
  bool is_outdated(ExtentId extent, const ExtentMove& move) const;
  void cancel_outdated_moves();
  Task<bool> is_thread_saturated() const;
  void update_ramp_limit();
  bool exceeds_ramp_limit(Urgency urgency, size_t running_count) const;
  void start_moves();
  void start_move(ExtentId extent, Urgency urgency);
  Task<void> run_move(ExtentId extent, RunningMove& running);
  void defer_extent(ExtentId extent, const ExtentMove& move, const Error& error);
  void erase_move(ExtentId extent);

  ControllerState& controller_;
  ReachabilityMonitor reachability_;
  Rebalancer rebalancer_;
  MoveCandidates candidates_;
  Queues queues_;
  std::array<size_t, Urgency::kRankCount> running_counts_{};
  PlanningOrder planning_order_;
  std::map<ExtentId, Deferral> deferrals_;
  TimePoint budget_renewal_time_;
  /// By disk index: the state that `queue_changed_disks` last saw.
  std::vector<std::tuple<DiskPresence, bool, DrainCause>> disk_states_;
  /// The result of the last scan for extents that need a move although their disks are in order.
  std::vector<ExtentId> misplaced_extents_;
  size_t candidate_count_ = 0;
  size_t move_limit_ = 0;
  /// The disks that had a planned budget at its last renewal.
  size_t target_count_ = 0;
  /// Its value when an added disk last took an extent that had lacked space.
  size_t unblocking_target_count_ = 0;
  /// A further limit for drains, which rises gradually.
  double ramp_limit_ = 0;
  TimePoint ramp_time_ = get_now();
  /// Likewise for completions.
  double completion_limit_ = 0;
  std::vector<ExtentId> ended_moves_;
  Signal progressed_;
  std::map<ExtentId, std::unique_ptr<RunningMove>> moves_;
};

}  // namespace evac
