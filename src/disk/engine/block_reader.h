#pragma once

#include "disk/engine/metadata.h"
#include "disk/engine/pending_read.h"
#include "disk/engine/read_cache.h"

namespace evac::store {

/// The read path. It pins no slot: a slot that is reused during a read fails verification, and the
/// read starts again from the new index entry.
class BlockReader {
 public:
  /// `report_wrong_data` gets true when the whole device returns wrong bytes, and false for each
  /// valid block.
  BlockReader(
      const Layout& layout, IoScheduler& scheduler, Metadata& metadata,
      std::function<void(bool)> report_wrong_data = [](bool) {})
      : layout_(layout),
        scheduler_(scheduler),
        metadata_(metadata),
        report_wrong_data_(std::move(report_wrong_data)) {}

  ReadCache& get_cache() { return cache_; }
  /// Implements BlockIo::read_block.
  Task<Result<Block>> read_block(VersionKey key, IoPriority priority,
                                 std::function<void()> on_start = {});
  /// Implements LayerStore::read_versions. With IoKind::read_back, the result can lack the data.
  Task<std::vector<std::optional<Block>>> read_versions(ExtentId extent,
                                                        std::vector<VersionAddress> addresses,
                                                        IoPriority priority,
                                                        std::function<void()> on_start,
                                                        IoKind kind = IoKind::read);
  /// True if the drive's cache can hold the block's slot from a write before `cache_position`.
  bool is_cached(VersionKey key, uint64_t cache_position) const;
  /// Implements BlockIo::evict_drive_cache.
  Task<void> evict_drive_cache(uint64_t cache_position, IoPriority priority);
  /// Implements BlockIo::get_read_error_duration.
  std::optional<Duration> get_read_error_duration(VersionKey key) const;
  /// The failed requests that only located or repeated a bad sector, which counts as one error.
  uint64_t get_repeated_error_count() const { return repeated_error_count_; }

 private:
  struct ReadErrors {
    IndexEntry entry;
    TimePoint first_time;
    TimePoint last_time;
    bool is_slow = false;
  };
  struct Target {
    VersionKey key;
    IndexEntry entry;
    std::optional<Block>* result = nullptr;
  };
  struct Chunk {
    uint32_t first_slot = 0;
    uint32_t slot_count = 0;
    /// Can be 0 for a chunk that only crosses a hole.
    size_t target_count = 0;
  };

  StoredVersion get_version(VersionKey key) const { return metadata_.get_index().get_version(key); }
  IndexEntry get_entry(VersionKey key) const { return get_version(key).entry; }
  /// Returns the same key for all limits that select one record.
  VersionKey get_record_key(VersionKey key) const { return {key.block, get_version(key).layer}; }
  Task<void> acquire_stream(IoStream& stream, IoPriority priority) const;
  /// False for a block without a slot, and for a while after a bad sector has been found in it.
  bool needs_device_read(VersionKey key) const;
  bool is_suspect(uint32_t slot) const {
    return slot < suspect_slots_.size() && suspect_slots_[slot];
  }
  void mark_suspect(uint32_t first_slot, uint32_t slot_count);
  PendingRead* find_pending_read(uint32_t first_slot, uint32_t slot_count);
  /// Reads the slot of `entry` with retries on an acquired `stream`, and marks it if it is corrupt.
  Task<std::optional<Block>> read_slot(IoStream& stream, VersionKey key, IndexEntry entry);
  void mark_corrupt(VersionKey key, bool has_stored_damage, bool is_slow);
  void erase_expired_read_errors();
  /// Returns the block if `slot` holds `entry`.
  std::optional<Block> parse_slot(VersionKey key, IndexEntry entry, const Buffer& slot) const;
  /// Like parse_slot, and counts a checksum error if it should.
  std::optional<Block> verify_slot(VersionKey key, IndexEntry entry, const Buffer& slot);
  /// Plans the next request for `targets`, which are sorted by slot. The first is not suspect.
  Chunk plan_chunk(std::span<const Target> targets, uint32_t chunk_slots) const;
  /// Makes one attempt at each target, of which there is at least one.
  Task<void> read_targets(std::span<const Target> targets, IoPriority priority, IoKind kind,
                          std::function<void()> on_start);

  const Layout& layout_;
  IoScheduler& scheduler_;
  Metadata& metadata_;
  std::function<void(bool)> report_wrong_data_;
  ReadCache cache_{metadata_.get_index()};
  /// The blocks that read errors have marked as corrupt. An element expires with its mark or entry.
  std::map<VersionKey, ReadErrors> read_errors_;
  /// The size of `read_errors_` after its last scan for expired elements. The next scan waits until
  /// the size has doubled, so that an insertion takes amortized logarithmic time.
  size_t retained_read_error_count_ = 0;
  /// The slots of failed requests, until they have been read by themselves. Large requests avoid
  /// them, free ones included. Empty until the first failure.
  std::vector<bool> suspect_slots_;
  IntrusiveList<PendingRead> pending_reads_;
  uint64_t repeated_error_count_ = 0;
  /// Where the reads that evict the drive's cache continue.
  uint32_t eviction_slot_ = 0;
  /// A large request has failed fast, and its error stands for the next bad sector that is found.
  bool has_unassigned_error_ = false;
  /// Until then, only clients read.
  TimePoint pause_end_time_;
};

}  // namespace evac::store
