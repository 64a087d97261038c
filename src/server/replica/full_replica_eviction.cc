#include "server/replica/full_replica_eviction.h"

#include "base/log.h"
#include "protocol/client_messages.h"

namespace evac {
namespace {

constexpr Duration kPassInterval = 2s;
/// Bounds the requests of a disk while no other one has space.
constexpr Duration kRefusalDelay = 100ms;

bool needs_eviction(DiskId disk, const Replica& replica) {
  // A drain would not replace it during a pause, or without a target in its rack.
  if (replica.has_write_error) return contains_disk(replica.entry.get_write_set(), disk);
  return !replica.is_verified && !replica.unverified_blocks.empty() && !replica.entry.is_moving();
}

/// False after another eviction, because the replica could otherwise alternate for ever with a
/// substitute that has no room for the extent.
bool can_evict_isolated_replica(DiskId disk, const Replica& replica) {
  return replica.isolation_start_time && replica.entry.evicted.empty() &&
         contains_disk(replica.entry.get_write_set(), disk);
}

Task<void> request_eviction(ShardState& shard, DiskId disk, ExtentId extent, Epoch epoch,
                            ErrorCode cause) {
  const auto response = co_await shard.controllers.call(
      ReplaceReplicaRequest{extent, epoch, shard.view.get_revision(), disk, cause});
  if (response) co_return;
  log_message(LogLevel::debug, "cannot evict a replica: disk={} extent={} cause={}", disk, extent,
              response.error().message);
  co_await sleep_for(kRefusalDelay);
}

}  // namespace

Task<void> evict_full_replicas(ShardState& shard, HostedDisk& disk) {
  while (!disk.store->has_failed()) {
    co_await sleep_for(kPassInterval);
    for (const ExtentId extent : disk.list_degraded_extents()) {
      const auto found = disk.replicas.find(extent);
      if (found == disk.replicas.end() || !needs_eviction(disk.id, *found->second)) continue;
      const ErrorCode cause =
          found->second->has_write_error ? ErrorCode::io_error : ErrorCode::no_space;
      co_await request_eviction(shard, disk.id, extent, found->second->entry.epoch, cause);
    }
    const std::set<ExtentId> isolated_extents = std::exchange(disk.isolated_extents, {});
    for (const ExtentId extent : isolated_extents) {
      const auto found = disk.replicas.find(extent);
      if (found == disk.replicas.end() || !can_evict_isolated_replica(disk.id, *found->second))
        continue;
      // ErrorCode::unavailable would move the copy out of its rack.
      co_await request_eviction(shard, disk.id, extent, found->second->entry.epoch,
                                ErrorCode::io_error);
    }
  }
}

}  // namespace evac
