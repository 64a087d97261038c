#include "map/snapshot_lineage.h"

#include "map/snapshot_creation.h"
#include "map/snapshots.h"

namespace evac {
namespace {

void merge_protection(SnapshotRecord& snapshot, const SnapshotRecord& copy) {
  if (const std::optional<RetentionTime>& missed = copy.lock_end_time) {
    // The cluster times can be of two histories, so either can be the later lock.
    const RetentionTime known = snapshot.lock_end_time.value_or(*missed);
    snapshot.lock_end_time = {std::max(known.cluster_time, missed->cluster_time),
                              std::max(known.wall_time, missed->wall_time)};
  }
  for (const std::string& hold : copy.holds) {
    if (std::ranges::count(snapshot.holds, hold) == 0) snapshot.holds.push_back(hold);
  }
}

bool lists_deletion(const VolumeRecord& volume, Uuid uuid) {
  return std::ranges::count(volume.snapshots.deleted_uuids, uuid) > 0;
}

/// Precondition: `copy` has no ready snapshot with the UUID of `snapshot`.
bool has_deleted(const VolumeRecord& copy, const SnapshotRecord& snapshot) {
  // An earlier rebuild can have missed the snapshot.
  if (copy.layers.unknown_limits.contains(snapshot.limit)) {
    return find_snapshot(copy, snapshot.uuid) != nullptr || lists_deletion(copy, snapshot.uuid);
  }
  return snapshot.limit < copy.layers.head;
}

void insert_missed_snapshot(VolumeRecord& volume, SnapshotRecord snapshot) {
  if (find_snapshot(volume, snapshot.uuid) != nullptr || lists_deletion(volume, snapshot.uuid) ||
      volume.layers.has_boundary(snapshot.limit)) {
    return;
  }
  snapshot.name = make_unused_name(snapshot.name, {&volume, 1});
  std::vector<Boundary>& boundaries = volume.layers.boundaries;
  boundaries.insert(std::ranges::upper_bound(boundaries, snapshot.limit, {}, &Boundary::limit),
                    {snapshot.limit, SnapshotState::ready, /*is_unproven=*/true});
  std::vector<SnapshotRecord>& records = volume.snapshots.records;
  const auto next = std::ranges::upper_bound(records, snapshot.limit, {}, &SnapshotRecord::limit);
  records.insert(next, std::move(snapshot));
}

}  // namespace

void prolong_retention(VolumeRecord& volume, RetentionTime now) {
  for (SnapshotRecord& snapshot : volume.snapshots.records) {
    for (std::optional<RetentionTime>* time : {&snapshot.expiry_time, &snapshot.lock_end_time}) {
      if (!*time) continue;
      Duration& end = (*time)->cluster_time;
      const Duration time_left = std::min<Duration>(
          (*time)->wall_time - std::max(now.wall_time, snapshot.creation_time), end);
      if (time_left > 0s) end = std::max(end, now.cluster_time + time_left);
    }
  }
}

void merge_missed_snapshots(VolumeRecord& volume, const VolumeRecord& copy,
                            Revision revision_base) {
  std::vector<Layer> deleted_limits;
  for (SnapshotRecord& snapshot : volume.snapshots.records) {
    if (const Result<SnapshotRecord> missed = find_ready_snapshot(copy, snapshot.uuid)) {
      merge_protection(snapshot, *missed);
    } else if (has_deleted(copy, snapshot)) {
      deleted_limits.push_back(snapshot.limit);
    }
  }
  // Replicas can have reclaimed their versions.
  remove_snapshots(volume, deleted_limits);

  const bool has_had_writer =
      std::to_underlying(volume.sessions.claimed_generation) >= std::to_underlying(revision_base);
  LayerRange unwritten_layers;
  if (!has_had_writer && copy.layers.head > volume.layers.head) {
    abandon_snapshot_creation(volume);
    unwritten_layers = {std::exchange(volume.layers.head, copy.layers.head), copy.layers.head};
  }
  for (const SnapshotRecord& snapshot : list_ready_snapshots(copy)) {
    if (volume.layers.unknown_limits.contains(snapshot.limit) ||
        unwritten_layers.contains(snapshot.limit)) {
      insert_missed_snapshot(volume, snapshot);
    }
  }
  volume.layers.merge_losses(copy.layers);
  if (copy.snapshots.settings_revision > volume.snapshots.settings_revision) {
    volume.snapshots.settings_revision = copy.snapshots.settings_revision;
    volume.snapshots.group = copy.snapshots.group;
    volume.snapshots.policies = copy.snapshots.policies;
    if (has_had_writer) return;
    volume.transfer = copy.transfer;
    volume.mirror = copy.mirror;
  }
}

}  // namespace evac
