#pragma once

#include "controller/controller_state.h"
#include "protocol/snapshot_messages.h"
#include "protocol/space_messages.h"

namespace evac {

/// The version table of an extent must fit into one message, or no member could synchronize. The
/// rest of kMaximumBodySize covers the writes during a creation.
inline constexpr uint64_t kMaximumTableRecords = uint64_t{1} << 21U;

/// Fails with ErrorCode::no_space if the extents of `tally` allow no further snapshot. With
/// `is_reserved`, only the size of the version table limits them.
Result<void> check_extent_history(std::string_view volume_name, uint64_t extent_blocks,
                                  const VolumeTally& tally, bool is_reserved = false);
/// Applies check_extent_history, and the limit of retained trim records, to each of `volumes`.
Task<Result<void>> check_extent_growth(ControllerState& controller,
                                       std::vector<VolumeRecord> volumes, bool is_reserved);

/// Adds the creation that `request` describes to `members`, which are those of its target. Returns
/// false if an earlier attempt has done so. A failure leaves them unchanged.
Result<bool> add_requested_creation(const MapState& state, std::span<VolumeRecord> members,
                                    const CreateSnapshotRequest& request,
                                    const std::string& policy = "");

Result<void> validate_snapshot_options(const SnapshotOptions& options);

/// Records the creation that `request` describes, unless the map has it already, and waits for its
/// end. `policy` is empty unless a policy asks for it. `peer` is null for the leader's own request.
Task<Result<CreateSnapshotRequest::Response>> create_snapshot(ControllerState& controller,
                                                              CreateSnapshotRequest request,
                                                              std::string policy,
                                                              RpcServer::Peer peer);

}  // namespace evac
