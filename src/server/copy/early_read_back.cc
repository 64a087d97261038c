#include "server/copy/early_read_back.h"

#include <utility>

#include "runtime/shielded_task.h"

namespace evac {
namespace {

bool is_replaced(const BlockStore& store, ExtentId extent, const BlockInfo& record) {
  return store.get_version_info(extent, record.index, record.layer).version != record.version;
}

}  // namespace

bool EarlyReadBack::has_pass(const BlockStore& store, ExtentId extent) const {
  if (queue_.size() < kReadBackPassBlocks) return false;
  const BlockInfo& last = queue_[kReadBackPassBlocks - 1];
  return is_replaced(store, extent, last) || store.is_on_medium(extent, {last.index, last.layer});
}

Task<void> EarlyReadBack::read_passes(BlockStore& store, ExtentId extent, IoPriority priority,
                                      TaskScope& shield) {
  const Semaphore::Permit permit = co_await pass_lock_.acquire();
  while (has_pass(store, extent)) {
    std::vector<Version> versions;
    std::vector<VersionAddress> addresses;
    for (size_t count = 0; count < kReadBackPassBlocks; ++count, queue_.pop_front()) {
      const BlockInfo& record = queue_.front();
      const VersionAddress address{record.index, record.layer};
      if (is_replaced(store, extent, record) || !store.is_on_medium(extent, address)) continue;
      versions.push_back(record.version);
      addresses.push_back(address);
    }
    const std::vector<bool> are_intact =
        co_await run_shielded(shield, store.read_back_blocks(extent, addresses, priority));
    read_count_ += addresses.size();
    for (size_t position = 0; position < addresses.size(); ++position) {
      const uint32_t index = addresses[position].index;
      if (index >= verified_versions_.size()) verified_versions_.resize(index + 1);
      if (are_intact[position]) verified_versions_[index] = versions[position];
      has_damaged_block_ |= !are_intact[position];
    }
  }
}

Task<bool> EarlyReadBack::finish_passes() {
  clear_queue();
  const Semaphore::Permit permit = co_await pass_lock_.acquire();
  co_return !std::exchange(has_damaged_block_, false);
}

}  // namespace evac
