#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "protocol/block.h"
#include "runtime/task.h"

namespace evac {

/// The start of a read-back, which verifies what was written before it.
struct ReadBackMark {
  /// See DriveCache::get_position.
  uint64_t cache_position = 0;
  uint64_t journal_end_sequence = 0;
};

/// The reads and writes of one disk. Any task may be cancelled; a cancelled write may still
/// complete.
class BlockIo {
 public:
  virtual ~BlockIo() = default;

  /// Returns a version that was the latest durable one at some time during the call, with its
  /// identity and checksum verified. Transient errors are retried. For a block that stays
  /// unreadable the result is ErrorCode::corrupt. Unless the device fails other reads too, it also
  /// becomes BlockState::corrupt, until it is replaced or a later read succeeds.
  /// `on_start` runs when the read leaves the queue, or needs no I/O. It must not destroy the task.
  virtual Task<Result<Block>> read_block(ExtentId extent, uint32_t index, IoPriority priority,
                                         std::function<void()> on_start = {}) = 0;
  /// Like read_block for each index, with few large device requests. Omits unreadable blocks.
  virtual Task<std::vector<Block>> read_blocks(ExtentId extent, std::vector<uint32_t> indices,
                                               IoPriority priority,
                                               std::function<void()> on_start = {}) = 0;
  /// Stores the logged blocks in their slots, where a read-back can verify them.
  virtual Task<Result<ReadBackMark>> start_read_back() = 0;
  /// True if the drive's cache can hold one of the blocks from a write before `mark`.
  virtual bool has_cached_block(ExtentId extent, std::span<const VersionAddress> addresses,
                                ReadBackMark mark) const = 0;
  /// True if the version at `address` is in its slot, and the drive's cache cannot hold its write.
  virtual bool is_on_medium(ExtentId extent, VersionAddress address) const = 0;
  /// Reads other slots until the drive's cache holds no write from before `mark`.
  virtual Task<void> evict_drive_cache(ReadBackMark mark, IoPriority priority) = 0;
  /// Like read_blocks, but reads only slots, keeps no data, and returns which are intact.
  virtual Task<std::vector<bool>> read_back_blocks(ExtentId extent,
                                                   std::vector<VersionAddress> addresses,
                                                   IoPriority priority) = 0;
  /// For a block that is BlockState::corrupt although the disk has never returned the same wrong
  /// bytes twice, returns the time from its first failed read to its latest one.
  virtual std::optional<Duration> get_read_error_duration(ExtentId extent,
                                                          uint32_t index) const = 0;

  /// Write-if-newer: succeeds once the durable version of the block is at least `block.version`.
  /// An equal version replaces a corrupt block. Atomic across crashes. The caller has verified the
  /// checksum. A block that needs new space above the limit of `space_class` is
  /// ErrorCode::no_space; overwriting a data block never is. At IoPriority::client, a stored block
  /// of the same version is read back, and other contents are ErrorCode::conflict.
  virtual Task<Result<void>> write_block(ExtentId extent, Block block, IoPriority priority,
                                         SpaceClass space_class) = 0;
  /// Like write_block for each block, with few large device requests. Not atomic as a whole.
  /// On a hard disk, the large batches of copies share a flush that can be 3 s away. The store
  /// then releases their data early and calls `on_written`, unless the task was cancelled. If the
  /// drive can have lost such a batch before the flush, the result is ErrorCode::retry.
  virtual Task<Result<void>> write_blocks(ExtentId extent, std::vector<Block> blocks,
                                          IoPriority priority, SpaceClass space_class,
                                          std::function<void()> on_written = {}) = 0;
  /// Like write_block with zeros for each block of the range, with one index record for each run
  /// of blocks below `version`. Not atomic as a whole. It does not compare equal versions.
  virtual Task<Result<void>> trim_range(ExtentId extent, uint32_t first_index, uint32_t block_count,
                                        Version version, IoPriority priority,
                                        SpaceClass space_class) = 0;
  /// Like write_block of the contents that the block has at `stored_version`, under `new_version`.
  /// It writes only a journal record, and may use the index space of repairs. If the block is below
  /// `new_version` and not intact at `stored_version`, the result is ErrorCode::conflict.
  virtual Task<Result<void>> change_version(ExtentId extent, uint32_t index, Version stored_version,
                                            Version new_version) = 0;
  /// Like write_block for a version whose data no replica can supply. The block is
  /// BlockState::corrupt, also after a restart, until it is replaced.
  virtual Task<Result<void>> write_lost_block(ExtentId extent, uint32_t index, Version version,
                                              SpaceClass space_class) = 0;
  /// Atomically replaces a block that is corrupt at `corrupt_version` with `block`, whose version
  /// is lower. Does nothing if the block is repaired or overwritten first. A block below
  /// `corrupt_version` is replaced even if it is intact. Version 0 needs format 3.
  virtual Task<Result<void>> revert_block(ExtentId extent, Block block,
                                          Version corrupt_version) = 0;
  /// Atomically erases the trim records up to `floor`, after which every block without a record
  /// reads as zeros at `floor`. Data blocks keep their versions. Never lowers the floor.
  virtual Task<Result<void>> raise_floor(ExtentId extent, Version floor) = 0;
  /// True if a write of a version up to `highest_version` can still take effect, even if it has
  /// failed or was cancelled. `index` restricts it to one block.
  virtual bool has_incomplete_write(ExtentId extent, Version highest_version,
                                    std::optional<uint32_t> index) const = 0;
};

}  // namespace evac
