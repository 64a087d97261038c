#pragma once

#include <map>

#include "client/block_register.h"

namespace evac {

/// What a session's connections have read before their first write. A delayed write of their
/// client's other writer can replace it; see "Delayed writes" in docs/takeover.md.
class ReadLog {
 public:
  /// Absent for a hole, whose version rises with the version floor.
  using DataVersion = std::optional<Version>;

  /// A read of a run, while it is in progress.
  struct ActiveRead : ListHook {
    uint64_t first_block_number = 0;
    /// By position, the highest versions that concurrent reads have recorded.
    std::array<Version, kMaximumRangeBlocks> concurrent_versions;
  };

  void start_read(ActiveRead& read) { active_reads_.push_back(read); }
  /// Records a change if a concurrent read has returned a higher version of one of `blocks`.
  void complete_read(ActiveRead& read, std::span<const Block> blocks, uint64_t connection_number);
  /// `generation` is that of the read. The connections up to `connection_number` can have seen it.
  void record_read(const VolumeLayout& layout, uint64_t block_number, const Block& block,
                   Generation generation, uint64_t connection_number);
  /// True if the writer of `generation` can have been unfenced during one of the reads.
  bool overlaps_writer(Generation generation) const {
    return lowest_generation_ && generation != Generation::none &&
           generation >= *lowest_generation_;
  }
  /// Fences the writers below `generation`, and compares the blocks with their reads. Returns the
  /// highest number of a connection that can have seen other contents, or 0. It can be called once.
  Task<uint64_t> compare_reads(BlockRegister& blocks, Generation generation);

 private:
  /// Block indices of one extent. It needs no memory while it is empty or has all of them.
  class IndexSet {
   public:
    bool contains(uint32_t index) const { return bits_.empty() ? count_ > 0 : bits_[index]; }
    /// Precondition: `!contains(index)`.
    void insert_index(uint32_t index, uint32_t extent_blocks);

   private:
    std::vector<bool> bits_;
    uint32_t count_ = 0;
  };

  /// The first read of each block of one extent.
  struct ExtentReads {
    IndexSet holes;
    IndexSet data_blocks;
    /// The sum of the hashes of the index and version of `data_blocks`. Versions only rise, so a
    /// read that starts later needs no record.
    uint64_t digest = 0;
  };

  /// All reads since some connection was opened.
  struct Period {
    /// A change refuses the connections up to this number.
    uint64_t connection_number = 0;
    uint64_t block_count = 0;
    /// By extent index.
    std::map<uint32_t, ExtentReads> extents;
  };

  void record_change(const Period& period);
  /// Calls `function(period, reads)` for the periods that have read the extent and have no change.
  template <typename Function>
  void visit_unchanged_reads(uint32_t extent_index, Function function);
  Task<Result<HoleMap>> fetch_table(BlockRegister& blocks, Generation generation,
                                    uint32_t extent_index) const;
  /// Both subtract the present versions from the digests, and record the other changes.
  Task<Result<void>> compare_extent(BlockRegister& blocks, Generation generation,
                                    uint32_t extent_index);
  void compare_block(BlockLocation location, DataVersion version);

  /// Oldest first. Each has all blocks of the later ones.
  std::vector<Period> periods_;
  IntrusiveList<ActiveRead> active_reads_;
  std::optional<Generation> lowest_generation_;
  uint64_t changed_connection_number_ = 0;
};

}  // namespace evac
