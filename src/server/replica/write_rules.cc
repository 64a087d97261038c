#include "server/replica/write_rules.h"

#include "map/quorum.h"
#include "server/replica/block_promise.h"

namespace evac {

Result<void> WriteRules::check_admission() const {
  // A write-back only spreads a version that a member holds.
  if (request.is_write_back) return {};
  EVAC_TRY(check_generation());
  EVAC_TRY(check_write_fence());
  return check_version_order();
}

Result<void> WriteRules::check_completion() const {
  // A newer writer that read the block meanwhile did not see this write.
  if (!request.is_write_back) return check_generation();
  const Version stored = get_stored_version();
  // A later owner can have overwritten its settling version. A shared volume's are no generations.
  const bool is_later_owner =
      stored.major > request.block.version.major &&
      Generation{stored.major} <= shard.view.get_generation(replica.extent.volume);
  if (!is_later_owner && (!is_settling_version(stored) || stored <= request.block.version))
    return {};
  return make_error(ErrorCode::retry, "the owner has settled the block above version={}",
                    request.block.version);
}

Result<void> WriteRules::check_write_back() const {
  const Version version = request.block.version;
  const Generation generation = shard.view.get_generation(replica.extent.volume);
  if (version <= get_stored_version() || !is_fenced_version(version, generation)) return {};
  const bool is_permitted =
      is_ballot_promised(shard.view, disk, replica, request.block.index, version);
  if (is_permitted || request.is_agreed) return {};
  return make_error(ErrorCode::fenced, "write-back refused: version={} is fenced", version);
}

Version WriteRules::get_stored_version() const {
  return disk.store->get_block_info(replica.extent, request.block.index).version;
}

Result<void> WriteRules::check_generation() const {
  const bool is_shared = request.shared_generation.has_value();
  const Generation generation = request.shared_generation.value_or(request.header.generation);
  // A write-back to a shared volume has no generation.
  if (!is_shared && generation == Generation::none) return {};
  // The stored version remembers a writer whose generation has not reached the shard's view.
  const Version stored = is_shared ? Version{} : get_stored_version();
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
  // A recovered map can lack the fence.
  const Version fence =
      std::max(replica.entry.fence.version, disk.store->get_summary(replica.extent).version_floor);
  if (fence == Version{} || request.block.version > fence) return {};
  return make_error(ErrorCode::conflict,
                    "write refused: version={} is not above fence={} of extent={}",
                    request.block.version, fence, replica.extent);
}

Result<void> WriteRules::check_version_order() const {
  const Version version = request.block.version;
  // A settling rewrite may follow the writes that supersede it.
  if (request.header.generation == Generation::none || is_settling_version(version) ||
      version >= get_stored_version()) {
    return {};
  }
  return make_error(ErrorCode::fenced,
                    "write refused: version={} is below the stored version={}, as after a "
                    "snapshot of the client was restored; reconnect to write",
                    version, get_stored_version());
}

}  // namespace evac
