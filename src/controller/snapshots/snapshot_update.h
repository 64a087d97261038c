#pragma once

#include "controller/controller_state.h"

/// Builds the transactions that change the snapshots of one volume or of a group.
namespace evac {

/// Returns the ready volume named `target`, or the members of that group.
Result<std::vector<VolumeRecord>> find_target_volumes(const MapState& state,
                                                      const std::string& target);

/// Adds the `volumes` that differ from their records in `state`. The transaction then depends on
/// the others too.
void add_volume_changes(Transaction& transaction, const MapState& state,
                        std::span<const VolumeRecord> volumes);

/// Returns the volumes that have the creation of `volume`, in the order of its members.
std::vector<VolumeRecord> find_creation_members(const MapState& state, const VolumeRecord& volume);
/// Advances the creation of these `members`, or abandons it if one is missing, and adds them.
void add_creation_step(Transaction& transaction, const MapState& state,
                       std::span<VolumeRecord> members);

/// Returns volumes with a new group, policies, transfer or role.
using SettingsEditor =
    std::function<Result<std::vector<VolumeRecord>>(const MapState&, Transaction&)>;
/// Commits those volumes in one transaction, and waits until the disks store them.
Task<Result<EmptyResponse>> commit_settings(ControllerState& controller, RpcServer::Peer peer,
                                            SettingsEditor edit);

/// Removes the snapshots of a volume that are marked as deleting, once the disks store the marks.
Task<Result<void>> finish_deletions(ControllerState& controller, VolumeId id);

}  // namespace evac
