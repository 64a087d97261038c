#pragma once

#include <map>

#include "disk/engine/block_store.h"
#include "protocol/copy_messages.h"
#include "runtime/task_scope.h"
#include "server/copy/buffer_budget.h"

namespace evac {

/// Blocks that a source has read for a copy, with the buffers that they occupy.
struct SourceBatch {
  /// Omits unreadable blocks.
  std::vector<Block> blocks;
  /// The length of the prefix of the requested indices that `blocks` answers.
  size_t index_count = 0;
  std::shared_ptr<BufferBudget::Lease> lease;
};

/// Reads the first `count` blocks of `request`, and returns those that its response includes.
Task<std::vector<Block>> read_requested_blocks(const FetchBlocksRequest& request, size_t count,
                                               BlockStore& store);

/// Reads a prefix of `request.indices` once `budget` has buffers for it, unless `is_abandoned`
/// then returns true.
Task<SourceBatch> read_source_batch(const FetchBlocksRequest& request, BufferBudget& budget,
                                    BlockStore& store, std::function<bool()> is_abandoned = {});

/// Lets the two new members of an extent share the reads of its last usable copy, which halves the
/// time until writes resume. A target that is slightly ahead waits briefly for the other one.
class SharedScan {
 public:
  /// Like read_source_batch. `reader` identifies the target.
  Task<SourceBatch> read_batch(uint64_t reader, const FetchBlocksRequest& request,
                               BufferBudget& budget, BlockStore& store);
  /// True if no target has used the scan recently.
  bool is_idle() const;

 private:
  struct Reader {
    bool is_active() const { return request_count > 0 || get_now() < expiry_time; }

    size_t remaining_count = 0;
    size_t request_count = 0;
    TimePoint expiry_time;
  };

  /// Returns the longest prefix of `request.indices` that `last_batch_` has in its stored version.
  SourceBatch find_prefix(const FetchBlocksRequest& request, const BlockStore& store) const;
  Task<void> expire_last_batch();

  std::map<uint64_t, Reader> readers_;
  SourceBatch last_batch_;
  bool is_reading_ = false;
  Signal advanced_;
  TaskScope expiry_;
};

}  // namespace evac
