#include "map/host_caches.h"

namespace evac {
namespace {

/// A host that ends without a clean close leaves its record, so the oldest one is replaced.
constexpr size_t kMaximumHostCacheCount = 8;

HostCache& find_or_add_cache(VolumeRecord& volume, const HostCache& new_cache) {
  std::vector<HostCache>& caches = volume.host_caches;
  const auto found = std::ranges::find(caches, new_cache.limit, &HostCache::limit);
  if (found != caches.end()) return *found;
  if (caches.size() >= kMaximumHostCacheCount) caches.erase(caches.begin());
  return caches.emplace_back(new_cache);
}

Generation get_successor(Generation generation) {
  return Generation{std::to_underlying(generation) + 1};
}

}  // namespace

void add_host_cache(VolumeRecord& volume, Generation limit, Uuid open_id, bool is_writer_shared) {
  Generation generation = get_successor(volume.unfinished_generation);
  if (is_writer_shared) generation = get_successor(volume.generation);
  find_or_add_cache(volume, {limit, generation, open_id});
}

Generation find_uncompared_generation(const VolumeRecord& volume, Generation limit, Uuid open_id) {
  const auto cache = std::ranges::find(volume.host_caches, limit, &HostCache::limit);
  if (cache == volume.host_caches.end() || cache->open_id == open_id) return Generation::none;
  return cache->uncompared_generation;
}

void confirm_host_cache(VolumeRecord& volume, Generation limit, Generation generation) {
  Generation& uncompared = find_or_add_cache(volume, {limit}).uncompared_generation;
  uncompared = std::max(uncompared, get_successor(generation));
}

void advance_host_cache(VolumeRecord& volume, Generation limit) {
  const HostCache& cache = find_or_add_cache(volume, {limit, get_successor(volume.generation)});
  if (volume.unfinished_generation < cache.uncompared_generation) {
    confirm_host_cache(volume, limit, volume.generation);
  }
}

void remove_host_cache(VolumeRecord& volume, Generation limit, std::optional<Uuid> open_id) {
  std::erase_if(volume.host_caches, [&](const HostCache& cache) {
    return cache.limit == limit && (!open_id || cache.open_id == open_id);
  });
}

}  // namespace evac
