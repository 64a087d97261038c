#pragma once

#include "map/volume_reference.h"
#include "protocol/method.h"

/// Requests to controllers about snapshots, groups and transfers; see
/// docs/design/snapshot-creation.md.
namespace evac {

/// Returns once the snapshot is ready on all volumes, and three servers' disks store that.
struct CreateSnapshotRequest {
  static constexpr Method kMethod = Method::create_snapshot;
  static constexpr size_t kPositionalFieldCount = 4;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 2;

    std::vector<std::string> volumes;
    std::vector<std::string> fenced_writers;
  };
  struct Observation {
    static constexpr size_t kPositionalFieldCount = 2;

    VolumeId volume = VolumeId::none;
    uint64_t deletion_count = 0;
  };

  /// The name of a volume or of a group.
  std::string target;
  std::string name;
  /// Random; equal in the retries of one request. The first volume's snapshot has this UUID.
  Uuid id;
  SnapshotOptions options;
  /// The volume of `target` with the lowest id, before the first attempt. The request fails once
  /// that volume could have forgotten the UUID of a snapshot that an earlier attempt has created.
  std::optional<Observation> observation;
  /// The snapshot keeps contents that a revert or a mirror is about to replace.
  bool is_superseded = false;
  /// For a role change: it may use the kReservedSnapshotCount, and exceed the limit of an extent's
  /// growth. Ignored for a restricted sender.
  bool is_reserved = false;
};

/// A leader abandons a creation that it has seen for this long.
inline Duration get_creation_timeout(const SnapshotOptions& options) {
  return std::max<Duration>(85s, options.writer_timeout + 25s);
}

/// Unlike the records in other responses, these have the details of their snapshots.
struct ListSnapshotsRequest {
  static constexpr Method kMethod = Method::list_snapshots;
  static constexpr size_t kPositionalFieldCount = 1;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 4;

    /// Sorted by name.
    std::vector<VolumeRecord> volumes;
    Uuid cluster_id;
    RetentionTime now;
    /// The name of the holds that the sender may use, or empty if it may use any.
    std::string required_hold;
    VolumeId next_volume = VolumeId::none;
    /// It may put a label before that name; see hold_name.h. False up to release 0.4.
    bool allows_hold_labels = false;
  };

  /// The name of a volume or of a group, or empty for all volumes.
  std::string target;
  /// Without `target`: lists only the secondaries.
  bool is_for_secondaries = false;
  /// Returns a retry hint while the map can be a restored one, with outdated snapshots and roles.
  bool requires_confirmed_map = false;
  /// See protocol/volume_paging.h. The volumes of a `target` are one page.
  std::optional<VolumeId> first_volume;
};

struct SnapshotReference {
  static constexpr size_t kPositionalFieldCount = 2;

  VolumeId volume = VolumeId::none;
  Uuid uuid;
};

/// This request and the next two change all of `snapshots` or none. Each is of another volume.
struct DeleteSnapshotsRequest {
  static constexpr Method kMethod = Method::delete_snapshots;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = EmptyResponse;

  std::vector<SnapshotReference> snapshots;
};

struct LockSnapshotsRequest {
  static constexpr Method kMethod = Method::lock_snapshots;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = EmptyResponse;

  std::vector<SnapshotReference> snapshots;
  Duration duration{};
};

struct HoldSnapshotsRequest {
  static constexpr Method kMethod = Method::hold_snapshots;
  static constexpr size_t kPositionalFieldCount = 3;
  using Response = EmptyResponse;

  std::vector<SnapshotReference> snapshots;
  std::string hold;
  bool is_release = false;
};

struct SetSnapshotPolicyRequest {
  static constexpr Method kMethod = Method::set_snapshot_policy;
  static constexpr size_t kPositionalFieldCount = 4;
  using Response = EmptyResponse;

  /// The name of a volume or of a group.
  std::string target;
  std::string name;
  /// Zero removes the policy.
  Duration period{};
  SnapshotOptions options;
};

struct SetGroupRequest {
  static constexpr Method kMethod = Method::set_group;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = EmptyResponse;

  std::string name;
  /// None deletes the group. Otherwise the members of a group change only while all are demoted.
  std::vector<std::string> volumes;
};

/// Records of volumes, without the details of their snapshots, as of `revision`.
struct LayerUpdate {
  static constexpr size_t kPositionalFieldCount = 2;

  std::vector<VolumeRecord> volumes;
  Revision revision = Revision::none;
};

/// A long poll for the volumes that have a pending boundary, are written by the client thread
/// `instance`, and have changed after `revision`.
struct WatchLayersRequest {
  static constexpr Method kMethod = Method::watch_layers;
  static constexpr size_t kPositionalFieldCount = 2;
  static constexpr Duration kTimeout = 30s;
  using Response = LayerUpdate;

  Uuid instance;
  Revision revision = Revision::none;
};

/// A writer's progress in the attempt that has opened `layer`. Returns the volume's record.
struct ReportLayerRequest {
  static constexpr Method kMethod = Method::report_layer;
  static constexpr size_t kPositionalFieldCount = 5;
  using Response = LayerUpdate;

  VolumeId volume = VolumeId::none;
  Uuid activation_id;
  Generation generation = Generation::none;
  Layer layer = Layer::base;
  WriterProgress progress = WriterProgress::unaware;
};

/// Makes a volume partial, and ends its sessions. Fails if it has an owner other than an earlier
/// transfer. Returns the record once the disks store it.
struct BeginTransferRequest {
  static constexpr Method kMethod = Method::begin_transfer;
  static constexpr size_t kPositionalFieldCount = 4;
  using Response = VolumeRecord;

  VolumeId volume = VolumeId::none;
  VolumeReference reference;
  /// The volume's `last_claim` as the sender has seen it. The request fails after a later writer.
  Generation last_claim = Generation::none;
  VolumeTransfer transfer;
  /// The sender has seen the volume as partial. The request fails if it is complete.
  bool expects_partial = false;
};

/// Makes a volume complete, once the session of `token` has released it.
struct FinishTransferRequest {
  static constexpr Method kMethod = Method::finish_transfer;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  TokenId token = TokenId::none;
  /// For the revert of a primary: the UUID, name and group of a snapshot that the same commit
  /// takes, unless the volume can have no further one.
  std::optional<SnapshotRecord> snapshot;
};

}  // namespace evac
