#pragma once

#include "base/batch_allocator.h"
#include "disk/engine/block_reader.h"
#include "disk/engine/cache_flusher.h"
#include "disk/engine/superblock_writer.h"

namespace evac::store {

/// The write path. Each request runs in a task of the writer, so cancelling its caller never frees
/// a slot that the device is still writing.
///
/// The batch of a copy is written to the drive's cache. Its claims stay open until a flush has made
/// them durable, so until then its blocks are in neither the index nor the journal, supersede no
/// other write and free no slot.
class BlockWriter {
 public:
  BlockWriter(const Layout& layout, IoScheduler& scheduler, Metadata& metadata, BlockReader& reader,
              SuperblockWriter& superblock_writer);

  /// Implements BlockIo::write_blocks.
  Task<Result<void>> write_blocks(ExtentId extent, std::vector<Block> blocks, IoPriority priority,
                                  SpaceClass space_class, std::function<void()> on_written = {});
  Task<Result<void>> trim_range(BlockKey first, uint32_t block_count, Version version,
                                IoPriority priority, SpaceClass space_class);
  Task<Result<void>> change_version(BlockKey key, Version stored_version, Version new_version);
  Task<Result<void>> write_lost_block(VersionKey key, Version version, SpaceClass space_class);
  Task<Result<void>> revert_block(ExtentId extent, Block block, Version corrupt_version);
  /// True if a block of `extent` with a version up to `highest_version` is still being written.
  /// `index` restricts it to one block.
  bool has_request(ExtentId extent, Version highest_version, std::optional<uint32_t> index) const;
  /// True if the block is being written at `lowest_version` or above.
  bool has_request_from(BlockKey key, Version lowest_version) const;
  /// False until the superblock has kLayerFeature, which the first write with a layer sets.
  bool can_store_layer(Layer layer) const;
  CacheFlusher& get_flusher() { return flusher_; }
  /// Fails the incomplete requests of `extent`.
  void fail_requests(ExtentId extent);

 private:
  enum class RequestKind : uint8_t {
    write,
    /// Zeros for `trimmed_block_count` blocks, from the only element of `blocks` on.
    trim_range,
    /// The block keeps the contents that it has at `replaced_version`.
    version_change,
    /// The block has no data because it is lost, not because it is zeros.
    lost_block,
    /// Ordered among other writes as one of `replaced_version`.
    reversion,
  };

  struct Request : ListHook {
    Request(RequestKind request_kind, ExtentId extent_id, std::vector<Block> written_blocks,
            IoPriority io_priority, SpaceClass admission_class)
        : kind(request_kind),
          extent(extent_id),
          blocks(std::move(written_blocks)),
          priority(io_priority),
          space_class(admission_class) {}

    bool is_volatile() const { return priority != IoPriority::client && blocks.size() > 1; }
    size_t count_blocks() const {
      return kind == RequestKind::trim_range ? trimmed_block_count : blocks.size();
    }
    /// Returns the claim of `block` in `slot`, without a charge.
    SlotClaim make_claim(const BlockInfo& block, uint32_t slot) const;
    /// Precondition: `block_position` is below count_blocks().
    BlockInfo get_block_info(size_t block_position) const;

    RequestKind kind;
    ExtentId extent;
    std::vector<Block> blocks;
    IoPriority priority;
    SpaceClass space_class;
    uint32_t trimmed_block_count = 0;
    Version replaced_version;

    /// The blocks before this index are done once `position` is durable.
    size_t next_block = 0;
    JournalPosition position = 0;
    /// Another write has stored the version of one of the blocks, or a higher one.
    bool is_superseded = false;
    uint32_t consecutive_error_count = 0;
    /// By position, the blocks that hold a charge but no claim yet. Empty before charge_run.
    std::vector<bool> charges;
    std::vector<SlotClaim> unflushed_claims;
    /// IoScheduler::get_cache_epoch before the first of `unflushed_claims` was written.
    uint64_t cache_epoch = 0;
    /// The device has all blocks, and their data is released.
    bool is_written = false;
    /// Set early if the extent is dropped.
    std::optional<Result<void>> result;
    Signal completed;
  };

