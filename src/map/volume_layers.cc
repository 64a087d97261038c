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
  const Layer limit = first != boundaries.end() ? first->limit : std::max(head, layer);
  return layer < unknown_limits.end ? std::min(limit, std::max(unknown_limits.first, layer))
                                    : limit;
}

void VolumeLayers::keep_unknown_limits(Layer layer) {
  unknown_limits = {unknown_limits.is_empty() ? head : unknown_limits.first, layer};
  head = layer;
}

bool VolumeLayers::needs_loss_record(uint32_t extent_index) const {
  Layer end = unknown_limits.end;
  if (!boundaries.empty()) {
    end = std::max(end, Layer{std::to_underlying(boundaries.back().limit) + 1});
  }
  return end != Layer::base && std::ranges::none_of(losses, [&](const ExtentLoss& loss) {
           return loss.extent_index == extent_index && loss.layer >= end;
         });
}

bool VolumeLayers::record_loss(uint32_t extent_index) {
  if (!needs_loss_record(extent_index)) return false;
  std::erase_if(losses, [&](const ExtentLoss& loss) { return loss.extent_index == extent_index; });
  losses.push_back({extent_index, head});
  return true;
}

void VolumeLayers::merge_losses(const VolumeLayers& other) {
  for (const ExtentLoss& loss : other.losses) {
    const auto known = std::ranges::find(losses, loss.extent_index, &ExtentLoss::extent_index);
    if (known == losses.end()) {
      losses.push_back(loss);
    } else {
      known->layer = std::max(known->layer, loss.layer);
    }
  }
  erase_unused_losses();
}

bool VolumeLayers::has_loss(Layer limit, std::optional<uint32_t> extent_index) const {
  const Boundary* boundary = find_boundary(limit);
  if (boundary != nullptr && boundary->is_unproven) return true;
  return std::ranges::any_of(losses, [&](const ExtentLoss& loss) {
    return limit < loss.layer && extent_index.value_or(loss.extent_index) == loss.extent_index;
  });
}

void VolumeLayers::erase_unused_losses() {
  std::erase_if(losses, [&](const ExtentLoss& loss) {
    return (boundaries.empty() || boundaries.front().limit >= loss.layer) &&
           (unknown_limits.is_empty() || unknown_limits.first >= loss.layer);
  });
}

}  // namespace evac
