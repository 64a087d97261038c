#include "mirror/mirror_pull.h"

#include "client/snapshot_holder.h"
#include "client/volume_handle.h"
#include "client/volume_transfer.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"
#include "mirror/pull_plan.h"
#include "protocol/mirror_messages.h"

namespace evac {
namespace {

/// Each report rewrites the volume's record in the map and on its disks.
constexpr Duration kProgressReportInterval = 5s;
/// Covers the sweep after the pull of a gateway that has died.
constexpr Duration kPullCompletionTimeout = 10min;
/// A snapshot before the last one stores its differences, and the return to the last one stores
/// them again. The third share covers unevenly filled disks and other writers.
constexpr uint64_t kReversePullSpaceFactor = 3;

/// Returns MirrorProgress::source_period for the secondary `copy` of `source`.
Duration find_snapshot_period(const VolumeRecord& source, const VolumeRecord& copy) {
  if (source.mirror.role == MirrorRole::secondary) return source.mirror.progress.source_period;
  if (source.mirror.role == MirrorRole::demoted) return 0s;
  const std::vector<SnapshotPolicy>& policies = source.snapshots.policies;
  if (policies.empty()) return copy.mirror.progress.source_period;
  return std::ranges::min(policies, {}, &SnapshotPolicy::period).period;
}

/// Returns the record of the copy of `snapshot`, as FinishPullRequest needs it.
SnapshotRecord describe_copy(SnapshotRecord snapshot, std::string name, RetentionTime source_now) {
  snapshot.name = std::move(name);
  snapshot.holds.clear();
  for (std::optional<RetentionTime>* time : {&snapshot.expiry_time, &snapshot.lock_end_time}) {
    if (*time)
      (*time)->cluster_time =
          std::max<Duration>((*time)->cluster_time - source_now.cluster_time, 0s);
  }
  return snapshot;
}

/// One pull of a mirror. `holders_` has one element for each volume, in the order of their names.
class MirrorPull {
 public:
  MirrorPull(VolumeClient& client, MirrorSource& source, ListSnapshotsRequest::Response local,
             ListSnapshotsRequest::Response remote)
      : client_(client), source_(source), local_(std::move(local)), remote_(std::move(remote)) {
    for (const VolumeRecord& volume : remote_.volumes) {
      holders_.emplace_back(source.get_client().get_controllers(), volume,
                            make_mirror_hold(remote_, local_.cluster_id));
    }
  }

  /// Returns true if another pull must follow. Fills an empty `slot` before it copies.
  Task<Result<bool>> run(PullSlots& slots, PullSlots::Permit& slot) {
    for (size_t index = 0; index < holders_.size(); ++index) {
      // The check of the lag needs the period also if no pull succeeds.
      const MirrorProgress progress = local_.volumes[index].mirror.progress;
      EVAC_CO_TRY(co_await report_progress(index, progress.remaining_bytes, progress.last_error));
      EVAC_CO_TRY(co_await copy_locks(index));
    }
    const PullPlan plan =
        EVAC_CO_TRY(plan_next_pull(remote_.volumes, local_.volumes, remote_.now.cluster_time));
    if (!plan.copies.empty()) {
      if (!slot) slot = slots.try_acquire(source_.get_path());
      if (!slot) {
        // The wait outdates the plan.
        slot = co_await slots.acquire_slot(source_.get_path());
        co_return true;
      }
      const Result<void> result = co_await copy_snapshots(plan.copies);
      // The next pull then waits for no timeout.
      for (const TransferTarget& target : targets_) co_await target.volume->close();
      EVAC_CO_TRY(result);
    }
    if (plan.is_intermediate) co_return true;
    for (const auto& [index, snapshot, base] : plan.copies) {
      EVAC_CO_TRY(co_await holders_[index].hold_only(snapshot.uuid, snapshot.uuid));
    }
    for (size_t index = 0; index < holders_.size(); ++index) {
      EVAC_CO_TRY(co_await report_progress(index, 0));
    }
    co_return false;
  }

