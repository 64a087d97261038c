#include "simulation/scenario/block_content.h"

#include <cstring>

namespace evac::simulation {
namespace {

/// A repeating pattern is checked with one memcmp. The period is coprime with the pages of a block,
/// so all of its pages differ.
constexpr size_t kPeriodWords = 17;
using Pattern = std::array<uint64_t, kPeriodWords>;

Pattern make_pattern(WriteId id, size_t segment) {
  Pattern pattern{};
  for (uint64_t index = 0; id != 0 && index < kPeriodWords; ++index) {
    pattern[index] = ((segment * kPeriodWords + index) << 32U) | id;
  }
  return pattern;
}

template <typename Byte>
std::span<Byte> slice_segment(std::span<Byte> bytes, SegmentRange range, size_t segment) {
  return bytes.subspan(kSegmentOffsets[segment] - kSegmentOffsets[range.first],
                       SegmentRange{segment, segment + 1}.get_size());
}

}  // namespace

void fill_segments(std::span<std::byte> bytes, SegmentRange range, WriteId id) {
  for (size_t segment = range.first; segment < range.end; ++segment) {
    const std::span<std::byte> part = slice_segment(bytes, range, segment);
    std::memcpy(part.data(), make_pattern(id, segment).data(), sizeof(Pattern));
    for (size_t size = sizeof(Pattern); size < part.size(); size *= 2) {
      std::memcpy(&part[size], part.data(), std::min(size, part.size() - size));
    }
  }
}

std::optional<BlockValue> parse_segments(std::span<const std::byte> bytes, SegmentRange range) {
  if (bytes.size() != range.get_size()) return std::nullopt;
  BlockValue value{};
  for (size_t segment = range.first; segment < range.end; ++segment) {
    const std::span<const std::byte> part = slice_segment(bytes, range, segment);
    std::memcpy(&value[segment], part.data(), sizeof(WriteId));
    const Pattern pattern = make_pattern(value[segment], segment);
    if (std::memcmp(part.data(), pattern.data(), sizeof pattern) != 0 ||
        std::memcmp(part.data(), &part[sizeof pattern], part.size() - sizeof pattern) != 0) {
      return std::nullopt;
    }
  }
  return value;
}

}  // namespace evac::simulation
