#pragma once

#include <vector>

#include "map/volume_reference.h"
#include "protocol/method.h"

namespace evac {

/// Lists the extents of a volume that have a copy set whose disks are all failed or removed.
struct ListLostExtentsRequest {
  static constexpr Method kMethod = Method::list_lost_extents;
  struct Response {
    /// In ascending order.
    std::vector<uint32_t> extent_indices;
    /// The extents that a reconciliation of the map could not confirm, in ascending order.
    std::vector<uint32_t> unconfirmed_indices;
  };

  VolumeId volume = VolumeId::none;
};

/// Gives working disks to those of `extent_indices` that are still lost.
struct AcceptLossRequest {
  static constexpr Method kMethod = Method::accept_loss;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  std::vector<uint32_t> extent_indices;
  std::optional<VolumeReference> reference;
};

/// Marks extents as lost in the present snapshots of their volume, before a shard serves salvaged
/// blocks of them that no other member can confirm, and gives up the copies of their failed
/// members.
struct RecordSalvageRequest {
  static constexpr Method kMethod = Method::record_salvage;
  static constexpr size_t kPositionalFieldCount = 3;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    /// The map has the marks at this revision.
    Revision revision = Revision::none;
    /// The map lacks one of the `unassigned_indices`, which therefore has no mark.
    bool has_unknown_extent = false;
  };

  VolumeId volume = VolumeId::none;
  /// The disk's replicas that cannot be verified.
  std::vector<uint32_t> unverified_indices;
  /// The disk's copies without a replica. Only those of unconfirmed extents count.
  std::vector<uint32_t> unassigned_indices;
  /// The replicas that cannot be verified and have a failed member, with or without snapshots.
  std::vector<uint32_t> incomplete_indices;
};

/// Precedes the first RecordSalvageRequest of an acceptance, and changes nothing.
struct CheckSalvageRequest {
  static constexpr Method kMethod = Method::check_salvage;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    /// If one of `extents_without_entry` is unconfirmed: its members, and all running disks that
    /// can miss a ring.
    std::vector<DiskId> possible_members;
  };

  /// The request fails if one of these would damage a volume that has a locked snapshot.
  std::vector<RecordSalvageRequest> guarded_losses;
  /// The disk's copies whose members it does not know, because it has lost its journal.
  std::vector<ExtentId> extents_without_entry;
};

}  // namespace evac
