#include "controller/recovery/loss_event.h"

#include "map/volume_layout.h"

namespace evac {

KeyValue encode_loss_event(const ClusterRecord& cluster, const VolumeRecord& volume,
                           uint32_t extent_index) {
  const VolumeLayout layout(cluster, volume);
  std::string text =
      fmt::format("an operator accepted the loss of volume='{}' offset={} length={}", volume.name,
                  layout.get_block_number({extent_index, 0}) * kBlockSize,
                  layout.get_unit_blocks() * kBlockSize);
  if (layout.is_striped()) {
    text += fmt::format(" stride={} count={}",
                        layout.get_unit_blocks() * kBlockSize * layout.get_stripe_width(),
                        layout.get_extent_blocks() / layout.get_unit_blocks());
  }
  return encode_event("lost", DiskId::none, std::move(text));
}

std::unexpected<Error> make_absent_disk_error(const DiskRecord& disk) {
  return make_error(ErrorCode::conflict,
                    "cannot accept the loss: {} on server='{}' is offline and can hold some of the "
                    "data. Start the server, or run `evac disk fail {}` if the disk is destroyed",
                    disk.id, disk.server, disk.id);
}

}  // namespace evac
