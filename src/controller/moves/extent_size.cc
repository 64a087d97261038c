#include "controller/moves/extent_size.h"

#include <bit>

namespace evac {
namespace {

/// With fewer, a volume's load would lie on few disks.
constexpr uint64_t kMinimumExtentsPerVolume = 256;
/// With fewer, the last copies of a storm would leave most disks idle; see
/// journal/extent-sizes-by-volume.md.
constexpr uint64_t kMinimumExtentsPerDisk = 1024;
/// Leaves room for growth, and for other volumes in the map.
constexpr uint64_t kFittedExtentsPerVolume = kMaximumVolumeExtents / 64;

uint64_t find_median_capacity(const MapState& state, DiskClass disk_class) {
  std::vector<uint64_t> capacities;
  for (const auto& [id, disk] : state.get_disks()) {
    if (disk.has_capacity() && is_in_class(disk.kind, disk_class))
      capacities.push_back(disk.capacity_bytes);
  }
  if (capacities.empty()) return 0;
  const auto median = capacities.begin() + (std::ssize(capacities) - 1) / 2;
  std::ranges::nth_element(capacities, median);
  return *median;
}

uint32_t choose_default_extent_blocks(const MapState& state, const VolumeRecord& volume) {
  const uint64_t volume_size = volume.size_bytes;
  const ClusterRecord& cluster = *state.get_cluster();
  // An operator who has configured small extents wants short moves.
  if (cluster.get_extent_size() < kGiB ||
      volume_size / kMinimumExtentsPerVolume < 2 * cluster.get_extent_size()) {
    return cluster.extent_blocks;
  }
  const uint64_t size_limit =
      std::min(volume_size / kMinimumExtentsPerVolume,
               find_median_capacity(state, volume.settings.disk_class) / kMinimumExtentsPerDisk);
  return std::clamp<uint64_t>(std::bit_floor(size_limit / kBlockSize), cluster.extent_blocks,
                              kMaximumExtentBlocks);
}

/// Returns larger extents if a volume of `size_bytes` would have too many of `extent_blocks`.
uint32_t fit_extent_blocks(uint32_t extent_blocks, uint64_t size_bytes) {
  // The margin covers the rest of the last stripe group.
  if (size_bytes / kBlockSize / extent_blocks + kFittedExtentsPerVolume <= kMaximumVolumeExtents)
    return extent_blocks;
  return std::min<uint64_t>(std::bit_ceil(size_bytes / kBlockSize / kFittedExtentsPerVolume),
                            kMaximumExtentBlocks);
}

}  // namespace

Result<void> choose_extent_size(const MapState& state, std::optional<uint32_t> extent_blocks,
                                VolumeRecord& volume) {
  const ClusterRecord& cluster = *state.get_cluster();
  if (!extent_blocks)
    extent_blocks =
        fit_extent_blocks(choose_default_extent_blocks(state, volume), volume.size_bytes);
  if (!std::has_single_bit(*extent_blocks) || *extent_blocks < cluster.extent_blocks ||
      *extent_blocks > kMaximumExtentBlocks) {
    return make_error(ErrorCode::invalid_argument,
                      "extent_size={} is not a power of two between the cluster's {} and {}",
                      *extent_blocks * kBlockSize, cluster.get_extent_size(),
                      kMaximumExtentBlocks * kBlockSize);
  }
  volume.extent_size_shift = std::countr_zero(*extent_blocks / cluster.extent_blocks);
  return {};
}

}  // namespace evac
