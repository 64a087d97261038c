#pragma once

#include "base/ids.h"

namespace evac::store {

struct BlockKey {
  ExtentId extent;
  uint32_t index = 0;

  auto operator<=>(const BlockKey&) const = default;
};

inline size_t hash_value(BlockKey key) {
  return hash_value(key.extent) ^ (size_t{key.index} << 20U);
}

/// Selects the highest version of a block in the layers up to `limit`.
struct VersionKey {
  BlockKey block;
  Layer limit = kHeadLimit;

  auto operator<=>(const VersionKey&) const = default;
};

}  // namespace evac::store
