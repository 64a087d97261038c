#pragma once

#include <vector>

#include "protocol/replica_round.h"

/// Attempts, each at one epoch, that ask all members of an extent instead of a quorum. A round must
/// not deliver responses after its task completes.
namespace evac {

struct Finality {
  /// Absent unless the version is saved, and no member has a higher one.
  std::optional<Version> final_version;
  bool has_all_answers = false;
};

/// Once a read quorum has answered, the other members get `straggler_timeout`.
Task<Result<Finality>> attempt_finality_query(ReplicaRound& round, uint32_t index,
                                              Duration straggler_timeout);

}  // namespace evac
