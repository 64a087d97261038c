#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace evac {

/// Returns the CRC32C of `bytes`, continuing from the CRC32C `previous` of the preceding bytes.
uint32_t compute_crc32c(std::span<const std::byte> bytes, uint32_t previous = 0);

/// Returns the XXH3 of `bytes`, or 1 in place of 0. Unlike a CRC it is not linear, so it also tells
/// apart pages that each end with their own CRC32C. Part of the disk and wire formats.
uint64_t compute_hash(std::span<const std::byte> bytes);

/// A bijective 64-bit hash (the SplitMix64 finalizer). Part of the wire format through digests.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31U);
}

}  // namespace evac
