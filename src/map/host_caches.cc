#include "map/host_caches.h"

#include "runtime/runtime.h"

namespace evac {
namespace {

/// A host that ends without a clean close leaves its record, so the oldest one is displaced.
constexpr size_t kMaximumHostCacheCount = 8;
constexpr int kRandomIdBitCount = 32;

/// Returns the record that stands in for a missing one of `id`, if that can have been displaced. It
/// counts every open as a reconnection, and every writer as uncompared.
std::optional<HostCache> make_substitute_cache(const VolumeRecord& volume, HostCacheId id) {
  const uint64_t earlier_count = std::to_underlying(id) >> kRandomIdBitCount;
  const HostCacheHistory& history = volume.host_cache_history;
  if (id == HostCacheId::none || id == history.writer_id ||
      earlier_count >= history.displacement_bound) {
    return std::nullopt;
  }
  return HostCache{
      .id = id,
      .uncompared_generation = Generation{1},
      .has_lost_provisional_reads = earlier_count < history.unsettled_displacement_bound};
}

std::optional<HostCache> find_cache(const VolumeRecord& volume, HostCacheId id) {
  const auto cache = std::ranges::find(volume.host_caches, id, &HostCache::id);
  return cache != volume.host_caches.end() ? *cache : make_substitute_cache(volume, id);
}

/// True if a new connection's reads can be provisional, and `cache` does not show that yet.
bool needs_provisional_open_id(const VolumeRecord& volume, const HostCache& cache) {
  return !cache.provisional_open_id && volume.settled_generation < cache.unsettled_generation;
}

HostCache& find_or_add_cache(VolumeRecord& volume, const HostCache& new_cache) {
  std::vector<HostCache>& caches = volume.host_caches;
  const auto found = std::ranges::find(caches, new_cache.id, &HostCache::id);
  if (found != caches.end()) return *found;
  const HostCache cache = make_substitute_cache(volume, new_cache.id).value_or(new_cache);
  HostCacheHistory& history = volume.host_cache_history;
  if (caches.size() >= kMaximumHostCacheCount) {
    const auto displaced = caches.begin() + (caches[0].id == history.writer_id ? 1 : 0);
    const bool was_unsettled = displaced->unsettled_generation != Generation::none;
    const auto next = caches.erase(displaced);
    history.displacement_bound =
        std::max(history.displacement_bound,
                 history.added_count - static_cast<uint32_t>(caches.end() - next));
    if (was_unsettled) history.unsettled_displacement_bound = history.displacement_bound;
  }
  ++history.added_count;
  return caches.emplace_back(cache);
}

Generation get_successor(Generation generation) {
  return Generation{std::to_underlying(generation) + 1};
}

}  // namespace

HostCacheId make_host_cache_id(const VolumeRecord& volume) {
  const auto random_bits = static_cast<uint32_t>(get_random().draw_uuid().low);
  return HostCacheId{(uint64_t{volume.host_cache_history.added_count} << kRandomIdBitCount) |
                     std::max(random_bits, 1U)};
}

HostCache make_host_cache(const VolumeRecord& volume, HostCacheId id, Uuid open_id,
                          bool is_writer_shared) {
  return {id, get_successor(is_writer_shared ? volume.generation : volume.unfinished_generation),
          open_id, volume.is_settled() ? Generation::none : volume.generation};
}

void add_host_cache(VolumeRecord& volume, const HostCache& cache) {
  find_or_add_cache(volume, cache);
}

void record_host_open(VolumeRecord& volume, HostCacheId id, Uuid open_id, bool is_writer_shared) {
  HostCache& cache =
      find_or_add_cache(volume, make_host_cache(volume, id, open_id, is_writer_shared));
  if (is_writer_shared) return;
  if (needs_provisional_open_id(volume, cache)) cache.provisional_open_id = open_id;
  cache.has_lost_provisional_reads = has_lost_provisional_reads(volume, id, open_id);
}

bool must_record_host_open(const VolumeRecord& volume, HostCacheId id, bool is_writer_shared) {
  const std::optional<HostCache> cache = find_cache(volume, id);
  return !cache || (!is_writer_shared && needs_provisional_open_id(volume, *cache));
}

Generation find_uncompared_generation(const VolumeRecord& volume, HostCacheId id, Uuid open_id) {
  const std::optional<HostCache> cache = find_cache(volume, id);
  return cache && cache->open_id != open_id ? cache->uncompared_generation : Generation::none;
}

bool has_lost_provisional_reads(const VolumeRecord& volume, HostCacheId id, Uuid open_id) {
  const std::optional<HostCache> cache = find_cache(volume, id);
  return cache && (cache->has_lost_provisional_reads ||
                   cache->provisional_open_id.value_or(open_id) != open_id);
}

void clear_provisional_open(VolumeRecord& volume, Uuid open_id) {
  for (HostCache& cache : volume.host_caches) {
    if (cache.provisional_open_id == open_id) cache.provisional_open_id.reset();
  }
}

void confirm_host_cache(VolumeRecord& volume, HostCacheId id, Generation generation) {
  Generation& uncompared = find_or_add_cache(volume, {id}).uncompared_generation;
  uncompared = std::max(uncompared, get_successor(generation));
  if (generation == volume.generation) volume.host_cache_history.writer_id = id;
}

void advance_host_cache(VolumeRecord& volume, HostCacheId id) {
  const HostCache& cache = find_or_add_cache(volume, {id, get_successor(volume.generation)});
  if (volume.unfinished_generation < cache.uncompared_generation) {
    confirm_host_cache(volume, id, volume.generation);
  }
}

void remove_host_cache(VolumeRecord& volume, HostCacheId id, std::optional<Uuid> open_id) {
  std::erase_if(volume.host_caches, [&](const HostCache& cache) {
    return cache.id == id && (!open_id || cache.open_id == open_id);
  });
}

}  // namespace evac
