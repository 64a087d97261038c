#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "map/volume_layers.h"
#include "protocol/block.h"
#include "runtime/task.h"

namespace evac {

/// The layers of the volumes that have ever had a snapshot, in some view of the map.
class LayerTable {
 public:
  const VolumeLayers& get_layers(VolumeId volume) const {
    const auto found = layers_.find(volume);
    return found != layers_.end() ? found->second : initial_layers_;
  }
  void set_layers(VolumeId volume, VolumeLayers layers) { layers_[volume] = std::move(layers); }

 private:
  boost::unordered_flat_map<VolumeId, VolumeLayers> layers_;
  VolumeLayers initial_layers_;
};

/// The versions that a disk retains below the heads of its blocks; see "Layers" in
/// docs/reference/disk-format.md. BlockIo::write_block takes the layer from its Block. The other
/// methods of BlockIo and BlockCatalog refer to the head.
class LayerStore {
 public:
  virtual ~LayerStore() = default;

  /// From now on, a write also replaces the records of its block that `table` does not need, and
  /// takes their space. Without a table, every record is needed.
  virtual void set_layer_table(std::shared_ptr<const LayerTable> table) = 0;

  /// Like BlockCatalog::get_block_info for the highest version in the layers up to `limit`.
  virtual BlockInfo get_version_info(ExtentId extent, uint32_t index, Layer limit) const = 0;
  /// Like BlockCatalog::get_table, with the retained records among the heads.
  virtual std::vector<BlockInfo> get_record_table(ExtentId extent, uint32_t first_index,
                                                  uint32_t count) const = 0;
  /// Counts the retained records of that table, with the trims, except those in the write log.
  virtual uint64_t count_retained_records(ExtentId extent) const = 0;
  /// Returns the extents for which reclaim_versions can find a record.
  virtual std::vector<ExtentId> list_layered_extents() const = 0;

  /// Like BlockIo::read_block, in the layers up to `limit`.
  virtual Task<Result<Block>> read_version(ExtentId extent, uint32_t index, Layer limit,
                                           IoPriority priority,
                                           std::function<void()> on_start = {}) = 0;
  /// Like BlockIo::read_blocks. The result has one element for each address, which is empty if that
  /// version is unreadable.
  virtual Task<std::vector<std::optional<Block>>> read_versions(
      ExtentId extent, std::vector<VersionAddress> addresses, IoPriority priority,
      std::function<void()> on_start = {}) = 0;

  /// Like BlockIo::write_lost_block, in the layer of `record`.
  virtual Task<Result<void>> write_lost_version(ExtentId extent, BlockInfo record,
                                                SpaceClass space_class) = 0;
  /// Erases those of `records` that the disk still has with the same layer and version. If one is a
  /// head, its predecessor becomes the head. It needs no space, and is atomic for each record.
  virtual Task<Result<void>> erase_versions(ExtentId extent, std::vector<BlockInfo> records) = 0;
  /// Erases the records of `extent` that the layer table does not need, and the trim records up to
  /// the floor that cover no other record. It needs no space.
  virtual Task<Result<void>> reclaim_versions(ExtentId extent) = 0;
};

}  // namespace evac
