#pragma once

#include "server/shard_state.h"

namespace evac {

/// The reasons, other than its epoch, for which a replica refuses a write; see docs/protocol.md.
struct WriteRules {
  Result<void> check_admission() const;
  Result<void> check_completion() const;
  /// Refuses the write-back of a fenced version that a takeover may have discarded.
  Result<void> check_write_back() const;

  ShardState& shard;
  const HostedDisk& disk;
  const Replica& replica;
  const WriteBlockRequest& request;

 private:
  Version get_stored_version() const;
  Result<void> check_generation() const;
  Result<void> check_write_fence() const;
  Result<void> check_version_order() const;
};

}  // namespace evac
