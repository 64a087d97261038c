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

Layer VolumeLayers::round_up_limit(Layer layer) const {
  const auto first = std::ranges::lower_bound(boundaries, layer, {}, &Boundary::limit);
  return first != boundaries.end() ? first->limit : std::max(head, layer);
}

}  // namespace evac
