#pragma once

#include <vector>

#include "protocol/block.h"
#include "runtime/task.h"

namespace evac {

/// The versions that a disk retains below the heads of its blocks; see "Layers" in
/// docs/disk-format.md. BlockIo::write_block takes the layer from its Block. The other methods of
/// BlockIo and BlockCatalog refer to the head.
class LayerStore {
 public:
  virtual ~LayerStore() = default;

  /// Like BlockCatalog::get_block_info for the highest version in the layers up to `limit`.
  virtual BlockInfo get_version_info(ExtentId extent, uint32_t index, Layer limit) const = 0;
  /// Returns the records below the heads of the blocks in [first_index, first_index + count), in
  /// ascending order of index and layer.
  virtual std::vector<BlockInfo> get_retained_table(ExtentId extent, uint32_t first_index,
                                                    uint32_t count) const = 0;

  /// Like BlockIo::read_block and BlockIo::read_blocks, in the layers up to `limit`.
  virtual Task<Result<Block>> read_version(ExtentId extent, uint32_t index, Layer limit,
                                           IoPriority priority) = 0;
  virtual Task<std::vector<Block>> read_versions(ExtentId extent, std::vector<uint32_t> indices,
                                                 Layer limit, IoPriority priority) = 0;

  /// Like BlockIo::write_lost_block, in the layer of `record`.
  virtual Task<Result<void>> write_lost_version(ExtentId extent, BlockInfo record,
                                                SpaceClass space_class) = 0;
  /// Erases those of `records` that the disk still has with the same layer and version. If one is a
  /// head, its predecessor becomes the head. It needs no space, and is atomic for each record.
  virtual Task<Result<void>> erase_versions(ExtentId extent, std::vector<BlockInfo> records) = 0;
};

}  // namespace evac
