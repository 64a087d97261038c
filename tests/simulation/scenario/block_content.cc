#include "simulation/scenario/block_content.h"

#include <cstring>

namespace evac::simulation {
namespace {

/// The word at `offset` of a block holds the write's id and, unless that is 0, the offset.
constexpr uint64_t get_pattern_word(WriteId id, size_t offset) {
  return id == 0 ? 0 : (offset << 32U) | id;
}

}  // namespace

void fill_segments(std::span<std::byte> bytes, SegmentRange range, WriteId id) {
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = get_pattern_word(id, kSegmentOffsets[range.first] + offset);
    std::memcpy(&bytes[offset], &word, sizeof word);
  }
}

std::optional<BlockValue> parse_segments(std::span<const std::byte> bytes, SegmentRange range) {
  if (bytes.size() != range.get_size()) return std::nullopt;
  BlockValue value{};
  uint64_t difference = 0;
  for (size_t segment = range.first; segment < range.end; ++segment) {
    const size_t start = kSegmentOffsets[segment];
    const std::byte* data = &bytes[start - kSegmentOffsets[range.first]];
    WriteId id = 0;
    std::memcpy(&id, data, sizeof id);
    const size_t size = kSegmentOffsets[segment + 1] - start;
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      uint64_t word = 0;
      std::memcpy(&word, data + offset, sizeof word);
      difference |= word ^ get_pattern_word(id, start + offset);
    }
    value[segment] = id;
  }
  if (difference != 0) return std::nullopt;
  return value;
}

}  // namespace evac::simulation
