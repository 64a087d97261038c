#pragma once

#include "base/batch_allocator.h"
#include "server/copy/copy_link.h"

namespace evac {

/// A batch that the source holds in memory for this target. Destruction frees it there.
class RemoteBatch {
 public:
  struct PullOptions {
    size_t maximum_block_count = 0;
    /// No further block is requested after this time, unless it is the first.
    TimePoint deadline;
    IoPriority priority = IoPriority::evacuation;
    DelayLimit delay_limit;
  };

  explicit RemoteBatch(CopyLink& link) : link_(link), id_(link.open_batch()) {}
  RemoteBatch(const RemoteBatch&) = delete;
  ~RemoteBatch() { link_.close_batch(id_, !is_staged_ || get_remaining_count() > 0); }

  /// Makes the source read a prefix of `request.indices`, and returns the length of that prefix.
  Task<Result<size_t>> stage_blocks(FetchBlocksRequest request);
  /// Returns the number of readable blocks that have not been pulled.
  size_t get_remaining_count() const { return blocks_.size() - pulled_count_; }
  /// Returns the position of the first of them in the request.
  size_t get_next_position() const { return request_positions_[pulled_count_]; }
  /// Returns that of the source's response.
  Revision get_layers_revision() const { return layers_revision_; }
  /// Returns the next blocks, at least one, with their checksums verified.
  Task<Result<std::vector<Block>>> pull_blocks(PullOptions options);

 private:
  /// Gives the staged ones of the blocks from `end` on parts of one new buffer, which it returns,
  /// and advances `end` to at most `limit`.
  Buffer allocate_segment(BatchAllocator& allocator, size_t& end, size_t limit);
  Task<void> pull_chunk(uint32_t offset, Buffer destination, CopyWindow::Grant grant,
                        DelayLimit delay_limit);

  CopyLink& link_;
  uint64_t id_;
  bool is_staged_ = false;
  std::vector<Block> blocks_;
  /// Whether the data of each of `blocks_` has to be pulled.
  std::vector<bool> needs_data_;
  /// The first position in the request that each of `blocks_` can answer.
  std::vector<size_t> request_positions_;
  Revision layers_revision_ = Revision::none;
  size_t pulled_count_ = 0;
  uint32_t requested_bytes_ = 0;
  Result<void> status_;
};

}  // namespace evac
