#include "base/sector_format.h"

#include <array>
#include <cstring>

#include "base/checksum.h"

namespace evac::bench {
namespace {

/// "EVB1" in little-endian byte order.
constexpr uint64_t kFormatVersion = 0x31425645;
constexpr size_t kPayloadWordCount = (kSectorSize - sizeof(SectorHeader)) / sizeof(uint64_t);

/// A payload is this table XOR a key. The table fits the first-level cache, and different keys
/// leave a compressor no repeated strings.
constexpr auto kPayloadTable = [] {
  std::array<uint64_t, kPayloadWordCount> table{};
  for (size_t index = 0; index < table.size(); ++index) table[index] = mix_bits(index + 1);
  return table;
}();

uint64_t compute_key(const SectorHeader& header) {
  const uint64_t location = mix_bits(mix_bits(header.volume_tag) ^ header.offset);
  return mix_bits(mix_bits(location ^ header.run_id) ^ header.sequence);
}

}  // namespace

uint64_t compute_volume_tag(std::string_view volume_name) {
  return (uint64_t{compute_crc32c(std::as_bytes(std::span(volume_name)))} << 32U) | kFormatVersion;
}

void encode_sectors(SectorHeader header, std::span<std::byte> sectors) {
  for (; !sectors.empty(); sectors = sectors.subspan(kSectorSize), header.offset += kSectorSize) {
    std::memcpy(sectors.data(), &header, sizeof header);
    std::byte* payload = sectors.data() + sizeof header;
    const uint64_t key = compute_key(header);
    for (size_t index = 0; index < kPayloadWordCount; ++index) {
      const uint64_t word = kPayloadTable[index] ^ key;
      std::memcpy(payload + index * sizeof word, &word, sizeof word);
    }
  }
}

std::optional<SectorHeader> decode_sector(std::span<const std::byte, kSectorSize> sector) {
  SectorHeader header;
  std::memcpy(&header, sector.data(), sizeof header);
  const std::byte* payload = sector.data() + sizeof header;
  const uint64_t key = compute_key(header);
  uint64_t difference = 0;
  for (size_t index = 0; index < kPayloadWordCount; ++index) {
    uint64_t word = 0;
    std::memcpy(&word, payload + index * sizeof word, sizeof word);
    difference |= word ^ kPayloadTable[index] ^ key;
  }
  if (difference != 0) return std::nullopt;
  return header;
}

}  // namespace evac::bench
