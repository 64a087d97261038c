#include "map/volume_id.h"

#include "runtime/runtime.h"

namespace evac {

VolumeId draw_volume_id(VolumeId last_id) {
  const uint32_t last_number = get_creation_number(last_id);
  EVAC_CHECK(last_number < UINT32_MAX);
  return make_volume_id(last_number + 1, static_cast<uint32_t>(get_random()()));
}

}  // namespace evac
