#pragma once

#include <map>

#include "client/block_register.h"

namespace evac {

/// The versions that a session's connections have read before their first write. A delayed write of
/// their client's other writer can replace them; see "Delayed writes" in docs/takeover.md.
class ReadLog {
 public:
  /// Bounds the memory to about 80 MiB. A read beyond it counts as changed.
  static constexpr size_t kMaximumBlockCount = size_t{1} << 20;

  explicit ReadLog(size_t maximum_block_count = kMaximumBlockCount)
      : maximum_block_count_(maximum_block_count) {}

  /// `generation` is that of the read. The connections up to `connection_number` can have seen it.
  void record_read(uint64_t block_number, const Block& block, Generation generation,
                   uint64_t connection_number);
  /// True if the writer of `generation` can have been unfenced during one of the reads.
  bool overlaps_writer(Generation generation) const {
    return lowest_generation_ && generation != Generation::none &&
           generation >= *lowest_generation_;
  }
  /// Fences the writers below `generation`, and compares the blocks with their reads. Returns the
  /// highest number of a connection that can have seen other contents, or 0.
  Task<uint64_t> compare_reads(BlockRegister& blocks, Generation generation);

 private:
  struct Read {
    /// Absent for zeros, whose version rises with the version floor.
    std::optional<Version> version;
    uint64_t connection_number = 0;
  };

  void record_change(uint64_t connection_number);
  Task<void> compare_extent(BlockRegister& blocks, Generation generation,
                            std::span<const uint64_t> block_numbers);

  size_t maximum_block_count_;
  /// By block number.
  std::map<uint64_t, Read> reads_;
  std::optional<Generation> lowest_generation_;
  uint64_t changed_connection_number_ = 0;
};

}  // namespace evac
