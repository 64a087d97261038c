#pragma once

#include "protocol/storage_messages.h"
#include "server/shard_state.h"

/// A disk that was absent from a cutover with lost blocks can hold their last intact copies; see
/// "Former holders" in docs/design/synchronization.md.
namespace evac {

/// Adds the extent of `update`, of the map at `revision`, to `disk.former_copies` if the update
/// would free a copy that has not been released, and otherwise removes it. Returns true if added.
bool update_former_copy(HostedDisk& disk, const ExtentUpdate& update, Revision revision);

/// Fails with ErrorCode::io_error if `disk` is a new member of `extent` and still keeps its former
/// copy, so that the controller chooses another disk.
Result<void> check_former_copy(const HostedDisk& disk, ExtentId extent);

/// Returns the empty table of such a member at the epoch of `header`, because it has stored no
/// write since it joined, and a synchronization can need the answer of every member.
std::optional<GetTableRequest::Response> make_former_copy_table(const ShardState& shard,
                                                                const ReplicaHeader& header);

/// Sends the members the blocks that only the former copies of `disk` hold, and releases each copy
/// that has no such block left. It runs until it is cancelled or the disk fails.
Task<void> restore_from_former_copies(ShardState& shard, HostedDisk& disk);

}  // namespace evac
