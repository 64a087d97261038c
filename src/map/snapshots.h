#pragma once

#include <span>

#include "map/volume_record.h"

/// Finds, protects and deletes the snapshots of one volume's record.
namespace evac {

/// No snapshot or hold is added beyond this size of a volume's encoded record.
inline constexpr size_t kMaximumVolumeRecordSize = 192 * kKiB;

/// Fails if `volume` exceeds kMaximumVolumeRecordSize.
Result<void> check_record_size(const VolumeRecord& volume);

/// Has the form `VOLUME[/SNAPSHOT]`.
struct SnapshotPath {
  std::string volume_name;
  /// Empty if the path names a volume.
  std::string snapshot_name;
};

/// A malformed path stays whole in `volume_name`, which no volume then has.
SnapshotPath parse_snapshot_path(std::string_view text);

/// Returns `stem`, with a number appended if one of `volumes` has a snapshot of that name.
std::string make_unused_name(const std::string& stem, std::span<const VolumeRecord> volumes);
/// Returns `PREFIX-YYYYMMDDTHHMMSSZ`.
std::string make_timed_name(std::string_view prefix, WallTime time);

/// Returns the state of a snapshot in `volume.snapshots.records`.
SnapshotState get_snapshot_state(const VolumeRecord& volume, const SnapshotRecord& snapshot);
/// Returns the snapshot with `uuid` in any state, or null.
const SnapshotRecord* find_snapshot(const VolumeRecord& volume, Uuid uuid);
/// These return ErrorCode::not_found unless the snapshot is ready.
Result<SnapshotRecord> find_ready_snapshot(const VolumeRecord& volume, std::string_view name);
Result<SnapshotRecord> find_ready_snapshot(const VolumeRecord& volume, Uuid uuid);
/// Oldest first.
std::vector<SnapshotRecord> list_ready_snapshots(const VolumeRecord& volume);
/// One snapshot for each of several volumes, in their order, that shows one instant.
using SnapshotSet = std::vector<SnapshotRecord>;
/// True if one creation has taken both snapshots, whatever their names; see compute_snapshot_uuid.
inline bool has_same_creation(const SnapshotRecord& left, const SnapshotRecord& right) {
  return left.uuid.high == right.uuid.high;
}
/// Returns the sets that are ready on all of `volumes`, oldest first.
std::vector<SnapshotSet> list_snapshot_sets(std::span<const VolumeRecord> volumes);
/// True if `snapshot` is the newest ready one of `volume`, and is not superseded.
bool is_current_snapshot(const VolumeRecord& volume, const SnapshotRecord& snapshot);
/// Records that the contents of `volume` descend from its snapshot `uuid`, and from no later one.
/// With a `uuid` of zero, they descend from none.
void supersede_later_snapshots(VolumeRecord& volume, Uuid uuid);
inline size_t count_ready_snapshots(const VolumeRecord& volume) {
  return std::ranges::count(volume.layers.boundaries, SnapshotState::ready, &Boundary::state);
}
/// Returns the limits of the boundaries in `state`.
std::vector<Layer> list_limits(const VolumeLayers& layers, SnapshotState state);
/// Returns `volume` without the names and settings of its snapshots, which no session needs.
VolumeRecord omit_snapshot_details(const VolumeRecord& volume);

bool is_locked(const SnapshotRecord& snapshot, Duration cluster_time);
/// True while `snapshot` is locked or held.
bool is_protected(const SnapshotRecord& snapshot, Duration cluster_time);
/// True for the snapshot to which a promotion of `volume` would return, and for the one to which it
/// is being reverted. It cannot be deleted.
inline bool is_required_snapshot(const VolumeRecord& volume, Uuid uuid) {
  return (volume.mirror.role != MirrorRole::primary && uuid == volume.mirror.last_snapshot) ||
         (volume.transfer && uuid == volume.transfer->source);
}
/// Fails with the cause while `snapshot` is protected.
Result<void> check_deletable(const VolumeRecord& volume, const SnapshotRecord& snapshot,
                             Duration cluster_time);
/// Fails while any snapshot of `volume` is locked or held.
Result<void> check_purgeable(const VolumeRecord& volume, Duration cluster_time);
/// The first step of a deletion. It has no effect if the snapshot does not exist.
Result<void> mark_snapshot_deleting(VolumeRecord& volume, Uuid uuid, Duration cluster_time);
/// Marks the snapshots that have expired, except for the newest and the protected ones.
void mark_expired_snapshots(VolumeRecord& volume, Duration cluster_time);
/// The second step, which must wait until the disks have stored the first. Replicas then reclaim
/// the versions that only those snapshots have read.
void remove_snapshots(VolumeRecord& volume, const std::vector<Layer>& limits);

/// Refuses a lock that would end before the present one.
Result<void> lock_snapshot(VolumeRecord& volume, Uuid uuid, RetentionTime end_time);
/// Has no effect if the snapshot does not exist, or expires after `expiry_time` or never.
void postpone_expiry(VolumeRecord& volume, Uuid uuid, RetentionTime expiry_time);
Result<void> hold_snapshot(VolumeRecord& volume, Uuid uuid, const std::string& hold);
/// Has no effect if the snapshot or the hold does not exist.
void release_snapshot(VolumeRecord& volume, Uuid uuid, const std::string& hold);

/// Fails for a secondary, and for a demoted volume unless it is partial.
Result<void> check_revertible(const VolumeRecord& volume);
/// Call it after a change of the group, the policies, the transfer or the role of `volume`, which
/// the map has at `revision`.
void record_settings_change(VolumeRecord& volume, Revision revision);
/// True if `volume` is demoted, and a snapshot has its contents.
inline bool has_final_snapshot(const VolumeRecord& volume) {
  return volume.mirror.role == MirrorRole::demoted && volume.mirror.last_snapshot != Uuid();
}
/// True if the demoted `volumes` are complete, and not all of them have a final snapshot.
bool needs_final_snapshot(std::span<const VolumeRecord> volumes);
/// True if `volume` is partial, and has no snapshot to which a promotion could return.
inline bool lacks_complete_pull(const VolumeRecord& volume) {
  return volume.transfer && volume.mirror.last_snapshot == Uuid();
}
/// Also removes the policies of the group. The snapshots stay.
void leave_group(VolumeRecord& volume);

}  // namespace evac
