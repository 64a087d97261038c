#pragma once

#include "client/changed_ranges.h"
#include "map/snapshots.h"

/// Selects the snapshots that secondaries pull; see "Mirrors" in docs/design/snapshot-creation.md.
/// `sources` and `copies` have the same order.
namespace evac {

/// Returns the set that secondaries of `sources` are to have. For primaries it is the newest one
/// that is not superseded. The contents of other volumes are those that their role names.
std::optional<SnapshotSet> find_current_set(std::span<const VolumeRecord> sources);
/// Returns the newest set from which the current set of `sources` descends, and which is also ready
/// on `copies`. Returns none that would take a copy back from a snapshot that its source keeps.
std::optional<SnapshotSet> find_common_set(std::span<const VolumeRecord> sources,
                                           std::span<const VolumeRecord> copies);

struct PlannedCopy {
  size_t volume_index = 0;
  /// The source's record, with the `is_superseded` that its copy gets.
  SnapshotRecord snapshot;
  /// The newest snapshot up to that one which both volumes have, or zero. If that one precedes the
  /// secondary's last snapshot, the latter is its base.
  Uuid base;
};

/// What one pull copies: a set, or one locked snapshot that must not become the last one.
struct PullPlan {
  /// Empty if the secondaries lack nothing.
  std::vector<PlannedCopy> copies;
  /// Another pull has to follow at once.
  bool is_intermediate = false;
};

/// Returns the ranges to read from an earlier snapshot, given the `changes` of a later one since.
/// The later one can be smaller after a failback, and lists nothing beyond its size.
ChangedRanges reverse_changed_ranges(const ChangedRanges& changes, uint64_t later_size_bytes,
                                     uint64_t earlier_size_bytes);

/// Returns `reverse_changes` with the holes of the earlier snapshot beyond the later one's size as
/// zeros. `allocation` lists the changes of the earlier snapshot since no base.
ChangedRanges mark_reverse_holes(const ChangedRanges& reverse_changes, ChangedRanges allocation,
                                 uint64_t later_size_bytes, uint64_t earlier_size_bytes);

/// Returns the snapshots of `source` whose locks outlast those of their copies.
std::vector<SnapshotRecord> list_missing_locks(const VolumeRecord& source, RetentionTime source_now,
                                               const VolumeRecord& copy, RetentionTime now);

/// `cluster_time` is the source's. Fails if the current set precedes what `copies` have pulled.
Result<PullPlan> plan_next_pull(std::span<const VolumeRecord> sources,
                                std::span<const VolumeRecord> copies, Duration cluster_time);

}  // namespace evac
