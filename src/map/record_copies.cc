#include "map/record_copies.h"

namespace evac {

uint32_t DiskGrouping::get_group(DiskId disk) const {
  // Part of the wire format: each run of `group_count` ids is rotated by this hash of its index.
  constexpr uint32_t kMultiplier = 0x9E3779B1;
  const uint32_t number = std::to_underlying(disk);
  const uint32_t product = number / group_count * kMultiplier;
  const uint32_t rotation = ((product ^ (product >> 16U)) * kMultiplier) >> 16U;
  return (number + (is_shuffled ? rotation : 0)) % group_count;
}

}  // namespace evac
