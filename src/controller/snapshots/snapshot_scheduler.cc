#include "controller/snapshots/snapshot_scheduler.h"

#include "controller/map/volume_update.h"
#include "controller/services/record_wait.h"
#include "controller/services/volume_usage_service.h"
#include "controller/snapshots/snapshot_creator.h"
#include "controller/snapshots/snapshot_update.h"
#include "map/cluster_time.h"
#include "map/snapshots.h"

namespace evac {
namespace {

constexpr Duration kScheduleInterval = 500ms;
constexpr Duration kPolicyRetryDelay = 10s;
/// A loss of the map prolongs locks and expiries by at most this time.
constexpr Duration kClusterTimeStorageInterval = 1h;
constexpr size_t kConcurrentReleases = 64;
/// Limits the work of the leader's thread. A run that waits for a silent writer keeps its permit.
constexpr size_t kConcurrentPolicyRuns = 256;
constexpr size_t kConcurrentDeletions = 16;

bool is_policy_due(const SnapshotPolicy& policy, WallTime now) {
  return !policy.last_success_time ||
         policy.last_success_time->time_since_epoch() / policy.period !=
             now.time_since_epoch() / policy.period;
}

bool has_expired_snapshot(const VolumeRecord& volume, Duration cluster_time) {
  const std::vector<SnapshotRecord>& records = volume.snapshots.records;
  return std::any_of(records.begin(), records.end() - 1, [&](const SnapshotRecord& snapshot) {
    return snapshot.expiry_time && snapshot.expiry_time->cluster_time <= cluster_time &&
           !is_protected(snapshot, cluster_time) && !is_required_snapshot(volume, snapshot.uuid);
  });
}

/// True if a disk that a rebuild has missed can still return with a snapshot.
bool has_unreconciled_disk(const MapState& state) {
  return std::ranges::any_of(std::views::values(state.get_disks()), [](const DiskRecord& disk) {
    return disk.is_unreconciled && disk.presence != DiskPresence::removed;
  });
}

class SnapshotScheduler {
 public:
  explicit SnapshotScheduler(ControllerState& controller) : controller_(controller) {}

  Task<void> run() {
    while (true) {
      co_await sleep_for(kScheduleInterval);
      if (!controller_.check_reconciled() || !controller_.cache.is_confirmed()) continue;
      const MapState& state = controller_.get_map();
      const Duration cluster_time = get_cluster_time(state);
      const bool is_reconciled = !has_unreconciled_disk(state);
      bool has_snapshots = false;
      for (const auto& [id, volume] : state.get_volumes()) {
        has_snapshots |= !volume.snapshots.records.empty();
        if (volume.state != VolumeState::ready) continue;
        if (is_reconciled && !volume.layers.unknown_limits.is_empty() &&
            releasing_volumes_.insert(id).second) {
          tasks_.spawn(release_unknown_limits(id));
        }
        if (!volume.snapshots.records.empty()) schedule_deletions(volume, cluster_time);
        for (const SnapshotPolicy& policy : volume.snapshots.policies) schedule_run(volume, policy);
      }
      if (has_snapshots &&
          cluster_time >= get_stored_cluster_time(state) + kClusterTimeStorageInterval) {
        Transaction transaction;
        add_guarded_change(transaction, state, encode_record(kClusterTimeKey, cluster_time));
        std::ignore = co_await controller_.cache.commit(std::move(transaction));
      }
    }
  }

 private:
  using PolicyKey = std::pair<VolumeId, std::string>;

  void schedule_deletions(const VolumeRecord& volume, Duration cluster_time) {
    const bool has_deletion =
        std::ranges::count(volume.layers.boundaries, SnapshotState::deleting, &Boundary::state) > 0;
    if ((has_deletion || has_expired_snapshot(volume, cluster_time)) &&
        deleting_volumes_.insert(volume.id).second) {
      tasks_.spawn(delete_expired_snapshots(volume.id));
    }
  }

