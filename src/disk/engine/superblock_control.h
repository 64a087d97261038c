#pragma once

#include "disk/engine/superblock_writer.h"

namespace evac {

/// The identity and the wrapped keys of one open disk.
class SuperblockControl {
 public:
  virtual ~SuperblockControl() = default;

  virtual Uuid get_uuid() const = 0;
  virtual const store::Superblock& get_superblock() const = 0;
  virtual Task<Result<void>> write_key_slots(std::vector<store::KeySlot> key_slots) = 0;
  /// Reads every copy of the superblock, and rewrites the damaged ones.
  virtual Task<store::SuperblockRepair> scrub_superblock() = 0;
};

}  // namespace evac
