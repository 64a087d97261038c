#include "server/replica/write_rules.h"

namespace evac {

Version get_write_fence(const HostedDisk& disk, const Replica& replica) {
  // A recovered map can lack the fence.
  return std::max(replica.entry.fence.version, disk.store->get_version_floor(replica.extent));
}

std::unexpected<Error> make_sealed_layer_error(VolumeId volume, Layer layer) {
  return make_error(
      ErrorCode::fenced,
      "write refused: layer={} belongs to a snapshot of volume={}; reconnect to write", layer,
      volume);
}

Result<void> WriteRules::check_admission() const {
  EVAC_TRY(check_generation());
  EVAC_TRY(check_write_fence());
  EVAC_TRY(check_layer());
  return check_version_order();
}

Version WriteRules::get_stored_version() const {
  return disk.store->get_block_info(replica.extent, request.block.index).version;
}

Result<void> WriteRules::check_generation() const {
  const Generation generation = request.header.generation;
  if (generation == Generation::none) return {};
  // The stored version remembers a writer whose generation has not reached the shard's view.
  const Version stored = get_stored_version();
  const Generation latest = shard.view.raise_generation(
      replica.extent.volume, std::max(generation, Generation{stored.major}));
  if (generation == latest) return {};
  return make_error(ErrorCode::fenced,
                    "write refused: volume={} was fenced or has another writer (generation={} is "
                    "below {}); reconnect to write",
                    replica.extent.volume, generation, latest);
}

/// A floor would discard the write, so it must not be acknowledged.
Result<void> WriteRules::check_write_fence() const {
  const Version fence = get_write_fence(disk, replica);
  if (fence == Version{} || request.block.version > fence) return {};
  return make_error(ErrorCode::conflict,
                    "write refused: version={} is not above fence={} of extent={}",
                    request.block.version, fence, replica.extent);
}

Result<void> WriteRules::check_version_order() const {
  const Version version = request.block.version;
  if (request.header.generation == Generation::none || version >= get_stored_version()) {
    return {};
  }
  return make_error(ErrorCode::fenced,
                    "write refused: version={} is below the stored version={}, as after a "
                    "snapshot of the client was restored; reconnect to write",
                    version, get_stored_version());
}

/// Only a delayed repetition of an acknowledged write, or a restored client, has a sealed layer.
Result<void> WriteRules::check_layer() const {
  if (!shard.view.get_layers(replica.extent.volume).is_sealed(request.block.layer)) return {};
  return make_sealed_layer_error(replica.extent.volume, request.block.layer);
}

}  // namespace evac