  /// A failure is retried in a later interval.
  Task<void> delete_expired_snapshots(VolumeId id) {
    const Semaphore::Permit permit = co_await deletions_.acquire();
    std::ignore = co_await update_volume(
        controller_.volume_committer, id, [&](VolumeRecord& volume, Transaction&) -> Result<void> {
          mark_expired_snapshots(volume, get_cluster_time(controller_.get_map()));
          return {};
        });
    std::ignore = co_await finish_deletions(controller_, id);
    deleting_volumes_.erase(id);
  }

  /// A disk with a missed snapshot keeps its own record, so the disks that store the rebuilt one
  /// prove that no confirmed snapshot is missing. A failure is retried in a later interval.
  Task<void> release_unknown_limits(VolumeId id) {
    const Semaphore::Permit permit = co_await releases_.acquire();
    if (co_await confirm_stored_change(controller_, id)) {
      std::ignore = co_await update_volume(controller_.volume_committer, id,
                                           [](VolumeRecord& volume, Transaction&) -> Result<void> {
                                             volume.layers.unknown_limits = {};
                                             volume.layers.erase_unused_losses();
                                             return {};
                                           });
    }
    releasing_volumes_.erase(id);
  }

  void schedule_run(const VolumeRecord& volume, const SnapshotPolicy& policy) {
    if (!is_policy_due(policy, get_wall_time()) || volume.snapshots.creation ||
        volume.mirror.role != MirrorRole::primary)
      return;
    const std::string& target = policy.is_for_group ? volume.snapshots.group : volume.name;
    std::vector<VolumeId> members{volume.id};
    if (policy.is_for_group) members = controller_.get_map().list_group_members(target);
    if (!members.empty() && members.front() == volume.id &&
        running_policies_.emplace(volume.id, policy.name).second) {
      tasks_.spawn(run_policy(target, std::move(members), policy));
    }
  }

  Task<void> run_policy(std::string target, std::vector<VolumeId> members, SnapshotPolicy policy) {
    Semaphore::Permit permit = co_await policy_runs_.acquire();
    const CreateSnapshotRequest request{std::move(target),
                                        make_timed_name(policy.name, get_wall_time()),
                                        get_random().draw_uuid(), policy.options};
    const auto result = co_await create_snapshot(controller_, request, policy.name, nullptr);
    for (const VolumeId id : members) {
      if (result) {
        co_await record_growth(id, policy.name);
      } else if (result.error().code != ErrorCode::retry) {
        co_await update_policy(id, policy.name, [&](SnapshotPolicy& stored) {
          stored.last_error = result.error().message;
        });
      }
    }
    permit.reset();
    if (!result && result.error().code != ErrorCode::retry) {
      co_await sleep_for(std::min(policy.period, kPolicyRetryDelay));
    }
    running_policies_.erase({members.front(), policy.name});
  }

  Task<void> record_growth(VolumeId id, const std::string& policy_name) {
    const VolumeTally tally = co_await measure_volume(controller_, id);
    if (tally.extent_count != controller_.get_map().get_extent_count(id)) co_return;
    co_await update_policy(id, policy_name, [&](SnapshotPolicy& policy) {
      const uint64_t previous_count =
          std::exchange(policy.retained_block_count, tally.retained_block_count)
              .value_or(tally.retained_block_count);
      policy.has_high_growth = tally.retained_block_count > previous_count + tally.block_count / 2;
    });
  }

  Task<void> update_policy(VolumeId id, const std::string& name,
                           std::function<void(SnapshotPolicy&)> edit) {
    // The next run records its own result.
    std::ignore = co_await update_volume(
        controller_.volume_committer, id, [&](VolumeRecord& volume, Transaction&) -> Result<void> {
          for (SnapshotPolicy& policy : volume.snapshots.policies) {
            if (policy.name == name) edit(policy);
          }
          return {};
        });
  }

  ControllerState& controller_;
  std::set<VolumeId> deleting_volumes_;
  std::set<VolumeId> releasing_volumes_;
  Semaphore releases_{kConcurrentReleases};
  std::set<PolicyKey> running_policies_;
  Semaphore deletions_{kConcurrentDeletions};
  Semaphore policy_runs_{kConcurrentPolicyRuns};
  TaskScope tasks_;
};

}  // namespace

Task<void> schedule_snapshots(ControllerState& controller) {
  SnapshotScheduler scheduler(controller);
  co_await scheduler.run();
}

}  // namespace evac
