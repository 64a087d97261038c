#pragma once

#include <vector>

#include "protocol/block.h"

namespace evac {

/// Queries of the durable index of one disk. They need no I/O.
class BlockCatalog {
 public:
  virtual ~BlockCatalog() = default;

  virtual std::vector<ExtentId> list_extents() const = 0;
  virtual std::vector<ExtentId> list_corrupt_extents() const = 0;
  virtual std::vector<TrimmedExtent> list_trimmed_extents() const = 0;
  /// Constant time.
  virtual ExtentSummary get_summary(ExtentId extent) const = 0;
  virtual Version get_version_floor(ExtentId extent) const = 0;
  /// The ranges after the last element have no record. A corrupt block that a logged write has
  /// replaced can still count.
  virtual std::vector<RangeDigest> list_range_digests(ExtentId extent) const = 0;
  virtual BlockInfo get_block_info(ExtentId extent, uint32_t index) const = 0;
  /// True if the disk stores bytes for the block, which tells a corrupt block from a lost one.
  virtual bool has_slot(ExtentId extent, uint32_t index, Layer limit = kHeadLimit) const = 0;
  /// Returns the blocks in [first_index, first_index + count) that have a record, in the order
  /// of their position on the disk.
  virtual std::vector<BlockInfo> get_table(ExtentId extent, uint32_t first_index,
                                           uint32_t count) const = 0;
  /// Returns the same blocks, with one element for each record.
  virtual RangeTable get_range_table(ExtentId extent, uint32_t first_index,
                                     uint32_t count) const = 0;
};

}  // namespace evac
