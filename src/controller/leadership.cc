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
  Revision renewal = Revision::none;
  // An isolated controller lets the others go first.
  for (int missed_count = 0; missed_count < (detector.is_isolated() ? 2 : 1) * kMissedRenewalLimit;
       ++missed_count) {
    // A record with this controller's name is left from its previous process.
    const std::optional<LeaderRecord>& leader = controller.get_map().get_leader();
    if (!leader || leader->name == own.name) co_return;
    const Revision latest = get_leader_activity(controller.get_map());
    const bool has_better_view =
        detector.hears_more_than_leader() || (leader->is_isolated && !detector.is_isolated());
    // Only a leader's renewals pass the confirmation on to controllers that have restarted.
    const bool can_confirm_leader =
        controller.recovery.has_confirmed_history() && !leader->has_confirmed_history;
    if (std::exchange(renewal, latest) != latest && !has_better_view && !can_confirm_leader) {
      missed_count = 0;
    }
    co_await sleep_for(kLeaderRenewalInterval);
  }
}

Task<void> act_as_leader(ControllerState& controller, VolumeService& volumes, LeaderRecord record) {
  MoveScheduler scheduler(controller);
  TaskScope duties;
  duties.spawn(scheduler.run());
  duties.spawn(supervise_disks(controller));
  duties.spawn(supervise_risk(controller));
  duties.spawn(volumes.collect_garbage());
  duties.spawn(empty_trash(controller.cache));
  duties.spawn(sweep_unsettled_volumes(controller));
  duties.spawn(complete_snapshots(controller));
  duties.spawn(schedule_snapshots(controller));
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
