#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "disk/engine/block_store.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace evac {

/// A pass keeps no data, so it can be long: 64 MiB take a hard disk 40 times the seek to them.
inline constexpr size_t kReadBackPassBlocks = 1024;

/// The part of a move's read-back that runs during its copy. It needs no peer, so it fills the time
/// in which the target waits for its sources. The final read-back takes every record that this has
/// not verified at its present version.
class EarlyReadBack {
 public:
  /// Queues records that the copy has stored durably, in the order of their writes.
  void add_records(std::span<const BlockInfo> records) {
    queue_.insert(queue_.end(), records.begin(), records.end());
  }
  /// Reads passes while whole ones have left the drive's cache. After a cancellation, the present
  /// read continues in `shield`.
  Task<void> read_passes(BlockStore& store, ExtentId extent, IoPriority priority,
                         TaskScope& shield);
  /// Leaves the queued records to the final read-back.
  void clear_queue() { queue_.clear(); }
  /// Also waits for the present pass. Returns false if a block since the last call was not intact.
  Task<bool> finish_passes();
  uint32_t get_read_count() const { return read_count_; }

  bool is_verified(const BlockInfo& record) const {
    return record.state == BlockState::data && record.index < verified_versions_.size() &&
           verified_versions_[record.index] == record.version;
  }
  /// For a block that is about to be stored again, possibly at the same version.
  void discard_verification(uint32_t index) {
    if (index < verified_versions_.size()) verified_versions_[index].reset();
  }

 private:
  bool has_pass(const BlockStore& store, ExtentId extent) const;

  Semaphore pass_lock_{1};
  bool has_damaged_block_ = false;
  uint32_t read_count_ = 0;
  std::deque<BlockInfo> queue_;
  /// By block index.
  std::vector<std::optional<Version>> verified_versions_;
};

}  // namespace evac