 private:
  Task<Result<void>> copy_locks(size_t index) {
    const VolumeRecord& copy = local_.volumes[index];
    ReportMirrorRequest request{copy.id, copy.mirror.progress};
    for (const SnapshotRecord& snapshot :
         list_missing_locks(remote_.volumes[index], remote_.now, copy, local_.now)) {
      request.locks.push_back(
          {snapshot.uuid, describe_copy(snapshot, "", remote_.now).lock_end_time.value()});
    }
    if (!request.locks.empty()) EVAC_CO_TRY(co_await client_.get_controllers().call(request));
    co_return {};
  }

  Task<Result<void>> copy_snapshots(const std::vector<PlannedCopy>& copies) {
    const std::string name = make_unused_name(copies.front().snapshot.name, local_.volumes);
    FinishPullRequest request;
    for (const auto& [index, snapshot, base] : copies) {
      const VolumeRecord& copy = local_.volumes[index];
      const VolumeRecord& source = remote_.volumes[index];
      if (find_snapshot(copy, snapshot.uuid) == nullptr) {
        const bool is_final =
            has_final_snapshot(source) && source.mirror.last_snapshot == snapshot.uuid;
        EVAC_CO_TRY(check_snapshot_admission(copy, name, is_final));
      }
      uint64_t required_bytes = 0;
      if (const SnapshotRecord* later = find_snapshot(source, base);
          later != nullptr && later->limit > snapshot.limit) {
        reverse_changes_ = EVAC_CO_TRY(co_await list_reverse_changes(copy.name, snapshot, *later));
        ChangedRanges allocation;
        if (snapshot.size_bytes > later->size_bytes)
          allocation = EVAC_CO_TRY(co_await list_source_changes(copy.name, snapshot, Uuid()));
        reverse_changes_ = mark_reverse_holes(*reverse_changes_, std::move(allocation),
                                              later->size_bytes, snapshot.size_bytes);
        required_bytes = kReversePullSpaceFactor * count_data_bytes(*reverse_changes_);
      }
      EVAC_CO_TRY(co_await open_target(copy, snapshot, required_bytes));
      request.members.push_back({{copy.id, targets_.back().record.transfer->token},
                                 describe_copy(snapshot, name, remote_.now)});
    }
    for (const auto& [index, snapshot, base] : copies) {
      // Its lock keeps a superseded snapshot. The last one is the base of a failback.
      if (snapshot.is_superseded) continue;
      const Uuid last = local_.volumes[index].mirror.last_snapshot;
      const bool has_last = find_snapshot(remote_.volumes[index], last) != nullptr;
      EVAC_CO_TRY(co_await holders_[index].hold_only(snapshot.uuid, has_last ? last : base));
    }
    std::vector<ChangedRanges> zeros(copies.size());
    for (size_t index = 0; index < copies.size(); ++index) {
      EVAC_CO_TRY(co_await copy_volume(copies[index], targets_[index], zeros[index]));
    }
    for (size_t index = 0; index < copies.size(); ++index) {
      // Ranges of zeros read no source.
      Volume& volume = *targets_[index].volume;
      EVAC_CO_TRY(co_await copy_ranges(volume, volume, zeros[index]));
    }
    for (const TransferTarget& target : targets_) co_await target.volume->close();
    EVAC_CO_TRY(co_await client_.get_controllers().call(request, kPullCompletionTimeout));
    co_return {};
  }

  Task<Result<ChangedRanges>> list_source_changes(const std::string& volume_name,
                                                  const SnapshotRecord& snapshot, Uuid base) {
    const std::shared_ptr<Volume> source = EVAC_CO_TRY(co_await source_.get_client().open_volume(
        volume_name + '/' + snapshot.name, {.volume_uuid = snapshot.uuid}));
    co_return co_await list_changed_ranges(*source, base);
  }

  /// Returns the ranges in which the source's `snapshot` can differ from its `later` one.
  Task<Result<ChangedRanges>> list_reverse_changes(const std::string& volume_name,
                                                   const SnapshotRecord& snapshot,
                                                   const SnapshotRecord& later) {
    const ChangedRanges changes =
        EVAC_CO_TRY(co_await list_source_changes(volume_name, later, snapshot.uuid));
    co_return reverse_changed_ranges(changes, later.size_bytes, snapshot.size_bytes);
  }

