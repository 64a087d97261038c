#pragma once

#include <array>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "disk/device/monitored_device.h"
#include "disk/engine/commit_position.h"
#include "disk/engine/record_store.h"
#include "disk/engine/superblock_writer.h"
#include "protocol/block.h"
#include "protocol/store_statistics.h"

namespace evac {

/// The key of a record that marks a disk whose index was rebuilt from its slot headers. Its blocks
/// can be outdated, so they prove nothing until a peer has confirmed them.
inline constexpr std::string_view kSalvagedKey = "scrub-salvaged";
/// Likewise for a disk that came from another server, and so can be an outdated copy.
inline constexpr std::string_view kRelocatedKey = "relocated";

/// What the trim records of a disk are about to exhaust.
enum class TrimPressure : uint8_t { none, memory, index_space };

/// The versioned, checksummed block store of one disk; see docs/disk-format.md.
///
/// Every method reports only durable state, and an extent that was never written reads as zeros at
/// version 0. Any task may be cancelled; a cancelled write may still complete. Destroying the store
/// is equivalent to a crash. Tasks must not outlive the store.
class BlockStore {
 public:
  /// Space held for a copy. Writes to its extent consume it; destruction releases the rest.
  struct Reservation {
    virtual ~Reservation() = default;
  };

  virtual ~BlockStore() = default;

  virtual Uuid get_uuid() const = 0;
  virtual MonitoredDevice& get_device() = 0;
  virtual StoreUsage get_usage() const = 0;
  virtual StoreStatistics get_statistics() const = 0;
  /// Sets Settings::latency_ratio, within which copies may delay the clients of this disk.
  virtual void set_latency_ratio(double latency_ratio) = 0;
  /// True once the device is dead or the store can no longer commit. Every request then fails.
  virtual bool has_failed() const = 0;

  virtual const store::Superblock& get_superblock() const = 0;
  virtual Task<Result<void>> write_key_slots(std::vector<store::KeySlot> key_slots) = 0;
  /// Reads every copy of the superblock, and rewrites the damaged ones.
  virtual Task<store::SuperblockRepair> scrub_superblock() = 0;

  virtual std::vector<ExtentId> list_extents() const = 0;
  virtual std::vector<ExtentId> list_corrupt_extents() const = 0;
  /// Constant time.
  virtual ExtentSummary get_summary(ExtentId extent) const = 0;
  virtual BlockInfo get_block_info(ExtentId extent, uint32_t index) const = 0;
  /// True if the disk stores bytes for the block, which tells a corrupt block from a lost one.
  virtual bool has_slot(ExtentId extent, uint32_t index) const = 0;
  /// Returns the blocks in [first_index, first_index + count) that have a record, in the order
  /// of their position on the disk.
  virtual std::vector<BlockInfo> get_table(ExtentId extent, uint32_t first_index,
                                           uint32_t count) const = 0;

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
  /// On a hard disk, the large batches of copies share a flush that can be a second away. The store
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
  virtual Result<std::unique_ptr<Reservation>> reserve_space(ExtentId extent, uint32_t block_count,
                                                             SpaceClass space_class) = 0;
  /// Holds space for `extent` to reach `block_count` data blocks, which only SpaceClass::lost_copy
  /// can take from it. It lasts until the next call, drop_extent or the destruction of the store.
  virtual void set_quota(ExtentId extent, uint32_t block_count) = 0;

  /// Atomically erases the trim records up to `floor`, after which every block without a record
  /// reads as zeros at `floor`. Data blocks keep their versions. Never lowers the floor.
  virtual Task<Result<void>> raise_floor(ExtentId extent, Version floor) = 0;
  /// True if a write of a version up to `highest_version` can still take effect, even if it has
  /// failed or was cancelled. `index` restricts it to one block.
  virtual bool has_incomplete_write(ExtentId extent, Version highest_version,
                                    std::optional<uint32_t> index) const = 0;
  virtual std::vector<TrimmedExtent> list_trimmed_extents() const = 0;
  virtual TrimPressure get_trim_pressure() const = 0;

  /// True if the disk stores records of `extent` from a membership before `join`.
  virtual bool has_former_join(ExtentId extent, ReplicaJoin join) const = 0;
  /// Drops what the disk stores of `extent` from a membership before `join`, but keeps its quota.
  /// Later writes belong to `join`. Does nothing if the extent has that join epoch or a higher one.
  /// Call it after each opening and drop_extent, before the extent is read or written.
  virtual void join_extent(ExtentId extent, ReplicaJoin join) = 0;
  /// Removes the extent at once and fails its incomplete writes. It may be written again
  /// immediately, and starts empty. The deletion becomes durable in the background, before the
  /// space is reused and before any later write to the extent completes.
  virtual void drop_extent(ExtentId extent) = 0;

  virtual RecordStore& get_records() = 0;
  virtual const RecordStore& get_records() const = 0;
  bool is_salvaged() const { return get_records().list_records().contains(kSalvagedKey); }
  bool is_relocated() const { return get_records().list_records().contains(kRelocatedKey); }
  bool has_unconfirmed_blocks() const { return is_salvaged() || is_relocated(); }
  void confirm_blocks() {
    for (const std::string_view key : {kSalvagedKey, kRelocatedKey})
      get_records().erase_record(key);
  }
  /// Verifies both copies of the journal and repairs them. Returns the number of damaged pages.
  virtual Task<Result<uint32_t>> scrub_journal() = 0;
  /// Succeeds once every page with a committed record has been read from the disk. If a page has no
  /// intact copy, rewrites the journal and returns ErrorCode::io_error.
  virtual Task<Result<void>> read_back_journal(IoPriority priority) = 0;
  /// Returns the end of the journal that the opening found.
  virtual store::CommitPosition get_opening_position() const = 0;
  /// Calls `observer` at once, and after each commit before any method reports its changes.
  virtual void set_commit_observer(store::CommitObserver observer) = 0;

  /// The highest map revision that this disk has seen. It is stored with the next metadata commit,
  /// so it is durable no later than a following drop_extent.
  virtual Revision get_map_revision() const = 0;
  virtual void raise_map_revision(Revision revision) = 0;
};

struct StoreOptions {
  Uuid cluster_id;
  /// Blocks per extent: a power of two.
  uint32_t extent_blocks = 0;
  /// The unwrapped key of an encrypted disk.
  std::string disk_key;
};

/// Makes an empty store of a device that store::read_superblock has found blank.
Task<Result<void>> format_disk(Device& device, store::Superblock superblock);

/// Opens the store on a device that format_disk has formatted. Any other device (blank,
/// of another cluster or a newer format, with foreign data) is refused and left unchanged.
/// A disk of an older format is migrated. After ErrorCode::unavailable, another attempt can
/// succeed.
Task<Result<std::unique_ptr<BlockStore>>> open_block_store(std::unique_ptr<Device> device,
                                                           StoreOptions options);

}  // namespace evac
