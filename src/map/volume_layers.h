#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"

/// The part of a volume's record that defines its snapshots; see docs/design/snapshot-protocol.md.
namespace evac {

inline constexpr size_t kMaximumBoundaryCount = 256;

enum class SnapshotState : uint8_t { pending = 0, ready = 1, deleting = 2 };

/// One snapshot, which reads the highest version in the layers up to `limit`.
struct Boundary {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const Boundary&) const = default;

  Layer limit = Layer::base;
  SnapshotState state = SnapshotState::pending;
  /// A rebuild has missed the snapshot, and absent disks can have writes of it that the members
  /// lack. Its reads fail.
  bool is_unproven = false;
};

/// The layers from `first` on that are below `end`.
struct LayerRange {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const LayerRange&) const = default;

  bool is_empty() const { return first >= end; }
  bool contains(Layer layer) const { return first <= layer && layer < end; }

  Layer first = Layer::base;
  Layer end = Layer::base;
};

/// An extent whose loss or salvage an operator has accepted, so the snapshots below `layer` lack
/// its blocks.
struct ExtentLoss {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const ExtentLoss&) const = default;

  uint32_t extent_index = 0;
  Layer layer = Layer::base;
};

struct VolumeLayers {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const VolumeLayers&) const = default;

  /// Returns the boundary that has exactly `limit`, in any state, or null.
  const Boundary* find_boundary(Layer limit) const;
  bool has_boundary(Layer limit) const { return find_boundary(limit) != nullptr; }
  /// True if a boundary that is not pending includes `layer`, so that no client may write to it.
  bool is_sealed(Layer layer) const;
  /// Returns the lowest limit from `layer` on that a present or future snapshot can have.
  Layer round_up_limit(Layer layer) const;
  /// True if such a snapshot can read a block's record in `layer` after a write to `next_layer`.
  bool needs_record(Layer layer, Layer next_layer) const {
    return round_up_limit(layer) < next_layer;
  }

  /// Raises the head to `layer`, and adds the limits below it that a missed snapshot can have to
  /// `unknown_limits`.
  void keep_unknown_limits(Layer layer);

  /// True if a present or missed snapshot lacks the mark of record_loss.
  bool needs_loss_record(uint32_t extent_index) const;
  /// Marks the extent as lost in all those snapshots. Returns false if that changes nothing.
  bool record_loss(uint32_t extent_index);
  /// Adds the losses that another history of the volume has recorded.
  void merge_losses(const VolumeLayers& other);
  /// True if the snapshot of `limit` has lost the extent, or any extent without `extent_index`,
  /// or is unproven.
  bool has_loss(Layer limit, std::optional<uint32_t> extent_index = {}) const;
  /// Call it after removing boundaries.
  void erase_unused_losses();

  /// The layer of new writes, which is above every boundary.
  Layer head = Layer::base;
  /// In ascending order of `limit`. Only the last one can be pending.
  std::vector<Boundary> boundaries;
  std::vector<ExtentLoss> losses;
  /// The limits of the snapshots that a rebuild can have missed. Replicas keep what those read.
  LayerRange unknown_limits;
};

}  // namespace evac
