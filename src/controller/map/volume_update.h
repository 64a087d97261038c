#pragma once

#include "controller/map/group_committer.h"
#include "map/volume_reference.h"

namespace evac {

void add_volume_change(Transaction& transaction, const MapState& state, const VolumeRecord& volume);

/// Returns ErrorCode::not_found unless the volume is ready or in creation, and matches
/// `reference`.
Result<VolumeRecord> find_live_volume(const MapState& state, VolumeId id,
                                      const std::optional<VolumeReference>& reference = {});
/// Returns ErrorCode::not_found unless the volume is ready.
Result<VolumeRecord> find_ready_volume(const MapState& state, VolumeId id);

Result<void> check_command_length(const VolumeTransfer& transfer);

/// Groups and volumes share one namespace.
Result<void> check_no_group(const MapState& state, const std::string& name);

/// Edits a volume's record, and can add events to the transaction.
using VolumeEditor = std::function<Result<void>(VolumeRecord&, Transaction&)>;

/// Updates the record of a ready volume, which is written only if `edit` changes it.
Task<Result<Revision>> update_volume(GroupCommitter& committer, VolumeId id, VolumeEditor edit);

}  // namespace evac
