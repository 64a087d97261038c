#include "disk/engine/drive_cache.h"

#include <algorithm>

namespace evac::store {
namespace {

/// Upper bounds for the cache of a hard disk: 256 MiB on a drive of 1 TiB, and 512 MiB on any.
constexpr uint64_t kDiskBytesPerCacheByte = 4096;
constexpr uint64_t kMaximumDriveCacheBytes = 512 * kMiB;

}  // namespace

DriveCache::DriveCache(const DeviceProperties& properties)
    : capacity_(properties.is_rotational ? std::min(properties.size_bytes / kDiskBytesPerCacheByte,
                                                    kMaximumDriveCacheBytes)
                                         : 0) {}

void DriveCache::record_read(uint64_t size) {
  position_ += size;
  while (!writes_.empty() && is_evicted(writes_.front().end_position)) writes_.pop_front();
}

void DriveCache::record_write(uint64_t offset, uint64_t size) {
  record_read(size);
  if (capacity_ > 0) writes_.push_back({offset, size, position_});
}

bool DriveCache::has_write(uint64_t offset, uint64_t size, uint64_t position) const {
  if (is_evicted(position)) return false;
  for (const Write& write : writes_) {
    if (write.end_position > position) break;
    if (write.offset < offset + size && offset < write.offset + write.size) return true;
  }
  return false;
}

}  // namespace evac::store
