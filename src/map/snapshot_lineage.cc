#include "map/snapshot_lineage.h"

#include "map/snapshot_creation.h"
#include "map/snapshots.h"

namespace evac {
namespace {

void merge_protection(SnapshotRecord& snapshot, const SnapshotRecord& copy) {
  const auto get_lock_end = [](const SnapshotRecord& record) {
    return record.lock_end_time.value_or(RetentionTime()).cluster_time;
  };
  if (get_lock_end(copy) > get_lock_end(snapshot)) snapshot.lock_end_time = copy.lock_end_time;
  for (const std::string& hold : copy.holds) {
    if (std::ranges::count(snapshot.holds, hold) == 0) snapshot.holds.push_back(hold);
  }
}

}  // namespace

void merge_missed_snapshots(VolumeRecord& volume, const VolumeRecord& copy,
                            Revision revision_base) {
  std::vector<Layer> deleted_limits;
  for (SnapshotRecord& snapshot : volume.snapshots.records) {
    if (const Result<SnapshotRecord> missed = find_ready_snapshot(copy, snapshot.uuid)) {
      merge_protection(snapshot, *missed);
    } else if (snapshot.limit < copy.layers.head) {
      deleted_limits.push_back(snapshot.limit);
    }
  }
  // Replicas can have reclaimed their versions.
  remove_snapshots(volume, deleted_limits);

  const bool has_had_writer =
      std::to_underlying(volume.sessions.claimed_generation) >= std::to_underlying(revision_base);
  if (!has_had_writer && copy.layers.head > volume.layers.head) {
    abandon_snapshot_creation(volume);
    for (const SnapshotRecord& snapshot : list_ready_snapshots(copy)) {
      if (snapshot.limit < volume.layers.head) continue;
      volume.layers.boundaries.push_back({snapshot.limit, SnapshotState::ready});
      volume.snapshots.records.push_back(snapshot);
    }
    volume.layers.head = copy.layers.head;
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
