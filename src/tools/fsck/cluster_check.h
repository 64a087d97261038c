#pragma once

#include <string>
#include <vector>

#include "protocol/controller_client.h"

namespace evac {

struct ClusterCheckReport {
  /// The blocks with data on the fullest replica of each extent.
  uint64_t blocks_checked = 0;
  uint32_t min_copies = 0;
  /// Blocks of interrupted writes that had reached two replicas and were copied to the third.
  uint64_t blocks_completed = 0;
  /// Damaged copies of superblock and journal pages that were rewritten.
  uint64_t metadata_pages_repaired = 0;
  std::vector<std::string> errors;
};

/// Implements `evac fsck`: reads every copy of every block and compares the disks with the map.
/// Safe under client traffic and moves.
Task<Result<ClusterCheckReport>> check_cluster(ControllerClient& controllers,
                                               RpcClientPool& connections);

}  // namespace evac
