#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/ids.h"

namespace evac::simulation {

/// The workload writes a block in segments, whose boundaries are deliberately not all page-aligned.
inline constexpr size_t kSegmentCount = 4;
inline constexpr std::array<size_t, kSegmentCount + 1> kSegmentOffsets = {0, 512, 8192, 40'008,
                                                                          kBlockSize};

/// Identifies the write of one block, and is unique in a run. 0 stands for zero bytes.
using WriteId = uint32_t;
/// For each segment, the write whose bytes it holds.
using BlockValue = std::array<WriteId, kSegmentCount>;

/// The segments [first, end) of a block.
struct SegmentRange {
  size_t get_size() const { return kSegmentOffsets[end] - kSegmentOffsets[first]; }

  size_t first = 0;
  size_t end = kSegmentCount;
};

/// Fills `bytes`, which has the size of `range`, with the pattern of `id`.
void fill_segments(std::span<std::byte> bytes, SegmentRange range, WriteId id);
/// Checks every byte. Returns nothing if a segment is neither zeros nor the pattern of a write.
std::optional<BlockValue> parse_segments(std::span<const std::byte> bytes, SegmentRange range);

}  // namespace evac::simulation
