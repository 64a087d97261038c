#pragma once

#include "base/ids.h"

/// A volume id has a **creation number** in its upper 32 bits, and 32 random bits. The number makes
/// the ids of one history of the map ascend. The random bits separate the volumes to which two
/// histories give one number. The id of a volume from before format 4 is only its number.
namespace evac {

inline constexpr uint32_t kRandomVolumeIdBits = 32;

constexpr uint32_t get_creation_number(VolumeId id) {
  const uint64_t value = std::to_underlying(id);
  return static_cast<uint32_t>(value <= UINT32_MAX ? value : value >> kRandomVolumeIdBits);
}

constexpr VolumeId make_volume_id(uint32_t creation_number, uint32_t random_bits) {
  return VolumeId{uint64_t{creation_number} << kRandomVolumeIdBits | random_bits};
}

/// Returns the id of the volume that is created after the one with `last_id`.
VolumeId draw_volume_id(VolumeId last_id);
using VolumeIdSource = decltype(&draw_volume_id);

}  // namespace evac
