#pragma once

#include <vector>

#include "map/records.h"

namespace evac {

/// Where one block of a volume is stored.
struct BlockLocation {
  bool operator==(const BlockLocation&) const = default;

  uint32_t extent_index = 0;
  uint32_t block_index = 0;
};

/// Blocks with consecutive indices in one extent.
struct ExtentRange {
  bool operator==(const ExtentRange&) const = default;

  uint32_t extent_index = 0;
  uint32_t first_index = 0;
  uint32_t block_count = 0;
};

struct ByteRange {
  bool operator==(const ByteRange&) const = default;

  uint64_t offset = 0;
  uint64_t length = 0;
};

/// The mapping between a volume's block numbers and the blocks of its extents.
///
/// A stripe group is `stripe_width` consecutive extents, which receive `unit_blocks` consecutive
/// blocks in turn until all are full. An unstriped volume has a width of 1 and a unit of one
/// extent. The mapping does not depend on the volume's size, so growth remaps nothing.
class VolumeLayout {
 public:
  /// Requires `is_valid(cluster, volume)`.
  VolumeLayout(const ClusterRecord& cluster, const VolumeRecord& volume);

  /// False if the volume's extents exceed kMaximumExtentBlocks, or its stripe unit does not divide
  /// them.
  static bool is_valid(const ClusterRecord& cluster, const VolumeRecord& volume);

  bool operator==(const VolumeLayout&) const = default;

  bool is_striped() const { return stripe_width_ > 1; }
  uint32_t get_extent_blocks() const { return extent_blocks_; }
  uint32_t get_stripe_width() const { return stripe_width_; }
  uint32_t get_unit_blocks() const { return unit_blocks_; }
  uint64_t get_group_blocks() const { return uint64_t{extent_blocks_} * stripe_width_; }
  /// Returns the index of the first extent in the stripe group of `extent_index`.
  uint32_t get_group_start(uint32_t extent_index) const {
    return extent_index - extent_index % stripe_width_;
  }

  BlockLocation locate_block(uint64_t block_number) const;
  /// The inverse of locate_block.
  uint64_t get_block_number(BlockLocation location) const;

  /// Returns the longest run of at most `block_count` blocks from `first_block_number` that is
  /// contiguous both in the volume and in one extent.
  ExtentRange find_run(uint64_t first_block_number, uint64_t block_count) const;
  /// Returns one range for each extent that holds any of these blocks, ordered by extent index.
  /// In a striped volume, the blocks of a range need not be contiguous in the volume.
  std::vector<ExtentRange> split_by_extent(uint64_t first_block_number, uint64_t block_count) const;

  /// Returns the extents of a volume of `size_bytes`: a whole number of stripe groups.
  uint64_t count_extents(uint64_t size_bytes) const;
  /// Returns how many blocks of an extent, from index 0, lie in a volume of `size_bytes`.
  uint32_t count_extent_blocks(uint32_t extent_index, uint64_t size_bytes) const;
  /// Returns the bytes of a volume of `size_bytes` that these extents hold, sorted and merged.
  std::vector<ByteRange> list_byte_ranges(std::vector<uint32_t> extent_indices,
                                          uint64_t size_bytes) const;

 private:
  /// Returns how many blocks of an extent have a number below `block_number`.
  uint32_t count_blocks_below(uint32_t extent_index, uint64_t block_number) const;

  uint32_t extent_blocks_;
  uint32_t stripe_width_;
  uint32_t unit_blocks_;
};

}  // namespace evac
