#pragma once

#include "map/synchronization_quorum.h"
#include "server/shard_state.h"

namespace evac {

/// What the steps of one synchronization share. They are cancelled when the replica's epoch
/// changes, so `observed` stays its entry.
struct SynchronizationContext {
  const VolumeLayers& get_layers() const { return shard.view.get_layers(replica.extent.volume); }
  /// If the snapshot of the limit has been deleted, it returns what the next one reads.
  BlockInfo get_local_block(VersionAddress address) const {
    return disk.store->get_version_info(replica.extent, address.index,
                                        get_layers().round_up_limit(address.limit));
  }
  uint32_t get_extent_blocks() const { return shard.view.get_extent_blocks(replica.extent.volume); }
  bool is_new_member() const { return !contains_disk(observed.entry.current, disk.id); }
  DiskPresence get_presence(DiskId member) const {
    return shard.directory.get_presence(member, observed.revision);
  }
  SynchronizationQuorum::PresenceLookup make_presence_lookup() const {
    return shard.directory.make_presence_lookup(observed.revision);
  }
  bool is_unreachable(DiskId member) const {
    const RpcClient* connection = shard.directory.find_connection(member);
    return connection != nullptr && connection->is_down();
  }
  /// Sets whether the block at `index` must be read back before the cutover, if there is one.
  void set_unread(uint32_t index, bool is_unread) const {
    if (observed.entry.is_moving()) replica.unread_blocks[index] = is_unread;
    job.early_read_back.discard_verification(index);
  }

  ShardState& shard;
  HostedDisk& disk;
  Replica& replica;
  SynchronizationJob& job;
  const ObservedEntry observed{replica.entry,
                               std::max(shard.view.get_revision(), replica.offer_revision)};
};

}  // namespace evac
