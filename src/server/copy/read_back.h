#pragma once

#include "server/copy/block_copier.h"

namespace evac {

/// If `observed` is a cancelled transition, adds the blocks that its former targets can store to
/// the `unread_blocks` of `replica`, because no new member replaces those copies.
Task<void> mark_freed_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                             const ObservedEntry& observed);

/// Reads the journal and the `unread_blocks` of `replica` from the medium for `job`, and returns
/// how many are corrupt. Fails with ErrorCode::io_error if the disk cannot tell, and like `copier`
/// if the job must stop. A further call continues where this one ended. It skips `lost_records`.
Task<Result<uint32_t>> read_back_blocks(HostedDisk& disk, Replica& replica,
                                        const BlockCopier& copier, SynchronizationJob& job,
                                        const std::set<VersionAddress>& lost_records);

}  // namespace evac
