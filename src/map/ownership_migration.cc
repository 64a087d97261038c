#include "map/ownership_migration.h"

namespace evac {
namespace {

bool can_have_undecided_reads(const OldHostCache& cache) {
  return cache.has_lost_provisional_reads || cache.provisional_open_id;
}

/// Returns the cache that has written under the volume's generation, if the record shows one.
TokenId find_writer_cache(const VolumeRecord& volume) {
  const std::vector<OldHostCache>& caches = volume.old_host_caches.stored_value;
  const TokenId id = volume.old_host_cache_history.stored_value.writer_id;
  const auto cache = std::ranges::find(caches, id, &OldHostCache::id);
  const bool is_writer = cache != caches.end() && !can_have_undecided_reads(*cache) &&
                         cache->uncompared_generation > volume.generation;
  return is_writer ? id : TokenId::none;
}

/// True if an export name that was printed at the volume's generation can be unable to write.
bool has_refused_name(const VolumeRecord& volume) {
  return volume.old_host_cache_history.stored_value.unsettled_displacement_bound > 0 ||
         std::ranges::any_of(volume.old_host_caches.stored_value, [&](const OldHostCache& cache) {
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
  if (volume.generation_before_rebuilds != Generation::none) {
    volume.generation_before_rebuilds =
        Generation{std::to_underlying(volume.generation_before_rebuilds) + 1};
  }
  if (volume.is_shared) return;

  const std::string& former_owner = volume.old_former_owner.stored_value;
  state.last_owner = volume.has_owner() ? volume.owner : former_owner;
  if (!state.last_owner.empty()) state.last_writer = find_writer_cache(volume);
  // The upgrade has stopped every writer, so the record gets none. One that has not released the
  // volume can have left a write on some replicas, which the next generation fences.
  if (former_owner.empty() && Revision{generation} != volume.origin.revision_base) {
    volume.generation = Generation{generation + 1};
  }
}

}  // namespace evac
