#pragma once

#include <map>

#include "server/shard_state.h"

namespace evac {

/// The blocks that the clients of a shard have announced to read, within a fixed memory budget. A
/// block is served only while the store's index has its version, so no write has to invalidate it.
/// Copies, scrubbing and fsck read the store directly. See docs/design/large-requests.md.
class ReadAheadCache {
 public:
  explicit ReadAheadCache(const ShardState& shard) : shard_(shard) {}

  /// Reads those data blocks of the range that are not cached, as far as the budget allows.
  Task<void> prefetch_blocks(HostedDisk& disk, ExtentId extent, VersionAddress first,
                             uint32_t block_count);
  /// Like BlockStore::read_blocks for the blocks of `range`, but in any order. A block leaves the
  /// cache when its last byte is read.
  Task<std::vector<Block>> read_blocks(HostedDisk& disk, ExtentId extent, VersionAddress first,
                                       BlockRange range, std::function<void()> on_start);

 private:
  using Key = std::tuple<DiskId, ExtentId, uint32_t>;

  struct Entry : ListHook {
    Key key;
    /// Set until `block` has been read.
    std::shared_ptr<Signal> loaded;
    Block block;
    TimePoint load_time;
  };

  /// Returns false if every entry is still loading or too recent to be evicted.
  bool make_room();

  const ShardState& shard_;
  std::map<Key, Entry> entries_;
  /// By disk and volume, the signal of the last prefetch that is in progress.
  std::map<std::pair<DiskId, VolumeId>, std::shared_ptr<Signal>> last_prefetches_;
  /// Oldest first.
  IntrusiveList<Entry> loaded_entries_;
};

}  // namespace evac
