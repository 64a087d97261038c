#pragma once

#include <array>

#include "disk/engine/entry_group.h"

namespace evac::store {

/// A HeadLayerGroup as the journal stores it.
struct PackedLayers {
  /// As in PackedGroup.
  uint32_t number = 0;
  std::string bytes;
};

/// The layers of the heads of 64 consecutive blocks. Its bytes are part of the disk format: the
/// number of distinct layers; one word for each bit of an index into those, with a bit for each
/// block; and the distinct layers in ascending order, as varints of their differences.
class HeadLayerGroup {
 public:
  using Layers = std::array<Layer, EntryGroup::kSize>;

  HeadLayerGroup() = default;
  explicit HeadLayerGroup(const Layers& layers);

  /// Returns nothing if `bytes` is malformed.
  static std::optional<Layers> unpack_layers(std::string_view bytes);

  /// Empty if every head is in Layer::base.
  const std::string& get_bytes() const { return bytes_; }
  Layer get_layer(uint32_t offset) const;
  Layers get_layers() const;

 private:
  std::string bytes_;
};

}  // namespace evac::store
