#pragma once

#include "map/map_state.h"

namespace evac {

inline constexpr uint64_t kMaximumVolumeExtents = 1U << 20U;

/// Sets `volume.extent_size_shift` for a new volume of `volume.size_bytes`: to `extent_blocks`, or
/// else to the default of docs/guide/volumes.md.
Result<void> choose_extent_size(const MapState& state, std::optional<uint32_t> extent_blocks,
                                VolumeRecord& volume);

}  // namespace evac
