#include "map/snapshot_creation.h"

#include "map/names.h"
#include "map/snapshots.h"

namespace evac {
namespace {

constexpr Duration kFirstPauseTimeout = 100ms;
/// The pause doubles with each attempt, so that a slow map service delays no snapshot for ever.
constexpr uint32_t kMaximumPauseDoublings = 5;

void open_layer(VolumeRecord& volume, Revision revision) {
  // The limit includes the layers of a lost history, which a rebuilt record does not know.
  const uint64_t limit =
      std::max(std::to_underlying(revision), std::to_underlying(volume.layers.head));
  volume.layers.boundaries.push_back({Layer{limit}, SnapshotState::pending});
  volume.layers.head = Layer{limit + 1};
}

void seal_layer(VolumeRecord& volume, SnapshotRecord snapshot) {
  Boundary& boundary = volume.layers.boundaries.back();
  boundary.state = SnapshotState::ready;
  snapshot.limit = boundary.limit;
  volume.snapshots.records.push_back(std::move(snapshot));
}

void complete_creation(VolumeRecord& volume, size_t member_index, RetentionTime now) {
  const SnapshotCreation creation = *std::exchange(volume.snapshots.creation, std::nullopt);
  const auto add_duration = [&](Duration duration) {
    return duration > 0s ? std::optional(now + duration) : std::nullopt;
  };
  seal_layer(volume, {.uuid = compute_snapshot_uuid(creation.id, member_index),
                      .name = creation.name,
                      .size_bytes = volume.size_bytes,
                      .creation_time = creation.attempt_time.value_or(now.wall_time),
                      .group = creation.group,
                      .expiry_time = add_duration(creation.options.keep_duration),
                      .lock_end_time = add_duration(creation.options.lock_duration),
                      .fenced_writer = creation.fenced_writer,
                      .is_superseded = creation.is_superseded});
  if (volume.mirror.role == MirrorRole::demoted && volume.mirror.last_snapshot == Uuid()) {
    volume.mirror.last_snapshot = volume.snapshots.records.back().uuid;
  }
  for (SnapshotPolicy& policy : volume.snapshots.policies) {
    if (policy.name != creation.policy) continue;
    policy.last_success_time = now.wall_time;
    policy.last_error.clear();
  }
}

/// A volume without a writer has nothing to pause or complete.
WriterProgress get_writer_progress(const VolumeRecord& volume) {
  return has_claimed_generation(volume) ? volume.snapshots.creation->progress
                                        : WriterProgress::completed;
}

}  // namespace

bool has_pending_boundary(const VolumeRecord& volume) {
  const std::vector<Boundary>& boundaries = volume.layers.boundaries;
  return !boundaries.empty() && boundaries.back().state == SnapshotState::pending;
}

Layer get_sealed_end(const VolumeRecord& volume) {
  return has_pending_boundary(volume) ? volume.layers.boundaries.back().limit : volume.layers.head;
}

bool has_claimed_generation(const VolumeRecord& volume) {
  return volume.sessions.writer && volume.sessions.claimed_generation == volume.generation;
}

bool awaits_writer_report(const VolumeRecord& volume) {
  if (!volume.snapshots.creation || !has_pending_boundary(volume)) return false;
  const WriterProgress progress = get_writer_progress(volume);
  return progress == WriterProgress::unaware ||
         (progress == WriterProgress::paused && !volume.snapshots.creation->needs_pause());
}

Duration get_pause_timeout(const SnapshotCreation& creation) {
  return kFirstPauseTimeout * (1U << std::min(creation.attempt_count - 1, kMaximumPauseDoublings));
}

Result<void> check_snapshot_support(const VolumeRecord& volume, const SnapshotOptions& options) {
  if (volume.is_shared) {
    return make_error(ErrorCode::invalid_argument,
                      "shared volume '{}' cannot have snapshots, because no single writer orders "
                      "its writes",
                      volume.name);
  }
  if (volume.reserved_bytes > 0 && !options.allows_thin) {
    return make_error(ErrorCode::invalid_argument,
                      "volume '{}' is reserved, but after a snapshot its overwrites need space "
                      "that the reservation does not cover; add --allow-thin to accept that",
                      volume.name);
  }
  return {};
}

Result<void> check_snapshot_admission(const VolumeRecord& volume, const std::string& name,
                                      bool is_reserved) {
  EVAC_TRY(validate_name("snapshot", name, kMaximumSnapshotNameLength));
  if (std::ranges::count(volume.snapshots.records, name, &SnapshotRecord::name) > 0) {
    return make_error(ErrorCode::already_exists, "snapshot '{}/{}' already exists", volume.name,
                      name);
  }
  const size_t maximum_count = kMaximumBoundaryCount + (is_reserved ? kReservedSnapshotCount : 0);
  if (volume.snapshots.records.size() < maximum_count) {
    return is_reserved ? Result<void>() : check_record_size(volume);
  }
  return make_error(ErrorCode::invalid_argument,
                    "volume '{}' has the maximum of {} snapshots; delete one first", volume.name,
                    maximum_count);
}

Result<void> request_snapshot(std::span<VolumeRecord> members, const SnapshotCreation& creation) {
  for (const VolumeRecord& volume : members) {
    EVAC_TRY(check_snapshot_support(volume, creation.options));
    EVAC_TRY(check_snapshot_admission(volume, creation.name, creation.is_reserved));
    EVAC_TRY(check_not_secondary(volume));
    EVAC_TRY(check_complete(volume));
    if (volume.snapshots.creation) {
      return make_error(ErrorCode::retry, "snapshot '{}/{}' is being created", volume.name,
                        volume.snapshots.creation->name);
    }
  }
  for (VolumeRecord& volume : members) volume.snapshots.creation = creation;
  return {};
}

void record_writer_progress(VolumeRecord& volume, Generation generation, Layer layer,
                            WriterProgress progress) {
  std::optional<SnapshotCreation>& creation = volume.snapshots.creation;
  if (creation && has_pending_boundary(volume) && generation == volume.generation &&
      layer == volume.layers.head && creation->progress < WriterProgress::completed) {
    creation->progress = std::max(creation->progress, progress);
  }
}

void advance_snapshot_creation(std::span<VolumeRecord> members, Revision revision,
                               RetentionTime now) {
  const auto count_members = [&](WriterProgress progress) {
    return static_cast<size_t>(std::ranges::count(members, progress, get_writer_progress));
  };
  // A silent writer is fenced first, or it would make the others pause in every attempt.
  const bool has_expired =
      count_members(WriterProgress::expired) > 0 && count_members(WriterProgress::unaware) == 0;
  if (has_expired || !std::ranges::all_of(members, has_pending_boundary)) {
    std::ranges::for_each(members, abort_snapshot_attempt);
    if (!std::ranges::all_of(members, &VolumeRecord::is_settled)) return;
    for (VolumeRecord& volume : members) {
      open_layer(volume, revision);
      ++volume.snapshots.creation->attempt_count;
      volume.snapshots.creation->attempt_time = now.wall_time;
    }
  }
  if (count_members(WriterProgress::completed) == members.size()) {
    for (size_t index = 0; index < members.size(); ++index) {
      complete_creation(members[index], index, now);
    }
  } else if (count_members(WriterProgress::unaware) == 0) {
    for (VolumeRecord& volume : members) volume.snapshots.creation->has_group_paused = true;
  }
}

void abort_snapshot_attempt(VolumeRecord& volume) {
  if (has_pending_boundary(volume)) volume.layers.boundaries.pop_back();
  if (std::optional<SnapshotCreation>& creation = volume.snapshots.creation) {
    creation->progress = WriterProgress::unaware;
    creation->has_group_paused = false;
  }
}

void abandon_snapshot_creation(VolumeRecord& volume) {
  abort_snapshot_attempt(volume);
  volume.snapshots.creation.reset();
}

Result<void> check_idle(const VolumeRecord& volume) {
  if (volume.is_settled() && !has_claimed_generation(volume) && !has_pending_boundary(volume))
    return {};
  return make_error(ErrorCode::retry, "the replicas have not decided all writes to volume '{}'",
                    volume.name);
}

void add_idle_snapshot(VolumeRecord& volume, SnapshotRecord snapshot, Revision revision) {
  EVAC_CHECK(check_idle(volume).has_value());
  open_layer(volume, revision);
  seal_layer(volume, std::move(snapshot));
}

}  // namespace evac
