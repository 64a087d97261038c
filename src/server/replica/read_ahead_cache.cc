#include "server/replica/read_ahead_cache.h"

#include "protocol/range_messages.h"
#include "server/record_identity.h"

namespace evac {
namespace {

/// A more recent block is probably about to be read, so evicting it for another gains nothing.
constexpr Duration kMinimumRetention = 500ms;

}  // namespace

bool ReadAheadCache::make_room() {
  while (entries_.size() >=
         PrefetchBlocksRequest::kBlocksPerDisk * shard_.disks.get_hosted_disks().size()) {
    if (loaded_entries_.empty() ||
        get_now() < loaded_entries_.front().load_time + kMinimumRetention) {
      return false;
    }
    entries_.erase(Key(loaded_entries_.front().key));
  }
  return true;
}

Task<void> ReadAheadCache::prefetch_blocks(HostedDisk& disk, ExtentId extent, VersionAddress first,
                                           uint32_t block_count) {
  const auto loaded = std::make_shared<Signal>();
  std::vector<VersionAddress> addresses;
  for (uint32_t index = first.index; index < first.index + block_count; ++index) {
    const Key key{disk.id, extent, index};
    const BlockInfo stored = disk.store->get_version_info(extent, index, first.limit);
    if (const auto found = entries_.find(key); found != entries_.end()) {
      if (found->second.loaded || is_same_record(found->second.block, stored)) continue;
      entries_.erase(found);
    }
    if (stored.state != BlockState::data) continue;
    if (!make_room()) break;
    Entry& entry = entries_[key];
    entry.key = key;
    entry.loaded = loaded;
    addresses.push_back({index, first.limit});
  }
  if (addresses.empty()) co_return;
  const std::pair queue(disk.id, extent.volume);
  const ScopeExit end_loading([&] {
    const auto last = last_prefetches_.find(queue);
    if (last != last_prefetches_.end() && last->second == loaded) last_prefetches_.erase(last);
    for (const VersionAddress& address : addresses) {
      const auto found = entries_.find({disk.id, extent, address.index});
      if (found->second.loaded) entries_.erase(found);
    }
    loaded->notify_all();
  });
  // They arrive in the order in which they are needed, so a later one must not share the disk.
  if (const std::shared_ptr<Signal> previous = std::exchange(last_prefetches_[queue], loaded)) {
    co_await previous->wait();
  }
  for (std::optional<Block>& block :
       co_await disk.store->read_versions(extent, addresses, IoPriority::client)) {
    if (!block) continue;
    // A view would keep the whole device request in memory, which the budget does not count.
    block->data = Buffer::copy_from(block->data.get_span());
    Entry& entry = entries_.at({disk.id, extent, block->index});
    entry.block = *std::move(block);
    entry.loaded = nullptr;
    entry.load_time = get_now();
    loaded_entries_.push_back(entry);
  }
}

Task<std::vector<Block>> ReadAheadCache::read_blocks(HostedDisk& disk, ExtentId extent,
                                                     VersionAddress first, BlockRange range,
                                                     std::function<void()> on_start) {
  BlockStore& store = *disk.store;
  std::vector<Block> blocks;
  std::vector<VersionAddress> missing;
  for (uint32_t position = 0; position < range.count_blocks(); ++position) {
    const uint32_t index = first.index + position;
    auto found = entries_.find({disk.id, extent, index});
    if (found != entries_.end() && found->second.loaded) {
      const std::shared_ptr<Signal> loaded = found->second.loaded;
      co_await loaded->wait();
      found = entries_.find({disk.id, extent, index});
    }
    if (found == entries_.end() || found->second.loaded) {
      missing.push_back({index, first.limit});
      continue;
    }
    const BlockInfo stored = store.get_version_info(extent, index, first.limit);
    const bool is_current = is_same_record(found->second.block, stored);
    if (is_current) {
      blocks.push_back(found->second.block);
    } else {
      missing.push_back({index, first.limit});
    }
    const BlockRange part = range.get_part(position);
    if (!is_current || part.offset + part.length == kBlockSize) entries_.erase(found);
  }

  if (missing.size() == 1) {
    Result<Block> block = co_await store.read_version(extent, missing[0].index, first.limit,
                                                      IoPriority::client, std::move(on_start));
    if (block) blocks.push_back(*std::move(block));
  } else if (!missing.empty()) {
    for (std::optional<Block>& block : co_await store.read_versions(
             extent, std::move(missing), IoPriority::client, std::move(on_start))) {
      if (block) blocks.push_back(*std::move(block));
    }
  }
  co_return blocks;
}

}  // namespace evac
