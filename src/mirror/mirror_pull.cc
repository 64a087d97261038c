#include "mirror/mirror_pull.h"

#include "client/snapshot_holder.h"
#include "client/volume_transfer.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"
#include "protocol/mirror_messages.h"

namespace evac {
namespace {

/// Each report rewrites the volume's record in the map and on its disks.
constexpr Duration kProgressReportInterval = 5s;
/// Covers the sweep after the pull of a gateway that has died.
constexpr Duration kPullCompletionTimeout = 10min;

/// Returns the shortest time between the scheduled snapshots of `volume`, or zero without any.
Duration find_snapshot_period(const VolumeRecord& volume) {
  if (volume.mirror.role == MirrorRole::secondary) return volume.mirror.progress.source_period;
  const std::vector<SnapshotPolicy>& policies = volume.snapshots.policies;
  if (volume.mirror.role == MirrorRole::demoted || policies.empty()) return 0s;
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

/// One pull of all volumes of a mirror. Its vectors have one element for each, in the order of
/// their names.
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

  Task<Result<void>> run() {
    const std::optional<SnapshotSet> newest = find_current_set(remote_.volumes);
    const auto is_current = [](const VolumeRecord& copy, const SnapshotRecord& snapshot) {
      return !copy.transfer && copy.mirror.last_snapshot == snapshot.uuid;
    };
    if (newest && !std::ranges::equal(local_.volumes, *newest, is_current)) {
      const Result<void> result = co_await copy_set(*newest);
      // The next pull then waits for no timeout.
      for (const TransferTarget& target : targets_) co_await target.volume->close();
      EVAC_CO_TRY(result);
      for (size_t index = 0; index < holders_.size(); ++index) {
        EVAC_CO_TRY(
            co_await holders_[index].hold_only((*newest)[index].uuid, (*newest)[index].uuid));
      }
    }
    for (size_t index = 0; index < holders_.size(); ++index) {
      EVAC_CO_TRY(co_await report_progress(index, 0));
    }
    co_return {};
  }

 private:
  Task<Result<void>> copy_set(const SnapshotSet& snapshots) {
    const std::optional<SnapshotSet> bases = find_common_set(remote_.volumes, local_.volumes);
    const std::string name = make_unused_name(snapshots.front().name, local_.volumes);
    FinishPullRequest request;
    for (size_t index = 0; index < snapshots.size(); ++index) {
      const VolumeRecord& copy = local_.volumes[index];
      const SnapshotRecord& snapshot = snapshots[index];
      if (find_snapshot(copy, snapshot.uuid) == nullptr)
        EVAC_CO_TRY(check_snapshot_admission(copy, name));
      EVAC_CO_TRY(co_await open_target(copy, snapshot));
      request.members.push_back({{copy.id, targets_.back().record.transfer->token},
                                 describe_copy(snapshot, name, remote_.now)});
    }
    for (size_t index = 0; index < snapshots.size(); ++index) {
      const Uuid uuid = snapshots[index].uuid;
      EVAC_CO_TRY(co_await holders_[index].hold_only(uuid, bases ? (*bases)[index].uuid : uuid));
    }
    for (size_t index = 0; index < snapshots.size(); ++index) {
      EVAC_CO_TRY(
          co_await copy_volume(index, snapshots[index], bases ? &(*bases)[index] : nullptr));
    }
    for (const TransferTarget& target : targets_) co_await target.volume->close();
    EVAC_CO_TRY(co_await client_.get_controllers().call(request, kPullCompletionTimeout));
    co_return {};
  }

  Task<Result<void>> open_target(const VolumeRecord& copy, const SnapshotRecord& snapshot) {
    if (snapshot.size_bytes > copy.size_bytes) {
      EVAC_CO_TRY(co_await client_.get_controllers().call(
          GrowVolumeRequest{copy.id, snapshot.size_bytes, make_reference(copy)},
          kVolumeChangeTimeout));
    }
    const VolumeTransfer transfer{
        .source = snapshot.uuid,
        .command = fmt::format("evac mirror promote {} --force", copy.mirror.target)};
    VolumeRecord record = EVAC_CO_TRY(co_await client_.get_controllers().call(
        BeginPullRequest{make_transfer_request(copy, transfer)}));
    targets_.push_back(EVAC_CO_TRY(co_await open_transfer_target(client_, std::move(record))));
    co_return {};
  }

  Task<Result<void>> copy_volume(size_t index, const SnapshotRecord& snapshot,
                                 const SnapshotRecord* base) {
    const VolumeRecord& copy = local_.volumes[index];
    const std::shared_ptr<Volume> source = EVAC_CO_TRY(co_await source_.get_client().open_volume(
        copy.name + '/' + snapshot.name, {.volume_uuid = snapshot.uuid}));
    const ChangedRanges changes =
        EVAC_CO_TRY(co_await list_changed_ranges(*source, base != nullptr ? base->uuid : Uuid()));
    uint64_t remaining_bytes = count_data_bytes(changes);
    const auto report_periodically = [&]() -> Task<void> {
      for (Duration delay = 1s;; delay = kProgressReportInterval) {
        co_await sleep_for(delay);
        std::ignore = co_await report_progress(index, remaining_bytes);
      }
    };
    TaskScope reporter;
    reporter.spawn(report_periodically());
    co_return co_await copy_changes(client_, *source, changes, targets_[index],
                                    base != nullptr ? base->uuid : Uuid(),
                                    [&](uint64_t copied_bytes, uint64_t total_bytes) {
                                      remaining_bytes = total_bytes - copied_bytes;
                                    });
  }

  Task<Result<void>> report_progress(size_t index, uint64_t remaining_bytes) {
    VolumeRecord& copy = local_.volumes[index];
    const MirrorProgress progress{find_snapshot_period(remote_.volumes[index]), remaining_bytes};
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
};

}  // namespace

Task<Result<void>> pull_newest_snapshot(VolumeClient& client, MirrorSource& source,
                                        std::string target) {
  auto local = EVAC_CO_TRY(co_await client.get_controllers().call(ListSnapshotsRequest{target}));
  auto remote = EVAC_CO_TRY(co_await source.fetch_volumes(target, local.volumes));
  MirrorPull pull(client, source, std::move(local), std::move(remote));
  co_return co_await pull.run();
}

}  // namespace evac
