#pragma once

#include "controller/moves/extent_move.h"
#include "controller/moves/rebalancer.h"

namespace evac {

/// Run by the leader: finds the extents that need a transition and runs their moves, most urgent
/// first. It keeps no durable state, since the map shows what is left to do.
class MoveScheduler {
 public:
  explicit MoveScheduler(ControllerState& controller)
      : controller_(controller), rebalancer_(controller) {}

  Task<void> run();
  BlockedWork summarize_blocked_work() const;
  /// True if a move has a target and is, or is not, subject to the throttle.
  bool has_executing_moves(bool is_throttled) const;

 private:
  struct RunningMove {
    RunningMove(ControllerState& controller, ExtentId extent, Urgency urgency,
                std::optional<uint64_t> size_bytes)
        : move(controller, extent, urgency, size_bytes) {}

    ExtentMove move;
    bool is_planning = true;
    TaskScope task;
  };

  /// An extent whose last move failed.
  struct Deferral {
    TimePoint retry_time;
    uint32_t failure_count = 0;
    std::optional<uint64_t> size_bytes;
    /// Set if waiting alone will not help.
    std::optional<Error> blocking_error;
  };

  std::optional<Urgency> classify(ExtentId extent) const;
  Task<void> find_misplaced_extents();
  Task<std::vector<ExtentId>> collect_candidates();
  void erase_ended_moves();
  Task<void> rebuild_queues(bool have_conditions_changed);
  void cancel_outdated_moves();
  Task<bool> is_thread_saturated() const;
  void start_moves();
  size_t get_move_limit() const;
  Task<void> run_move(ExtentId extent, RunningMove& running);
  void defer_extent(ExtentId extent, const ExtentMove& move, const Error& error);
  uint64_t count_copies_to_replace(ExtentId extent) const;
  void erase_move(ExtentId extent);

  ControllerState& controller_;
  Rebalancer rebalancer_;
  std::array<std::deque<ExtentId>, kUrgencyCount> queues_;
  std::array<size_t, kUrgencyCount> running_counts_{};
  std::array<size_t, kUrgencyCount> planning_counts_{};
  std::map<ExtentId, Deferral> deferrals_;
  /// Extents with two copies in one server, as of `scanned_relocation_count_`.
  ExtentSet misplaced_extents_;
  std::optional<uint64_t> scanned_relocation_count_;
  size_t candidate_count_ = 0;
  size_t move_limit_ = 0;
  std::vector<ExtentId> ended_moves_;
  Signal progressed_;
  std::map<ExtentId, std::unique_ptr<RunningMove>> moves_;
  TaskScope misplacement_scan_;
};

}  // namespace evac
