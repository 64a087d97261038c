#pragma once

#include "server/shard_state.h"

/// The promises with which a replica takes part in ballots; see "Ballots" in
/// docs/design/protocol.md.
namespace evac {

/// Returns the ballot up to which `replica` gives no new promise for a block.
Version get_block_promise(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                          uint32_t index);

/// Returns the state of a block whose version the replica reports as `version`.
BallotState get_ballot_state(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                             uint32_t index, Version version);

/// True if the disk can still store a fenced version of the block, or without `index` of any block.
bool has_incomplete_fenced_write(const ShardView& view, const HostedDisk& disk,
                                 const Replica& replica, std::optional<uint32_t> index);

/// Returns, in ascending order, the blocks whose promise exceeds their version.
std::vector<uint32_t> list_promised_indices(const HostedDisk& disk, const Replica& replica);

/// Refuses, as ErrorCode::fenced, a fenced version other than the replica's latest promise.
Result<void> check_write_back(const ShardView& view, const HostedDisk& disk, const Replica& replica,
                              const Block& block);

/// Promises `ballot` if it is high enough, and returns the previous promise. Waits for the writes
/// of fenced generations and, after a promise, for every write below it.
Task<Result<Version>> promise_ballot(const ShardView& view, HostedDisk& disk, Replica& replica,
                                     uint32_t index, Version ballot);

/// Frees the memory of a promise that `block`, which has been stored, makes redundant.
void erase_fulfilled_promise(Replica& replica, const Block& block);

}  // namespace evac
