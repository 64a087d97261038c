#include "disk/engine/layout.h"

#include <algorithm>

namespace evac::store {
namespace {

/// Each journal half takes this fraction of the disk.
constexpr uint64_t kHalfSizeDivisor = 64;
constexpr uint64_t kMinimumHalfPageCount = 32;

}  // namespace

Layout::Layout(const Superblock& superblock)
    : Superblock(superblock),
      half_page_count(static_cast<uint32_t>(
          std::max(size_bytes / kHalfSizeDivisor / kPagePairSize, kMinimumHalfPageCount))),
      slot_count(static_cast<uint32_t>((get_data_end() - get_slot_offset(0)) / kSlotSize)) {}

}  // namespace evac::store
