#pragma once

#include "server/shard_state.h"

/// The promises with which a replica takes part in ballots; see "Ballots" in docs/takeover.md.
namespace evac {

/// Returns the ballot up to which `replica` gives no new promise for a block.
Version get_block_promise(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                          uint32_t index);

/// True if `ballot` is the replica's latest promise for a block, so that it may be stored.
bool is_ballot_promised(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                        uint32_t index, Version ballot);

/// Promises `ballot` if it is high enough, and returns the previous promise. Waits for the writes
/// of fenced generations and, after a promise, for every write below it.
Task<Result<Version>> promise_ballot(const ShardView& view, HostedDisk& disk, Replica& replica,
                                     uint32_t index, Version ballot);

/// Frees the memory of a promise that `block`, which has been stored, makes redundant.
void erase_fulfilled_promise(Replica& replica, const Block& block);

}  // namespace evac
