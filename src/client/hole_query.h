#pragma once

#include <vector>

#include "client/read_view.h"
#include "protocol/replica_round.h"

namespace evac {

/// Which blocks of a range within one extent are known to read as zeros.
struct HoleMap {
  std::vector<bool> is_hole;
  /// No replica that answered has a version of the block.
  std::vector<bool> is_unwritten;
  /// Every replica answered, so the holes are as durable as an acknowledged write.
  bool has_all_answers = false;
  /// A replica knows a higher generation than that of the request.
  bool is_fenced = false;
  /// StoreUsage::is_index_filling of any replica that answered.
  bool is_index_filling = false;
  /// The extent's entry was rebuilt, and a replica that answered stores nothing of the extent. A
  /// reconciliation would merge that copy with another history, as if it had no writes.
  bool has_empty_rebuilt_copy = false;
  /// Of the highest version of each block. It does not depend on how the replicas store them.
  uint64_t version_digest = 0;
};

/// One attempt, at one epoch, to find the holes among `count` blocks from `first_index`.
/// The round must not deliver responses after the task completes.
Task<Result<HoleMap>> attempt_hole_query(ReplicaRound& round, const ReadView& view,
                                         uint32_t first_index, uint32_t count);

}  // namespace evac
