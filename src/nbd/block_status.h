#pragma once

#include "nbd/transmission.h"
#include "nbd/wire_format.h"

namespace evac::nbd {

struct ContextStatus {
  uint32_t id = 0;
  /// They describe a non-empty prefix of the requested range.
  std::vector<BlockDescriptor> descriptors;
};

/// Returns the status of a range in each metadata context that `features` selects.
Task<Result<std::vector<ContextStatus>>> query_block_status(Volume& volume,
                                                            const SessionFeatures& features,
                                                            uint64_t offset, uint32_t length);

}  // namespace evac::nbd
