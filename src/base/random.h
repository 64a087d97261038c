#pragma once

#include <cstdint>

#include "base/checksum.h"
#include "base/ids.h"

namespace evac {

/// SplitMix64: a seedable, non-cryptographic UniformRandomBitGenerator.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return mix_bits(state_ += 0x9e3779b97f4a7c15ULL); }

  /// Returns a value in [0, bound).
  uint64_t draw_below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<unsigned __int128>((*this)()) * bound) >> 64U);
  }
  /// Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11U) * 0x1p-53; }
  bool draw_bool(double probability) { return draw_fraction() < probability; }
  Uuid draw_uuid() { return {(*this)(), (*this)()}; }

 private:
  uint64_t state_;
};

}  // namespace evac
