#include "disk/engine/pending_writes.h"

namespace evac::store {

void PendingWrites::add_write(const PendingWrite& write) {
  const PendingWrite& added = writes_.emplace_back(write);
  if (added.trim_range) {
    range_writes_.emplace(added.claim.key.extent, &added);
  } else {
    block_writes_[added.claim.key] = &added;
  }
}

std::optional<PendingWrite> PendingWrites::take_durable_write(JournalPosition durable_position) {
  while (!writes_.empty() && writes_.front().position <= durable_position) {
    PendingWrite write = writes_.front();
    if (!write.is_dropped) erase_lookup(writes_.front());
    writes_.pop_front();
    if (!write.is_dropped) return write;
  }
  return std::nullopt;
}

std::vector<PendingWrite> PendingWrites::drop_extent(ExtentId extent) {
  std::vector<PendingWrite> dropped;
  for (PendingWrite& write : writes_) {
    if (write.claim.key.extent != extent || std::exchange(write.is_dropped, true)) continue;
    erase_lookup(write);
    dropped.push_back(write);
  }
  return dropped;
}

/// Precondition: `write` is the oldest one of its extent that the lookup tables hold.
void PendingWrites::erase_lookup(const PendingWrite& write) {
  if (write.trim_range) {
    const auto oldest = range_writes_.lower_bound(write.claim.key.extent);
    EVAC_CHECK(oldest->second == &write);
    range_writes_.erase(oldest);
  } else if (const auto latest = block_writes_.find(write.claim.key); latest->second == &write) {
    block_writes_.erase(latest);
  }
}

const PendingWrite* PendingWrites::find_latest(BlockKey key) const {
  const auto block_write = block_writes_.find(key);
  const PendingWrite* latest = block_write != block_writes_.end() ? block_write->second : nullptr;
  for (auto [it, end] = range_writes_.equal_range(key.extent); it != end; ++it) {
    const PendingWrite* write = it->second;
    if (write->has_block(key.index) && (latest == nullptr || write->position > latest->position)) {
      latest = write;
    }
  }
  return latest;
}

bool PendingWrites::has_effective_write(ExtentId extent) const {
  return std::ranges::any_of(writes_, [&](const PendingWrite& write) {
    return write.claim.key.extent == extent && !write.is_dropped;
  });
}

bool PendingWrites::has_write(ExtentId extent, Version highest_version,
                              std::optional<uint32_t> index) const {
  return std::ranges::any_of(writes_, [&](const PendingWrite& write) {
    return write.claim.key.extent == extent && (!index || write.has_block(*index)) &&
           write.claim.entry.version <= highest_version;
  });
}

}  // namespace evac::store
