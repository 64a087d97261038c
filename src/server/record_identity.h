#pragma once

#include "protocol/block.h"

namespace evac {

/// True if `block`, which was read earlier, has the contents of the record `stored`. The version
/// alone does not show that: a hole has the extent's floor as its version, which can also be that
/// of a ballot in another layer of the block.
inline bool is_same_record(const Block& block, const BlockInfo& stored) {
  return block.index == stored.index && block.version == stored.version &&
         block.layer == stored.layer && block.data.empty() == (stored.state == BlockState::zero);
}

}  // namespace evac
