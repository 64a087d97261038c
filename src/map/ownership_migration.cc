#include "map/ownership_migration.h"

namespace evac {
namespace {

bool can_have_undecided_reads(const OldHostCache& cache) {
  return cache.has_lost_provisional_reads || cache.provisional_open_id;
}

/// Sets `last_writer` to the host cache that can have made the last write, if release 0.3 permits
/// it to write again.
void migrate_last_writer(VolumeRecord& volume) {
  SessionState& state = volume.sessions;
  const std::vector<OldHostCache>& caches = volume.format3.host_caches.stored_value;
  const TokenId id = volume.format3.host_cache_history.stored_value.writer_id;
  const auto cache = std::ranges::find(caches, id, &OldHostCache::id);
  // A clean close has erased the cache's record, but an attachment outlives its process.
  const bool is_writer =
      cache == caches.end()
          ? id != TokenId::none
          : !can_have_undecided_reads(*cache) && cache->uncompared_generation > volume.generation;
  state.last_writer = is_writer ? id : kMigratedWriterToken;
  if (is_writer) state.outdated_limit = volume.format3.preceding_generation.stored_value;
}

/// True if an export name that was printed at the volume's generation can be unable to write.
bool has_refused_name(const VolumeRecord& volume) {
  return volume.format3.host_cache_history.stored_value.unsettled_displacement_bound > 0 ||
         std::ranges::any_of(volume.format3.host_caches.stored_value,
                             [&](const OldHostCache& cache) {
                               return cache.unsettled_generation == volume.generation &&
                                      can_have_undecided_reads(cache);
                             });
}

}  // namespace

void migrate_volume_ownership(VolumeRecord& volume) {
  SessionState& state = volume.sessions;
  if (state.is_initialized || volume.generation == Generation::none) return;
  state.is_initialized = true;
  // A name that was printed while the volume had no owner has the limit `generation` + 1.
  const uint64_t generation = std::to_underlying(volume.generation);
  state.last_claim = Generation{generation + (has_refused_name(volume) ? 2 : 1)};
  if (volume.rebuilds.preceding_claim != Generation::none) {
    volume.rebuilds.preceding_claim =
        Generation{std::to_underlying(volume.rebuilds.preceding_claim) + 1};
  }
  if (volume.is_shared) return;

  const std::string& former_owner = volume.format3.former_owner.stored_value;
  state.last_owner = volume.has_owner() ? volume.owner : former_owner;
  if (!state.last_owner.empty()) migrate_last_writer(volume);
  // The upgrade has stopped every writer, so the record gets none. One that has not released the
  // volume can have left a write on some replicas, which the next generation fences.
  if (!former_owner.empty()) return;
  // A server that has missed the upgrade can still run beside that writer.
  volume.fences.is_unconfirmed = true;
  // A rebuild has fenced the writer already, and get_owner_generation recognizes its generation.
  if (Revision{generation} != volume.rebuilds.origin.revision_base) {
    volume.generation = Generation{generation + 1};
  }
}

}  // namespace evac
