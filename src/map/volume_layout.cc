#include "map/volume_layout.h"

#include <algorithm>
#include <bit>

namespace evac {

VolumeLayout::VolumeLayout(const ClusterRecord& cluster, const VolumeRecord& volume)
    : extent_blocks_(cluster.get_extent_blocks(volume)),
      stripe_width_(std::max(volume.stripe_width, 1U)),
      unit_blocks_(is_striped() ? volume.stripe_unit_blocks : extent_blocks_) {
  EVAC_CHECK(is_valid(cluster, volume));
}

bool VolumeLayout::is_valid(const ClusterRecord& cluster, const VolumeRecord& volume) {
  if (cluster.extent_blocks == 0 ||
      std::bit_width(cluster.extent_blocks) + volume.extent_size_shift >
          std::bit_width(kMaximumExtentBlocks)) {
    return false;
  }
  return volume.stripe_width <= 1 ||
         (volume.stripe_unit_blocks > 0 &&
          cluster.get_extent_blocks(volume) % volume.stripe_unit_blocks == 0);
}

BlockLocation VolumeLayout::locate_block(uint64_t block_number) const {
  const uint64_t group_index = block_number / get_group_blocks();
  const uint64_t unit_index = block_number % get_group_blocks() / unit_blocks_;
  return {static_cast<uint32_t>(group_index * stripe_width_ + unit_index % stripe_width_),
          static_cast<uint32_t>(unit_index / stripe_width_ * unit_blocks_ +
                                block_number % unit_blocks_)};
}

uint64_t VolumeLayout::get_block_number(BlockLocation location) const {
  const uint64_t unit_index = uint64_t{location.block_index / unit_blocks_} * stripe_width_ +
                              location.extent_index % stripe_width_;
  return location.extent_index / stripe_width_ * get_group_blocks() + unit_index * unit_blocks_ +
         location.block_index % unit_blocks_;
}

ExtentRange VolumeLayout::find_run(uint64_t first_block_number, uint64_t block_count) const {
  const auto [extent_index, first_index] = locate_block(first_block_number);
  const uint64_t remaining_count = unit_blocks_ - first_index % unit_blocks_;
  return {extent_index, first_index, static_cast<uint32_t>(std::min(block_count, remaining_count))};
}

uint32_t VolumeLayout::count_blocks_below(uint32_t extent_index, uint64_t block_number) const {
  const uint64_t first_block_number = get_block_number({extent_index, 0});
  if (block_number <= first_block_number) return 0;
  const uint64_t distance = block_number - first_block_number;
  const uint64_t stripe_blocks = uint64_t{unit_blocks_} * stripe_width_;
  const uint64_t count = distance / stripe_blocks * unit_blocks_ +
                         std::min<uint64_t>(distance % stripe_blocks, unit_blocks_);
  return static_cast<uint32_t>(std::min<uint64_t>(count, extent_blocks_));
}

std::vector<ExtentRange> VolumeLayout::split_by_extent(uint64_t first_block_number,
                                                       uint64_t block_count) const {
  std::vector<ExtentRange> ranges;
  const uint64_t end_block_number = first_block_number + block_count;
  const uint64_t end_index =
      divide_rounding_up(end_block_number, get_group_blocks()) * stripe_width_;
  for (uint32_t index = get_group_start(locate_block(first_block_number).extent_index);
       index < end_index; ++index) {
    const uint32_t first_index = count_blocks_below(index, first_block_number);
    const uint32_t count = count_blocks_below(index, end_block_number) - first_index;
    if (count > 0) ranges.push_back({index, first_index, count});
  }
  return ranges;
}

uint64_t VolumeLayout::count_extents(uint64_t size_bytes) const {
  return divide_rounding_up(size_bytes, get_group_blocks() * kBlockSize) * stripe_width_;
}

uint32_t VolumeLayout::count_extent_blocks(uint32_t extent_index, uint64_t size_bytes) const {
  return count_blocks_below(extent_index, divide_rounding_up(size_bytes, kBlockSize));
}

std::vector<ByteRange> VolumeLayout::list_byte_ranges(std::vector<uint32_t> extent_indices,
                                                      uint64_t size_bytes) const {
  std::ranges::sort(extent_indices);
  extent_indices.erase(std::ranges::unique(extent_indices).begin(), extent_indices.end());
  std::vector<ByteRange> ranges;
  const auto add_unit = [&](BlockLocation location) {
    const uint64_t offset = get_block_number(location) * kBlockSize;
    if (offset >= size_bytes) return;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != offset) {
      ranges.push_back({offset, 0});
    }
    ranges.back().length += std::min(unit_blocks_ * kBlockSize, size_bytes - offset);
  };
  for (auto first = extent_indices.begin(); first != extent_indices.end();) {
    const auto last = std::find_if(first, extent_indices.end(), [&](uint32_t index) {
      return get_group_start(index) != get_group_start(*first);
    });
    for (uint32_t block_index = 0; block_index < extent_blocks_; block_index += unit_blocks_) {
      for (const uint32_t index : std::span(first, last)) add_unit({index, block_index});
    }
    first = last;
  }
  return ranges;
}

}  // namespace evac
