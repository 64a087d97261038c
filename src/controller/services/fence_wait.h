#pragma once

#include "controller/controller_state.h"

namespace evac {

std::vector<SharedPage> share_volume_pages(const MapState& state, VolumeId volume);

/// Waits until the responsive shards with an extent of `volume` have reported `revision`, or until
/// `deadline`. See wait_for_fence for `purged_pages`.
Task<void> wait_for_members(const ControllerState& controller, VolumeId volume, Revision revision,
                            TimePoint deadline, std::vector<SharedPage> purged_pages = {});

/// Waits until the writers of `volume` that were evicted up to `revision` can get no further
/// acknowledgement. After a timeout, returns the servers that can together still give one.
/// `purged_pages` are the entries that a purge has erased, if they are known. A request needs
/// `quorum_size` servers.
Task<std::vector<std::string>> wait_for_fence(const ControllerState& controller, VolumeId volume,
                                              Revision revision,
                                              std::vector<SharedPage> purged_pages = {},
                                              size_t quorum_size = kReplicaCount);

/// Like wait_for_fence, but waits only for the servers that it needs. A timeout is
/// ErrorCode::retry.
Task<Result<void>> confirm_fence(const ControllerState& controller, VolumeId volume,
                                 Revision revision, size_t quorum_size = kReplicaCount);

/// Like wait_for_fence at the present revision, and also for readers. A timeout is
/// ErrorCode::io_error, whose message says that the volume has been `action`, such as "renamed".
Task<Result<void>> confirm_eviction(const ControllerState& controller, VolumeId volume,
                                    std::string action, std::vector<SharedPage> purged_pages = {});

/// Waits until no member of `volume` has a layer lease that precedes the present revision. Fails
/// with ErrorCode::io_error if two unreachable members can renew each other's.
Task<Result<void>> confirm_seal(const ControllerState& controller, VolumeId volume);

}  // namespace evac
