#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/ids.h"

namespace evac {

/// Each key holds a GrowthCharge.
inline constexpr std::string_view kGrowthChargePrefix = "growth_charges/";

/// The size for which a provisioner's growth has begun to create extents. It counts toward the
/// quota until the volume has that size or is purged, or the growth fails.
struct GrowthCharge {
  static constexpr size_t kPositionalFieldCount = 2;

  VolumeId volume = VolumeId::none;
  uint64_t size_bytes = 0;
  /// The largest size for which a failed growth can have left extents.
  uint64_t failed_size_bytes = 0;
};

inline std::string make_growth_charge_key(VolumeId volume) {
  return fmt::format("{}{:016x}", kGrowthChargePrefix, std::to_underlying(volume));
}

}  // namespace evac
