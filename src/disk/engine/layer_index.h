#pragma once

#include <map>
#include <ranges>

#include "disk/engine/block_key.h"
#include "disk/engine/version_chain.h"
#include "protocol/block.h"

namespace evac::store {

/// What the head's IndexEntry omits of a block.
struct BlockLayers {
  Layer head_layer = Layer::base;
  /// The journal payload of the block in a checkpoint.
  uint32_t checkpoint_size = 0;
  /// The head is a trim record above another record.
  bool has_covering_trim = false;
  std::vector<StoredVersion> retained;
};

/// Adds `retained` to the totals in `summary`, or subtracts it if `sign` is -1.
void count_retained_versions(RetainedSummary& summary, uint32_t index,
                             std::span<const StoredVersion> retained, int sign);

/// The blocks of a disk that have a retained record, or a head outside Layer::base.
class LayerIndex {
 public:
  const std::map<BlockKey, BlockLayers>& get_blocks() const { return blocks_; }
  /// Returns the elements of get_blocks() that belong to `extent`, from `first_index` on.
  auto get_extent_blocks(ExtentId extent, uint32_t first_index = 0) const {
    return std::ranges::subrange(blocks_.lower_bound({extent, first_index}),
                                 blocks_.upper_bound({extent, UINT32_MAX}));
  }
  const BlockLayers* find_block(BlockKey key) const;
  Layer get_head_layer(BlockKey key) const;
  /// `head` has the block's entry, which a checkpoint repeats with its layer.
  void set_block(BlockKey key, const StoredVersion& head, std::vector<StoredVersion> retained);
  void erase_extent(ExtentId extent);

  RetainedSummary get_summary(ExtentId extent) const;
  std::vector<ExtentId> list_extents() const;
  std::vector<ExtentId> list_corrupt_extents() const;
  /// Counts the heads that are trim records above another record, which no floor erases.
  uint32_t get_covering_trim_count(ExtentId extent) const;
  uint64_t get_covering_trim_count() const { return covering_trim_count_; }
  /// Counts only retained records.
  uint64_t get_data_block_count() const { return data_block_count_; }
  /// An upper bound of the journal payload that the blocks take in a checkpoint.
  uint64_t get_checkpoint_size() const;

 private:
  struct ExtentTotals {
    RetainedSummary summary;
    uint32_t block_count = 0;
    uint32_t covering_trim_count = 0;
  };

  void erase_block(BlockKey key);

  std::map<BlockKey, BlockLayers> blocks_;
  std::map<ExtentId, ExtentTotals> totals_;
  uint64_t data_block_count_ = 0;
  uint64_t covering_trim_count_ = 0;
  uint64_t record_bytes_ = 0;
};

}  // namespace evac::store
