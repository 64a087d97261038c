#pragma once

#include <unordered_map>

#include "disk/engine/block_index.h"
#include "runtime/signal.h"

namespace evac::store {

/// The blocks that clients have read from one disk. A block is returned only while the index has
/// the entry and the join with which it was stored, so no write has to invalidate it.
///
/// It is a segmented LRU cache: blocks that are read only once displace none that was read twice.
class ReadCache {
 public:
  explicit ReadCache(const BlockIndex& index) : index_(index) {}

  /// Call it before the first insertion.
  void set_capacity(uint64_t size_bytes) { capacity_ = size_bytes / kBlockSize; }
  /// Returns null unless the cache has the intact head of the block.
  const Block* find_block(BlockKey key);
  /// `block` has just been read from the slot of `entry`.
  void insert_block(BlockKey key, IndexEntry entry, const Block& block);
  /// `block` has been written to the slot of `entry`. Does nothing unless `key` is cached.
  void update_block(BlockKey key, IndexEntry entry, const Block& block);

 private:
  struct Element : ListHook {
    BlockKey key;
    IndexEntry entry;
    ReplicaJoin join;
    Block block;
    bool is_protected = false;
  };

  void record_hit(Element& element);

  const BlockIndex& index_;
  size_t capacity_ = 0;
  /// Both have the least recently read block first.
  IntrusiveList<Element> probationary_;
  IntrusiveList<Element> protected_;
  size_t protected_count_ = 0;
  std::unordered_map<BlockKey, Element, boost::hash<BlockKey>> elements_;
};

}  // namespace evac::store
