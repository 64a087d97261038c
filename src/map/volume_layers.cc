#include "map/volume_layers.h"

#include <algorithm>

namespace evac {

const Boundary* VolumeLayers::find_boundary(Layer limit) const {
  const auto found = std::ranges::lower_bound(boundaries, limit, {}, &Boundary::limit);
  return found != boundaries.end() && found->limit == limit ? &*found : nullptr;
}

bool VolumeLayers::is_sealed(Layer layer) const {
  return std::any_of(
      std::ranges::lower_bound(boundaries, layer, {}, &Boundary::limit), boundaries.end(),
      [](const Boundary& boundary) { return boundary.state != SnapshotState::pending; });
}

bool VolumeLayers::needs_record(Layer layer, Layer next_layer) const {
  if (next_layer > head) return true;
  const auto first = std::ranges::lower_bound(boundaries, layer, {}, &Boundary::limit);
  return first != boundaries.end() && first->limit < next_layer;
}

}  // namespace evac
