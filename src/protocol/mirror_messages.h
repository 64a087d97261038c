#pragma once

#include "protocol/snapshot_messages.h"

/// Requests to the controllers of a mirrored volume's own cluster; see docs/guide/mirroring.md.
namespace evac {

/// The source of the transfer with which `evac mirror start` creates a volume.
inline constexpr Uuid kMirrorStartSource{0, 1};

/// Changes the role of all volumes of `target` in one transaction, and ends their sessions.
struct SetMirrorRoleRequest {
  static constexpr Method kMethod = Method::set_mirror_role;
  static constexpr size_t kPositionalFieldCount = 4;
  using Response = EmptyResponse;

  /// The name of a volume or of a group.
  std::string target;
  MirrorRole role = MirrorRole::primary;
  /// For a secondary: MirrorState::source, and the snapshots that it has in common with that.
  std::string source;
  /// For a primary: the request fails unless these are the last snapshots.
  std::vector<SnapshotReference> last_snapshots;
  /// For a secondary: the MirrorState::source_uuid of each volume.
  std::vector<SnapshotReference> source_uuids;
  /// The same commit requests it. A demotion does so if it needs a final snapshot, and fails if
  /// that is refused. A promotion then proceeds without it.
  std::optional<CreateSnapshotRequest> snapshot;
};

/// A BeginTransferRequest for a secondary. ErrorCode::conflict while another gateway pulls.
struct BeginPullRequest {
  static constexpr Method kMethod = Method::begin_pull;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = VolumeRecord;

  BeginTransferRequest transfer;
  /// ErrorCode::no_space unless the disks have this much room, before replication.
  uint64_t required_bytes = 0;
};

/// Makes all volumes of a mirror complete, and takes their snapshots, in one transaction. With a
/// superseded snapshot, a volume stays partial, and keeps its last snapshot.
struct FinishPullRequest {
  static constexpr Method kMethod = Method::finish_pull;
  static constexpr size_t kPositionalFieldCount = 1;
  struct Member {
    static constexpr size_t kPositionalFieldCount = 2;

    FinishTransferRequest transfer;
    /// It has the source's limit. The cluster times of its expiry and lock count from now.
    SnapshotRecord snapshot;
  };
  using Response = EmptyResponse;

  std::vector<Member> members;
};

struct ReportMirrorRequest {
  static constexpr Method kMethod = Method::report_mirror;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Lock {
    static constexpr size_t kPositionalFieldCount = 2;

    Uuid snapshot;
    /// Its cluster time counts from now.
    RetentionTime end_time;
  };
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  MirrorProgress progress;
  /// The locks that the source has set or extended since their snapshots were pulled. A request
  /// with locks changes no progress.
  std::vector<Lock> locks;
};

}  // namespace evac
