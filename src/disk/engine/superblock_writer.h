#pragma once

#include <functional>

#include "disk/engine/superblock.h"
#include "runtime/semaphore.h"

namespace evac::store {

struct SuperblockRepair {
  /// The copies that were damaged or outdated, and those of them that still are.
  uint32_t damaged_count = 0;
  uint32_t unrepaired_count = 0;
};

/// Replaces the superblock, or formats a blank device. Writes one copy at a time, reads it back,
/// and never overwrites the last valid one. Succeeds once a copy is new and none is outdated, and
/// is otherwise ErrorCode::unavailable.
Task<Result<void>> write_superblock(Device& device, Superblock superblock);

/// Serializes the changes to the superblock of an open disk.
class SuperblockWriter {
 public:
  SuperblockWriter(Device& device, Superblock superblock)
      : device_(device), superblock_(std::move(superblock)) {}

  /// Includes a change only once it has succeeded.
  const Superblock& get_superblock() const { return superblock_; }
  Task<Result<void>> apply_change(std::function<void(Superblock&)> change);
  /// Rewrites the copies that are damaged or outdated.
  Task<SuperblockRepair> repair_copies();

 private:
  Device& device_;
  Superblock superblock_;
  Semaphore lock_{1};
};

}  // namespace evac::store
