#include "disk/device/compact_group.h"

#include "base/codec.h"

namespace evac {
namespace {

using bench::kSectorSize;
using bench::SectorHeader;

/// A tag up to kSectorSize precedes that many literal bytes of one sector. A higher one precedes
/// the header of a run of `tag - kSectorSize` sectors.
using Tag = uint16_t;

template <typename T>
void append_value(std::string& bytes, const T& value) {
  bytes += to_text(std::as_bytes(std::span(&value, 1)));
}

template <typename T>
bool consume_value(std::string_view& bytes, T& value) {
  if (bytes.size() < sizeof value) return false;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  bytes.remove_prefix(sizeof value);
  return true;
}

SectorHeader get_next_header(SectorHeader header) {
  header.offset += kSectorSize;
  return header;
}

std::string_view trim_zeros(std::string_view bytes) {
  constexpr size_t kStepSize = 128;
  const std::string_view zeros = to_text(get_zero_block().get_span().first(kStepSize));
  while (bytes.ends_with(zeros)) bytes.remove_suffix(kStepSize);
  return bytes.substr(0, bytes.find_last_not_of('\0') + 1);
}

}  // namespace

Result<CompactGroup> CompactGroup::decode(std::string_view bytes) {
  CompactGroup group;
  SectorHeader header;
  for (size_t index = 0; !bytes.empty();) {
    Tag tag = 0;
    bool is_valid = consume_value(bytes, tag) && index < kSectorCount;
    if (is_valid && tag <= kSectorSize && tag <= bytes.size()) {
      group.sectors_[index++] = std::string(bytes.substr(0, tag));
      bytes.remove_prefix(tag);
      continue;
    }
    const size_t run_length = size_t{tag} - kSectorSize;
    is_valid = is_valid && tag > kSectorSize && run_length <= kSectorCount - index;
    if (!is_valid || !consume_value(bytes, header)) {
      return make_error(ErrorCode::io_error, "the compact disk is damaged: sector_index={} tag={}",
                        index, tag);
    }
    for (size_t count = 0; count < run_length; ++count) {
      group.sectors_[index++] = std::exchange(header, get_next_header(header));
    }
  }
  return group;
}

std::string CompactGroup::encode() const {
  std::string bytes;
  for (size_t index = 0; index < kSectorCount;) {
    if (const auto* literal = std::get_if<std::string>(&sectors_[index])) {
      append_value(bytes, static_cast<Tag>(literal->size()));
      bytes += *literal;
      ++index;
      continue;
    }
    const size_t first_index = index;
    const auto& first = std::get<SectorHeader>(sectors_[index]);
    for (SectorHeader expected = first; index < kSectorCount; ++index) {
      const auto* header = std::get_if<SectorHeader>(&sectors_[index]);
      if (header == nullptr || *header != expected) break;
      expected = get_next_header(expected);
    }
    append_value(bytes, static_cast<Tag>(kSectorSize + index - first_index));
    append_value(bytes, first);
  }
  return bytes;
}

void CompactGroup::set_sector(size_t index, Sector sector) {
  if (const std::optional<SectorHeader> header = bench::decode_sector(sector)) {
    sectors_[index] = *header;
  } else {
    sectors_[index] = std::string(trim_zeros(to_text(sector)));
  }
}

void CompactGroup::copy_sector(size_t index, std::span<std::byte, kSectorSize> destination) const {
  if (const auto* header = std::get_if<SectorHeader>(&sectors_[index])) {
    return bench::encode_sectors(*header, destination);
  }
  const auto& literal = std::get<std::string>(sectors_[index]);
  std::ranges::copy(to_bytes(literal), destination.begin());
  std::memset(destination.data() + literal.size(), 0, kSectorSize - literal.size());
}

}  // namespace evac
