#pragma once

#include "disk/engine/metadata.h"

namespace evac::store {

/// The write path. Each request runs in a task of the writer, so cancelling its caller never frees
/// a slot that the device is still writing.
class BlockWriter {
 public:
  BlockWriter(const Layout& layout, IoScheduler& scheduler, Metadata& metadata)
      : layout_(layout), scheduler_(scheduler), metadata_(metadata) {}

  /// Implements BlockStore::write_blocks.
  Task<Result<void>> write_blocks(ExtentId extent, std::vector<Block> blocks, IoPriority priority,
                                  SpaceClass space_class, std::function<void()> on_written = {});
  Task<Result<void>> write_lost_block(BlockKey key, Version version, SpaceClass space_class);
  /// Fails the incomplete requests of `extent`.
  void fail_requests(ExtentId extent);

 private:
  struct Request : ListHook {
    ExtentId extent;
    std::vector<Block> blocks;
    IoPriority priority = IoPriority::client;
    SpaceClass space_class = SpaceClass::client;
    /// The blocks have no data because it is lost, not because they are zeros.
    bool is_lost = false;

    /// The blocks before this index are done once `position` is durable.
    size_t next_block = 0;
    JournalPosition position = 0;
    uint32_t consecutive_error_count = 0;
    /// The device has all blocks, and their data is released.
    bool is_written = false;
    /// Set early if the extent is dropped.
    std::optional<Result<void>> result;
    Signal completed;
  };

  Task<Result<void>> submit_request(std::shared_ptr<Request> request,
                                    std::function<void()> on_written = {});
  Result<void> validate_blocks(std::span<const Block> blocks) const;
  /// Returns a queued request for the same single block, after giving it the newer version, or else
  /// `request`, which later ones can then merge into.
  std::shared_ptr<Request> merge_request(const std::shared_ptr<Request>& request);
  void stop_merging(const Request& request);

  Task<void> run_request(std::shared_ptr<Request> request);
  Task<Result<void>> write_all_blocks(Request& request, IoStream& stream);
  /// Advances by a zero block or by one device request. Fails with ErrorCode::retry if other writes
  /// must complete first.
  Task<Result<void>> write_next_piece(Request& request, IoStream& stream);
  Result<void> write_zero_block(Request& request);
  bool skip_if_superseded(Request& request) const;
  /// Claims adjacent slots for the next data blocks, and appends their pages to `buffers`.
  Result<std::vector<SlotClaim>> claim_piece(Request& request, std::vector<Buffer>& buffers);

  const Layout& layout_;
  IoScheduler& scheduler_;
  Metadata& metadata_;
  IntrusiveList<Request> requests_;
  /// The single-block requests that have not reached the device.
  boost::unordered_flat_map<BlockKey, std::shared_ptr<Request>> mergeable_requests_;
  TaskScope tasks_;
};

}  // namespace evac::store
