#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "map/session_state.h"

/// The parts of a volume's record that describe its snapshots; see
/// docs/design/snapshot-creation.md.
namespace evac {

inline constexpr size_t kMaximumSnapshotNameLength = 64;
inline constexpr size_t kMaximumGroupVolumeCount = 16;
inline constexpr Duration kDefaultWriterTimeout = 5s;
/// The snapshots that role changes and reverts can take beyond kMaximumBoundaryCount.
inline constexpr size_t kReservedSnapshotCount = 16;
/// How long both clusters keep the snapshot of a promotion, which is the base of a failback.
inline constexpr Duration kFailbackBaseRetention = std::chrono::days(30);
/// Of `promoted-TIME` and `reverted-TIME`, which repeat the contents of an earlier snapshot.
inline constexpr Duration kRepeatedContentsRetention = std::chrono::days(1);

/// One instant on both clocks. Only `cluster_time` decides; see map/cluster_time.h.
struct RetentionTime {
  static constexpr size_t kPositionalFieldCount = 2;

  RetentionTime operator+(Duration duration) const {
    return {cluster_time + duration, wall_time + duration};
  }

  Duration cluster_time{};
  WallTime wall_time;
};

/// A snapshot that is ready or being deleted. Its boundary has the state.
struct SnapshotRecord {
  static constexpr size_t kPositionalFieldCount = 5;

  Layer limit = Layer::base;
  /// Identifies the contents, so a mirror's copy has the same one.
  Uuid uuid;
  std::string name;
  uint64_t size_bytes = 0;
  /// The snapshot has every write that was acknowledged before this time.
  WallTime creation_time;
  /// Empty unless it was taken together with the other volumes of this group.
  std::string group;
  std::optional<RetentionTime> expiry_time;
  std::optional<RetentionTime> lock_end_time;
  std::vector<std::string> holds;
  /// The owner whose silence needed a barrier, if any.
  std::string fenced_writer;
  /// The volume's contents do not descend from this snapshot, as after a revert to an earlier one.
  /// It never becomes the last snapshot of a secondary, unless the source's role names it.
  bool is_superseded = false;
  UnknownFields unknown_fields;
};

struct SnapshotOptions {
  static constexpr size_t kPositionalFieldCount = 4;

  /// Zero for a snapshot that does not expire, and for one without a lock.
  Duration keep_duration{};
  Duration lock_duration{};
  /// How long an attempt waits for a writer's report before a barrier fences that writer.
  Duration writer_timeout = kDefaultWriterTimeout;
  /// Permits the snapshot of a reserved volume.
  bool allows_thin = false;
};

/// What the writer of one volume has reported about the present attempt. The numeric values are
/// part of the wire format.
enum class WriterProgress : uint8_t {
  unaware = 0,
  /// It sends no further write in the former layer, and holds those of the new one.
  paused = 1,
  /// All writes of the former layers are acknowledged.
  completed = 2,
  /// It has ended its pause before it knew that all writers of the group had paused.
  expired = 3,
};

/// A requested snapshot that is not ready. Each attempt has a pending boundary.
struct SnapshotCreation {
  static constexpr size_t kPositionalFieldCount = 4;

  bool needs_pause() const { return members.size() > 1 && !has_group_paused; }

  /// Equal in the records of all `members`.
  Uuid id;
  std::string name;
  SnapshotOptions options;
  std::vector<VolumeId> members;
  std::string group;
  /// The policy that has requested the snapshot, if any.
  std::string policy;
  uint32_t attempt_count = 0;
  WriterProgress progress = WriterProgress::unaware;
  /// At one instant of this attempt, the writers of all `members` were paused.
  bool has_group_paused = false;
  std::string fenced_writer;
  /// When the present attempt has opened its layer.
  std::optional<WallTime> attempt_time;
  bool is_superseded = false;
  /// It may use the kReservedSnapshotCount.
  bool is_reserved = false;
};

/// A schedule. That of a group is in the records of all its volumes.
struct SnapshotPolicy {
  static constexpr size_t kPositionalFieldCount = 5;

  std::string name;
  bool is_for_group = false;
  Duration period{};
  SnapshotOptions options;
  WallTime start_time;
  std::optional<WallTime> last_success_time;
  std::string last_error;
  /// The volume's retained blocks at the latest run.
  std::optional<uint64_t> retained_block_count;
  /// They had grown by over half of the volume's data since the run before.
  bool has_high_growth = false;
};

/// The length of SnapshotCatalog::deleted_uuids.
inline constexpr size_t kMaximumDeletedUuidCount = 16;

struct SnapshotCatalog {
  static constexpr size_t kPositionalFieldCount = 1;

  /// One for each boundary that is not pending, in their order.
  std::vector<SnapshotRecord> records;
  std::optional<SnapshotCreation> creation;
  /// The name of the volume's group, or empty.
  std::string group;
  std::vector<SnapshotPolicy> policies;
  /// Above the map's revision before the latest change of `group`, the set of `policies`, or the
  /// volume's transfer or role.
  Revision settings_revision = Revision::none;
  /// Of the latest deleted snapshots, oldest first. A delayed retry of the request for one of them
  /// would otherwise give its UUID to other contents.
  std::vector<Uuid> deleted_uuids;
  /// Counts all additions to `deleted_uuids`.
  uint64_t deletion_count = 0;
  UnknownFields unknown_fields;
};

/// Makes a volume partial: a revert, clone, restore or import is rewriting it, or was interrupted.
struct VolumeTransfer {
  static constexpr size_t kPositionalFieldCount = 3;

  /// Of the only session that may write.
  TokenId token = TokenId::none;
  /// Identifies the contents that the volume is to get, or is zero.
  Uuid source;
  /// The command that completes the transfer, for messages.
  std::string command;
};

enum class MirrorRole : uint8_t {
  primary = 0,
  /// It refuses writes, and pulls nothing.
  demoted = 1,
  /// Only pulls write to it, and it is read through its snapshots.
  secondary = 2,
};

/// What the gateways report about a secondary.
struct MirrorProgress {
  static constexpr size_t kPositionalFieldCount = 3;

  bool operator==(const MirrorProgress&) const = default;

  /// The shortest period of the source's policies. It outlasts their removal, and is zero if the
  /// source has had none, or is demoted.
  Duration source_period{};
  uint64_t remaining_bytes = 0;
  std::string last_error;
};

struct MirrorState {
  static constexpr size_t kPositionalFieldCount = 6;

  MirrorRole role = MirrorRole::primary;
  /// The name of the mirrored volume or group. Empty if the role has never changed.
  std::string target;
  /// Of a secondary: the path of the source's client configuration.
  std::string source;
  /// Of a secondary: compute_volume_uuid of its source.
  Uuid source_uuid;
  /// The snapshot that has the contents of a volume that is not a primary: that of the latest
  /// complete pull, or the final one of a demotion. Zero until there is one.
  Uuid last_snapshot;
  MirrorProgress progress;
  /// Of a secondary: the limit that `last_snapshot` has in the source, if known. Layer::base if it
  /// was not pulled from this source.
  std::optional<Layer> source_limit;
  /// When the volume became a secondary.
  WallTime start_time;
};

}  // namespace evac
