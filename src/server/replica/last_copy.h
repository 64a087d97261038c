#pragma once

#include "server/hosted_disk.h"

/// No timeout tells a passing fault from damage, so only an operator gives up a block that can be
/// the last intact copy; see "Unreadable blocks" in docs/design/synchronization.md.
namespace evac {

/// True if `store` has bytes for `block` of `replica`, and no operator has given them up.
bool is_block_kept(const BlockStore& store, const Replica& replica, const BlockInfo& block);

/// If the cutover would free `replica`, makes `table` show its kept corrupt blocks as intact.
/// Without another copy, the peers then cannot complete their synchronization.
void mask_kept_blocks(std::span<BlockInfo> table, const HostedDisk& disk, const Replica& replica);

/// Gives up the blocks that `disk` masks, will mask in its drain, or has not replaced with lost
/// blocks, and returns their number.
size_t accept_block_losses(HostedDisk& disk);

}  // namespace evac
