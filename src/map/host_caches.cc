#include "map/host_caches.h"

namespace evac {
namespace {

/// A host that ends without a clean close leaves its record, so the oldest one is replaced.
constexpr size_t kMaximumHostCacheCount = 8;

HostCache& find_or_add_cache(VolumeRecord& volume, const HostCache& new_cache) {
  std::vector<HostCache>& caches = volume.host_caches;
  const auto found = std::ranges::find(caches, new_cache.id, &HostCache::id);
  if (found != caches.end()) return *found;
  if (caches.size() >= kMaximumHostCacheCount) caches.erase(caches.begin());
  return caches.emplace_back(new_cache);
}

Generation get_successor(Generation generation) {
  return Generation{std::to_underlying(generation) + 1};
}

}  // namespace

HostCache make_host_cache(const VolumeRecord& volume, HostCacheId id, Uuid open_id,
                          bool is_writer_shared) {
  return {id, get_successor(is_writer_shared ? volume.generation : volume.unfinished_generation),
          open_id};
}

void add_host_cache(VolumeRecord& volume, const HostCache& cache) {
  find_or_add_cache(volume, cache);
}

Generation find_uncompared_generation(const VolumeRecord& volume, HostCacheId id, Uuid open_id) {
  const auto cache = std::ranges::find(volume.host_caches, id, &HostCache::id);
  if (cache == volume.host_caches.end() || cache->open_id == open_id) return Generation::none;
  return cache->uncompared_generation;
}

void confirm_host_cache(VolumeRecord& volume, HostCacheId id, Generation generation) {
  Generation& uncompared = find_or_add_cache(volume, {id}).uncompared_generation;
  uncompared = std::max(uncompared, get_successor(generation));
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