  /// Client writes to one block, each of which arrived as soon as the previous one had completed.
  struct RewriteStreak {
    uint32_t write_count = 0;
    /// The maximum while a write is incomplete.
    TimePoint expiry_time;
  };

  Task<Result<void>> submit_request(std::shared_ptr<Request> request,
                                    std::function<void()> on_written = {});
  Result<void> validate_blocks(const Request& request) const;
  /// Returns a queued request for the same single block, after giving it the newer version, or else
  /// `request`, which later ones can then merge into.
  std::shared_ptr<Request> merge_request(const std::shared_ptr<Request>& request);
  void stop_merging(const Request& request);

  /// Counts `request` in the streak of its block, and returns true if it must be delayed. A block
  /// that is rewritten without pause would leave the source and the target of its extent's copy
  /// only the time for seeks. The writes that arrive meanwhile merge, so the delay builds no
  /// backlog.
  bool record_rewrite(const Request& request);

  Task<void> run_request(std::shared_ptr<Request> request);
  Task<Result<void>> store_layer_feature();
  Task<Result<void>> write_and_commit(Request& request);
  /// Reads the stored blocks that have the versions of `request`. Returns false if one is corrupt,
  /// and fails with ErrorCode::conflict if one has other contents.
  Task<Result<bool>> compare_stored_blocks(const Request& request);
  Task<Result<void>> write_and_flush(Request& request);
  Task<Result<void>> write_all_blocks(Request& request, IoStream& stream);
  /// Advances by one journal record without a slot or by one device request. Fails with
  /// ErrorCode::retry if other writes must complete first.
  Task<Result<void>> write_next_chunk(Request& request, IoStream& stream);
  /// Completes `claims` if `is_durable` and the request has not failed, and abandons them
  /// otherwise.
  void end_claims(Request& request, std::span<const SlotClaim> claims, bool is_durable);
  /// Ends the unflushed claims after a flush. Fails with ErrorCode::retry if they can be lost.
  Task<Result<void>> flush_claims(Request& request, bool is_urgent);
  /// Appends the record of the next blocks, which need no new slot.
  Result<void> write_record(Request& request);
  /// Returns how many blocks, from the next one on, share its trim record.
  uint32_t count_trim_run(const Request& request) const;
  /// Returns true, and makes `request` await the other write, if `block` need not be stored.
  bool join_superseding_write(Request& request, const BlockInfo& block) const;
  bool skip_if_superseded(Request& request) const;
  /// Charges all new blocks of a client's run, so that a full disk stores no part of it.
  Result<void> charge_run(Request& request);
  void release_charges(Request& request);
  /// Claims adjacent slots for the next data blocks, and appends their pages to `buffers`.
  Result<std::vector<SlotClaim>> claim_chunk(Request& request, uint32_t chunk_slots,
                                             std::vector<Buffer>& buffers);

  const Layout& layout_;
  IoScheduler& scheduler_;
  Metadata& metadata_;
  BlockReader& reader_;
  SuperblockWriter& superblock_writer_;
  Semaphore feature_lock_{1};
  CacheFlusher flusher_;
  IntrusiveList<Request> requests_;
  /// A request has used all its attempts, and no device write has succeeded since. Later requests
  /// get one attempt, because they would otherwise arrive faster than they fail.
  bool is_unwritable_ = false;
  /// The single-block requests that have not reached the device.
  boost::unordered_flat_map<BlockKey, std::shared_ptr<Request>> mergeable_requests_;
  /// Only for the extents that are being copied to a hard disk.
  std::map<BlockKey, RewriteStreak> rewrite_streaks_;
  /// For the copies to and from this disk.
  BatchAllocator::SlabReservation slabs_;
  TaskScope tasks_;
};

}  // namespace evac::store