  Task<Result<void>> open_target(const VolumeRecord& copy, const SnapshotRecord& snapshot,
                                 uint64_t required_bytes) {
    if (snapshot.size_bytes > copy.size_bytes) {
      EVAC_CO_TRY(co_await client_.get_controllers().call(
          GrowVolumeRequest{copy.id, snapshot.size_bytes, make_reference(copy)},
          kVolumeChangeTimeout));
    }
    const VolumeTransfer transfer{
        .source = snapshot.uuid,
        .command = fmt::format("evac mirror promote {} --force", copy.mirror.target)};
    VolumeRecord record = EVAC_CO_TRY(co_await client_.get_controllers().call(
        BeginPullRequest{make_transfer_request(copy, transfer), required_bytes}));
    targets_.push_back(EVAC_CO_TRY(co_await open_transfer_target(client_, std::move(record))));
    co_return {};
  }

  Task<Result<void>> copy_volume(const PlannedCopy& planned, const TransferTarget& target,
                                 ChangedRanges& remaining_zeros) {
    const size_t index = planned.volume_index;
    const SnapshotRecord& snapshot = planned.snapshot;
    const VolumeRecord& copy = local_.volumes[index];
    const std::shared_ptr<Volume> source = EVAC_CO_TRY(co_await source_.get_client().open_volume(
        copy.name + '/' + snapshot.name, {.volume_uuid = snapshot.uuid}));
    // A pull that yielded to the writer would fall behind it, and a disaster loses the lag.
    dynamic_cast<VolumeHandle&>(*source).set_foreground();
    const ChangedRanges changes =
        reverse_changes_ ? *reverse_changes_
                         : EVAC_CO_TRY(co_await list_changed_ranges(*source, planned.base));
    uint64_t remaining_bytes = count_data_bytes(changes);
    const auto report_periodically = [&]() -> Task<void> {
      for (Duration delay = 1s;; delay = kProgressReportInterval) {
        co_await sleep_for(delay);
        std::ignore = co_await report_progress(index, remaining_bytes);
      }
    };
    TaskScope reporter;
    reporter.spawn(report_periodically());
    co_return co_await copy_changes(
        client_, *source, changes, target, planned.base,
        [&](uint64_t copied_bytes, uint64_t total_bytes) {
          remaining_bytes = total_bytes - copied_bytes;
        },
        &remaining_zeros);
  }

  Task<Result<void>> report_progress(size_t index, uint64_t remaining_bytes,
                                     std::string last_error = "") {
    VolumeRecord& copy = local_.volumes[index];
    const MirrorProgress progress{find_snapshot_period(remote_.volumes[index], copy),
                                  remaining_bytes, std::move(last_error)};
    if (std::exchange(copy.mirror.progress, progress) == progress) co_return {};
    EVAC_CO_TRY(co_await client_.get_controllers().call(ReportMirrorRequest{copy.id, progress}));
    co_return {};
  }

  VolumeClient& client_;
  MirrorSource& source_;
  ListSnapshotsRequest::Response local_;
  ListSnapshotsRequest::Response remote_;
  std::vector<SnapshotHolder> holders_;
  std::vector<TransferTarget> targets_;
  /// Of the only planned copy, if that precedes its base.
  std::optional<ChangedRanges> reverse_changes_;
};

}  // namespace

Task<Result<void>> pull_snapshots(VolumeClient& client, MirrorSource& source, PullSlots& slots,
                                  std::string target) {
  PullSlots::Permit slot;
  for (bool is_intermediate = true; is_intermediate;) {
    Semaphore::Permit poll = co_await source.admit_poll();
    auto local = EVAC_CO_TRY(co_await client.get_controllers().call(ListSnapshotsRequest{target}));
    auto remote = EVAC_CO_TRY(co_await source.fetch_volumes(target, local.volumes));
    poll.reset();
    MirrorPull pull(client, source, std::move(local), std::move(remote));
    is_intermediate = EVAC_CO_TRY(co_await pull.run(slots, slot));
  }
  co_return {};
}

}  // namespace evac
