#include "disk/engine/unlocked_disk.h"

#include "disk/device/encrypted_device.h"

namespace evac::store {
namespace {

Result<void> check_superblock(const Superblock& superblock, const StoreOptions& options) {
  if (superblock.cluster_id != options.cluster_id) {
    return make_error(ErrorCode::invalid_argument, "the disk belongs to cluster_id={}, not to {}",
                      superblock.cluster_id, options.cluster_id);
  }
  if (superblock.extent_blocks != options.extent_blocks) {
    return make_error(ErrorCode::invalid_argument,
                      "the disk has extent_blocks={}, but the cluster has extent_blocks={}",
                      superblock.extent_blocks, options.extent_blocks);
  }
  if (superblock.is_encrypted() && options.disk_key.empty()) {
    return make_error(ErrorCode::permission_denied, "the disk is encrypted, and disk_key is empty");
  }
  if (superblock.is_being_erased()) {
    return make_error(ErrorCode::corrupt, "the disk is partly erased");
  }
  return {};
}

}  // namespace

Task<Result<UnlockedDisk>> unlock_disk(std::unique_ptr<Device> device, StoreOptions options) {
  uint64_t copy_offset = 0;
  const auto superblock = EVAC_CO_TRY(co_await read_superblock(*device, &copy_offset));
  if (!superblock) co_return make_error(ErrorCode::not_found, "the device is blank");
  EVAC_CO_TRY(check_superblock(*superblock, options));
  Layout layout(*superblock);
  if (const std::optional<SlotRange> ring = layout.log_ring;
      ring && (ring->slot_count < kMinimumRingSize ||
               uint64_t{ring->first_slot} + ring->slot_count > layout.slot_count)) {
    co_return make_error(
        ErrorCode::corrupt,
        "the ring of first_slot={} and slot_count={} is invalid for disk_slot_count={}",
        ring->first_slot, ring->slot_count, layout.slot_count);
  }
  layout.valid_copy_offset = copy_offset;
  if (layout.is_encrypted()) {
    device = create_encrypted_device(std::move(device), options.disk_key, kSuperblockAreaSize,
                                     layout.get_data_end());
  }
  co_return UnlockedDisk{std::move(device), std::move(layout)};
}

}  // namespace evac::store
