#pragma once

#include "server/shard_state.h"

namespace evac {

/// Returns the highest version that the replica refuses from a client.
Version get_write_fence(const HostedDisk& disk, const Replica& replica);

std::unexpected<Error> make_sealed_layer_error(VolumeId volume, Layer layer);

/// The reasons, other than its epoch, for which a replica refuses a write; see
/// docs/design/protocol.md.
struct WriteRules {
  Result<void> check_admission() const;
  /// Also applies after the write, because a newer writer that read the block meanwhile has not
  /// seen it.
  Result<void> check_generation() const;

  ShardState& shard;
  const HostedDisk& disk;
  const Replica& replica;
  const WriteBlockRequest& request;

 private:
  Version get_stored_version() const;
  Result<void> check_write_fence() const;
  Result<void> check_version_order() const;
  Result<void> check_layer() const;
};

}  // namespace evac
