#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

/// The self-describing data that the benchmark writes; see docs/reference/bench.md.
namespace evac::bench {

inline constexpr size_t kSectorSize = 4096;

/// The first bytes of a sector. They determine all the others.
struct SectorHeader {
  bool operator==(const SectorHeader&) const = default;

  uint64_t volume_tag = 0;
  uint64_t offset = 0;
  /// Random; identifies one invocation.
  uint64_t run_id = 0;
  /// Increases with each write to the volume, also from one invocation to the next.
  uint64_t sequence = 0;
};

/// Combines the version of this format with a checksum of the name.
uint64_t compute_volume_tag(std::string_view volume_name);

/// Fills whole sectors. `header` describes the first; the others have the following offsets.
void encode_sectors(SectorHeader header, std::span<std::byte> sectors);

/// Returns the header of a sector if all of its bytes are intact.
std::optional<SectorHeader> decode_sector(std::span<const std::byte, kSectorSize> sector);

}  // namespace evac::bench
