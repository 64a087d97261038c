#pragma once

#include "controller/controller_state.h"
#include "controller/moves/placement.h"

namespace evac {

/// Takes a disk out of an extent's write set for a client whose write waits for it.
class ReplicaReplacer {
 public:
  explicit ReplicaReplacer(ControllerState& controller) : controller_(controller) {}

  /// Commits a transition of `observed` to a write set without `request.disk`. Changes nothing if
  /// the disk is writable and the request does not show that it refuses writes or is unreachable.
  /// Fails with ErrorCode::unavailable if a controller that hears more shards may do better.
  Task<Result<void>> start_replacement(const ReplaceReplicaRequest& request,
                                       const ObservedEntry& observed);

 private:
  Result<ReplicaSet> choose_set(VolumeId volume, const ExtentEntry& entry,
                                const PlacementRequest& request) const;
  Result<ReplicaSet> choose_reachable_set(VolumeId volume, const ExtentEntry& entry,
                                          const PlacementRequest& request) const;
  Task<Result<ReplicaSet>> choose_set_with_space(const ReplaceReplicaRequest& request,
                                                 const ObservedEntry& observed, ExtentEntry& entry);

  ControllerState& controller_;
};

}  // namespace evac
