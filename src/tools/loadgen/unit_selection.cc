#include "tools/loadgen/unit_selection.h"

#include <algorithm>

#include "base/ids.h"
#include "tools/loadgen/json_file.h"

namespace evac::bench {

Result<VolumeRanges> load_ranges(const std::filesystem::path& path) {
  return read_json_file(path, "evac-bench-ranges-1", [](const Json& document) {
    VolumeRanges volumes;
    for (const auto& [name, ranges] : document.at("volumes").items()) {
      for (const Json& range : ranges) {
        volumes[name].push_back(
            {range.at("offset"), range.at("length"), range.value("stride", 0UL)});
      }
    }
    return volumes;
  });
}

UnitSelection::UnitSelection(std::vector<OffsetRange> ranges, uint64_t volume_size,
                             uint64_t request_size)
    : ranges_(std::move(ranges)) {
  if (ranges_.empty()) ranges_.push_back({.length = volume_size});
  uint64_t unit_count = 0;
  for (OffsetRange& range : ranges_) {
    if (range.stride == 0) range.stride = request_size;
    unit_count += divide_rounding_up(range.length, range.stride);
    end_units_.push_back(unit_count);
  }
}

uint64_t UnitSelection::get_offset(uint64_t unit) const {
  const auto end = std::ranges::upper_bound(end_units_, unit);
  const OffsetRange& range = ranges_[end - end_units_.begin()];
  const uint64_t first_unit = end == end_units_.begin() ? 0 : *std::prev(end);
  return range.offset + (unit - first_unit) * range.stride;
}

Result<void> validate_ranges(const std::vector<OffsetRange>& ranges, uint64_t volume_size,
                             uint64_t request_size) {
  for (const auto& [offset, length, stride] : ranges) {
    if (offset % request_size != 0 || stride % request_size != 0 || stride > volume_size ||
        length == 0 || length > volume_size || offset > volume_size - length) {
      return make_error(ErrorCode::invalid_argument,
                        "--ranges: offset={} length={} stride={} is empty, exceeds volume_size={} "
                        "or is not aligned to request_size={}",
                        offset, length, stride, volume_size, request_size);
    }
  }
  return {};
}

}  // namespace evac::bench
