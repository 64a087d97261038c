#pragma once

#include <vector>

#include "base/ids.h"

/// The part of a volume's record that defines its snapshots; see docs/snapshot-protocol.md.
namespace evac {

inline constexpr size_t kMaximumBoundaryCount = 256;

enum class SnapshotState : uint8_t { pending = 0, ready = 1, deleting = 2 };

/// One snapshot, which reads the highest version in the layers up to `limit`.
struct Boundary {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const Boundary&) const = default;

  Layer limit = Layer::base;
  SnapshotState state = SnapshotState::pending;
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

  /// The layer of new writes, which is above every boundary.
  Layer head = Layer::base;
  /// In ascending order of `limit`. Only the last one can be pending.
  std::vector<Boundary> boundaries;
};

}  // namespace evac
