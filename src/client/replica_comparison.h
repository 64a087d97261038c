#pragma once

#include <vector>

#include "protocol/replica_round.h"

/// Attempts, each at one epoch, that ask all members of an extent instead of a quorum. A round must
/// not deliver responses after its task completes.
namespace evac {

struct Finality {
  /// Absent unless the version is final (Quorum::is_final).
  std::optional<Version> final_version;
  bool has_all_answers = false;
};

/// Once a read quorum has answered, the other members get `straggler_timeout`.
Task<Result<Finality>> attempt_finality_query(ReplicaRound& round, uint32_t index,
                                              Duration straggler_timeout);

/// Returns the indices of the blocks on whose version below `generation` the members disagree, or
/// nothing if their answers cannot be unanimous (Quorum::is_unanimous).
Task<Result<std::optional<std::vector<uint32_t>>>> attempt_table_comparison(ReplicaRound& round,
                                                                            uint32_t extent_blocks,
                                                                            Generation generation);

}  // namespace evac
