#include "controller/leadership.h"

#include "base/log.h"
#include "controller/fleet/capacity_forecast.h"
#include "controller/fleet/disk_supervisor.h"
#include "controller/fleet/risk_supervisor.h"
#include "controller/map/leader_activity.h"
#include "controller/moves/move_scheduler.h"
#include "controller/services/trash_service.h"
#include "controller/services/volume_sweeper.h"
#include "controller/snapshots/snapshot_completer.h"
#include "controller/snapshots/snapshot_scheduler.h"
#include "map/cluster_time.h"
#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

/// The leader is replaced after this many checks without a renewal.
constexpr int kMissedRenewalLimit = 4;
constexpr Duration kRenewalTimeout = 10 * kLeaderRenewalInterval;

Task<Result<Revision>> write_leader_record(ControllerState& controller, LeaderRecord record) {
  record.has_confirmed_history = controller.recovery.has_confirmed_history();
  Transaction transaction;
  add_guarded_change(transaction, controller.get_map(), encode_record(kLeaderKey, record));
  return controller.cache.commit(std::move(transaction));
}

bool is_leader(const ControllerState& controller, const LeaderRecord& own) {
  const std::optional<LeaderRecord>& leader = controller.get_map().get_leader();
  return leader && leader->instance == own.instance;
}

Task<void> wait_for_vacancy(const ControllerState& controller, const LeaderRecord& own) {
  const FailureDetector& detector = controller.fleet.get_detector();
  const MapState& state = controller.get_map();
  Revision renewal = get_leader_activity(state);
  size_t online_count = detector.get_online_count();
  // The consecutive checks without a renewal, and those at which this controller is a better
  // leader.
  int missed_count = 0;
  int preferred_count = 0;
  // A record with this controller's name is left from its previous process. An isolated controller
  // lets the others go first.
  while (state.get_leader() && state.get_leader()->name != own.name &&
         std::max(missed_count, preferred_count) <
             (detector.is_isolated() ? 2 : 1) * kMissedRenewalLimit) {
    co_await sleep_for(kLeaderRenewalInterval);
    const std::optional<LeaderRecord>& leader = state.get_leader();
    if (!leader) break;
    // The servers of a rack return over seconds, during which the leader's records are behind.
    const bool is_recording_returns =
        std::exchange(online_count, detector.get_online_count()) < detector.get_online_count();
    const bool has_better_view = (detector.hears_more_than_leader() && !is_recording_returns) ||
                                 (leader->is_isolated && !detector.is_isolated());
    // Only a leader's renewals pass the confirmation on to controllers that have restarted.
    const bool can_confirm_leader =
        controller.recovery.has_confirmed_history() && !leader->has_confirmed_history;
    const Revision latest = get_leader_activity(state);
    missed_count = std::exchange(renewal, latest) == latest ? missed_count + 1 : 0;
    preferred_count = has_better_view || can_confirm_leader ? preferred_count + 1 : 0;
  }
}

Task<void> act_as_leader(ControllerState& controller, VolumeService& volumes, LeaderRecord record) {
  set_task_priority(TaskPriority::normal);
  MoveScheduler scheduler(controller);
  TaskScope duties;
  // No write waits for most moves, and thousands of them can be ready at once.
  duties.spawn(scheduler.run(), TaskPriority::low);
  duties.spawn(supervise_disks(controller), TaskPriority::high);
  duties.spawn(supervise_risk(controller));
  duties.spawn(volumes.collect_garbage());
  duties.spawn(empty_trash(controller.cache));
  duties.spawn(sweep_unsettled_volumes(controller));
  duties.spawn(complete_snapshots(controller));
  duties.spawn(schedule_snapshots(controller));
  set_task_priority(TaskPriority::high);
  TimePoint step_time = get_now();
  for (TimePoint renewal_time = get_now();
       is_leader(controller, record) && get_now() < renewal_time + kRenewalTimeout;) {
    co_await sleep_for(kLeaderRenewalInterval);
    scheduler.summarize_moves(record);
    sample_growth(controller.fleet, controller.get_map(), record.growth);
    record.is_isolated = controller.fleet.get_detector().is_isolated();
    record.cluster_time = get_cluster_time(controller.get_map()) +
                          std::min(get_now() - step_time, kMaximumClusterTimeStep);
    step_time = get_now();
    if (is_leader(controller, record) && co_await write_leader_record(controller, record)) {
      renewal_time = get_now();
    }
  }
}

}  // namespace

Task<void> compete_for_leadership(ControllerState& controller, VolumeService& volumes,
                                  std::string name) {
  LeaderRecord record{std::move(name), get_random().draw_uuid()};
  while (true) {
    co_await wait_for_vacancy(controller, record);
    if (const std::optional<LeaderRecord>& leader = controller.get_map().get_leader()) {
      record.blocked = leader->blocked;
      record.growth = leader->growth;
      record.measured_bytes_per_second = leader->measured_bytes_per_second;
    }
    record.cluster_time = get_cluster_time(controller.get_map());
    if (!co_await write_leader_record(controller, record)) {
      co_await sleep_for(kLeaderRenewalInterval);
      continue;
    }
    log_message(LogLevel::info, "elected as leader: name={}", record.name);
    co_await act_as_leader(controller, volumes, record);
    log_message(LogLevel::info, "no longer the leader: name={}", record.name);
  }
}

}  // namespace evac
