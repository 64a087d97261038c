#include "server/replica/full_replica_eviction.h"

#include "base/log.h"
#include "protocol/client_messages.h"

namespace evac {
namespace {

constexpr Duration kEvictionPassInterval = 2s;
/// Bounds the requests of a disk while no other one has space.
constexpr Duration kRefusalDelay = 100ms;

bool needs_eviction(DiskId disk, const Replica& replica) {
  // A drain would not replace it during a pause, or without a target in its rack.
  if (replica.has_write_error) return contains_disk(replica.entry.get_write_set(), disk);
  return replica.get_trust().is_partly_verified() && !replica.entry.is_moving();
}

}  // namespace

Task<void> evict_full_replicas(ShardState& shard, HostedDisk& disk) {
  while (!disk.store->has_failed()) {
    co_await sleep_for(kEvictionPassInterval);
    for (const ExtentId extent : disk.list_degraded_extents()) {
      const auto found = disk.replicas.find(extent);
      if (found == disk.replicas.end() || !needs_eviction(disk.id, *found->second)) continue;
      const ErrorCode cause =
          found->second->has_write_error ? ErrorCode::io_error : ErrorCode::no_space;
      const auto response = co_await shard.controllers.call(ReplaceReplicaRequest{
          extent, found->second->entry.epoch, shard.view.get_revision(), disk.id, cause});
      if (response) continue;
      log_message(LogLevel::debug, "cannot evict a replica: disk={} extent={} cause={}", disk.id,
                  extent, response.error().message);
      co_await sleep_for(kRefusalDelay);
    }
  }
}

}  // namespace evac
