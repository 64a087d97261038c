#pragma once

#include "client/operation_retrier.h"
#include "protocol/shared_write_messages.h"

namespace evac {

/// A version that no other write has, and what its replicas have reported.
struct ReservedVersion {
  Version version;
  /// The highest generation of the volume that a replica knows.
  Generation generation = Generation::none;
  /// StoreUsage::is_index_filling of any replica.
  bool is_index_filling = false;
  /// These have granted the version before its write was sent.
  ReplicaSet granting_disks{};
};

/// Reserves the versions of one client's writes to a shared volume; see
/// docs/design/shared-volumes.md.
class VersionReserver {
 public:
  explicit VersionReserver(OperationRetrier& retrier) : retrier_(retrier) {}

  /// Returns a version above that of every write to the extent that any client has sent before.
  /// Like a write, it waits for the write set, and has absent members replaced.
  Task<Result<ReservedVersion>> reserve_version(BlockOperation operation);

 private:
  Task<Result<ReservedVersion>> attempt_reservation(BlockOperation& operation, ReplicaRound& round);
  /// Returns the highest response. Responses that arrive later are ignored.
  Task<Result<ReservedVersion>> request_version(BlockOperation& operation, ReplicaRound& round,
                                                ReserveVersionRequest request);

  OperationRetrier& retrier_;
  /// The highest version that was proposed or received. The map has committed its revision.
  Version highest_version_;
};

}  // namespace evac
