#pragma once

#include <span>

#include "map/volume_record.h"

/// The state machine that creates a snapshot of one volume or of a group; see
/// docs/design/snapshot-creation.md. In each function, the map has the records at `revision`.
namespace evac {

/// Returns the UUID of the snapshot that creation `id` takes of its member at `member_index`.
inline Uuid compute_snapshot_uuid(Uuid id, size_t member_index) {
  return {id.high, id.low + member_index};
}

bool has_pending_boundary(const VolumeRecord& volume);
/// Returns the lowest layer that a writer of `volume` can still change.
Layer get_sealed_end(const VolumeRecord& volume);
/// True if a writer may send under the generation of `volume`.
bool has_claimed_generation(const VolumeRecord& volume);
/// True if the present attempt cannot proceed without a report from the writer of `volume`.
bool awaits_writer_report(const VolumeRecord& volume);
/// Returns how long a writer of a group holds its writes in the present attempt.
Duration get_pause_timeout(const SnapshotCreation& creation);

/// Fails for a shared volume, and for a reserved one unless `options` allow it.
Result<void> check_snapshot_support(const VolumeRecord& volume, const SnapshotOptions& options);
/// Fails if `volume` cannot have another snapshot named `name`. With `is_reserved`, it may use the
/// kReservedSnapshotCount.
Result<void> check_snapshot_admission(const VolumeRecord& volume, const std::string& name,
                                      bool is_reserved = false);
/// Adds `creation` to its `members`. ErrorCode::retry while one of them has another.
Result<void> request_snapshot(std::span<VolumeRecord> members, const SnapshotCreation& creation);
/// Records the report of the writer of `generation` about the attempt that has opened `layer`. An
/// outdated report has no effect.
void record_writer_progress(VolumeRecord& volume, Generation generation, Layer layer,
                            WriterProgress progress);
/// Takes every step that needs no waiting: it starts, aborts or completes an attempt. All
/// `members` have the same creation, in whose order they are.
void advance_snapshot_creation(std::span<VolumeRecord> members, Revision revision,
                               RetentionTime now);
/// Ends the attempt of `volume`, if it has one. Its head layer stays.
void abort_snapshot_attempt(VolumeRecord& volume);
void abandon_snapshot_creation(VolumeRecord& volume);

/// ErrorCode::retry unless `volume` is settled, without a claimed generation or a pending boundary.
Result<void> check_idle(const VolumeRecord& volume);
/// Adds a ready snapshot with the details of `snapshot`. Precondition: check_idle succeeds.
void add_idle_snapshot(VolumeRecord& volume, SnapshotRecord snapshot, Revision revision);

}  // namespace evac
