#include "map/ownership_migration.h"

namespace evac {
namespace {

bool can_have_undecided_reads(const OldHostCache& cache) {
  return cache.has_lost_provisional_reads || cache.provisional_open_id;
}

/// True if `cache` has written or opened under a writer that has not closed, with stable reads.
bool shares_open_writer(const VolumeRecord& volume, const OldHostCache& cache) {
  return volume.format3.former_owner.stored_value.empty() &&
         cache.uncompared_generation > volume.generation && !can_have_undecided_reads(cache);
}

/// Orders the ids of host caches by the time at which their export names were printed.
uint64_t get_earlier_cache_count(TokenId id) { return std::to_underlying(id) >> 32; }

/// Returns the limit up to which the cache that has written last is outdated, or nothing if it is
/// outdated with any limit.
std::optional<Generation> find_outdated_limit(const VolumeRecord& volume, TokenId writer_id) {
  const Format3Ownership& old = volume.format3;
  const std::vector<OldHostCache>& caches = old.host_caches.stored_value;
  const Generation owner_change = old.preceding_generation.stored_value;
  const auto cache = std::ranges::find(caches, writer_id, &OldHostCache::id);
  if (cache != caches.end() && shares_open_writer(volume, *cache)) return owner_change;
  // Another program then keeps the ownership.
  if (volume.has_owner() || writer_id == TokenId::none) return std::nullopt;
  // A clean close has erased the cache's record, but an attachment outlives its process.
  if (cache == caches.end()) return owner_change;
  if (can_have_undecided_reads(*cache)) return std::nullopt;
  // The record stems from an open after that close, unless it covers a writer since the limit.
  // Another program has then released the volume.
  return std::max({owner_change, old.unfinished_generation.stored_value,
                   Generation{std::to_underlying(cache->uncompared_generation) - 1}});
}

/// Keeps the host caches eligible that release 0.3 permits to write, unless the record shows that
/// another program has written after they began; see "Running guests" in
/// docs/operations/upgrading.md.
void migrate_host_caches(VolumeRecord& volume) {
  SessionState& state = volume.sessions;
  const Format3Ownership& old = volume.format3;
  const TokenId writer_id = old.host_cache_history.stored_value.writer_id;
  const std::optional<Generation> outdated_limit = find_outdated_limit(volume, writer_id);
  state.last_writer = outdated_limit ? writer_id : kMigratedWriterToken;
  state.outdated_limit = outdated_limit.value_or(Generation::none);
  // A writer that has closed cleanly can have written after the other caches opened.
  if (writer_id != TokenId::none && !outdated_limit) return;
  for (const OldHostCache& cache : old.host_caches.stored_value) {
    const bool follows_writer =
        writer_id == TokenId::none ||
        get_earlier_cache_count(cache.id) > get_earlier_cache_count(writer_id);
    if (follows_writer && shares_open_writer(volume, cache)) {
      state.owner_tokens.push_back(cache.id);
      state.outdated_limit = old.preceding_generation.stored_value;
    }
  }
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
  if (!state.last_owner.empty()) migrate_host_caches(volume);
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
