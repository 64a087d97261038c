#pragma once

#include <algorithm>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/ids.h"

namespace evac {

/// One version of one block of an extent.
struct Block {
  static constexpr size_t kPositionalFieldCount = 4;

  /// Index within the extent.
  uint32_t index = 0;
  Version version;
  /// CRC32C of `data`, computed once by the writing client.
  uint32_t checksum = 0;
  /// kBlockSize bytes, or empty if the block reads as zeros (never written, trimmed or zeroed).
  Buffer data;
  /// compute_hash of `data`. It is 0 in a block that was written before format 3.
  uint64_t hash = 0;
  Layer layer = Layer::base;
};

/// A range of bytes that starts within a block, and can extend into the following ones.
struct BlockRange {
  static BlockRange cover_blocks(uint32_t block_count) {
    return {0, static_cast<uint32_t>(block_count * kBlockSize)};
  }

  bool operator==(const BlockRange&) const = default;

  bool is_whole() const { return offset == 0 && length % kBlockSize == 0; }
  uint32_t count_blocks() const {
    return static_cast<uint32_t>(divide_rounding_up(uint64_t{offset} + length, kBlockSize));
  }
  /// Returns how many bytes of the range precede its block at `position`.
  uint32_t count_bytes_before(uint32_t position) const {
    return position == 0 ? 0 : std::min<uint32_t>(position * kBlockSize - offset, length);
  }
  /// Returns the part of the range that lies in its block at `position`.
  BlockRange get_part(uint32_t position) const {
    return {position == 0 ? offset : 0,
            count_bytes_before(position + 1) - count_bytes_before(position)};
  }

  uint32_t offset = 0;
  uint32_t length = kBlockSize;
};

/// Sets the checksum and the hash of a block that has data.
inline void set_checksums(Block& block) {
  block.checksum = compute_crc32c(block.data.get_span());
  block.hash = compute_hash(block.data.get_span());
}

/// True if the data of `block` is empty, or has `expected_size` and matches its checksum and hash.
inline bool is_intact(const Block& block, size_t expected_size = kBlockSize) {
  return block.data.empty() ||
         (block.data.size() == expected_size &&
          compute_crc32c(block.data.get_span()) == block.checksum &&
          (block.hash == 0 || compute_hash(block.data.get_span()) == block.hash));
}

enum class BlockState : uint8_t {
  zero = 0,
  data = 1,
  /// The data of this version could not be read back. It does not count as a copy.
  corrupt = 2,
};

struct BlockInfo {
  uint32_t index = 0;
  Version version;
  BlockState state = BlockState::zero;
  Layer layer = Layer::base;
};

/// Selects the highest version of a block in the layers up to `limit`.
struct VersionAddress {
  auto operator<=>(const VersionAddress&) const = default;

  uint32_t index = 0;
  Layer limit = kHeadLimit;
};

/// True if `block`, which a replica with `floor` has returned, stands for a missing record.
inline bool is_hole(const BlockInfo& block, Version floor) {
  return block.state == BlockState::zero && block.layer == Layer::base && block.version <= floor;
}

inline BlockInfo describe_block(const Block& block) {
  return {block.index, block.version, block.data.empty() ? BlockState::zero : BlockState::data,
          block.layer};
}

/// The blocks in [first_index, end_index), which one trim record has set to zeros.
struct ZeroRange {
  uint32_t first_index = 0;
  uint32_t end_index = 0;
  Version version;
};

/// A version table whose size does not grow with the length of a trim.
struct RangeTable {
  /// In ascending order, like `zero_ranges`. No block is in both.
  std::vector<BlockInfo> blocks;
  std::vector<ZeroRange> zero_ranges;
};

/// Like the fields of ExtentSummary, for the records below the heads of an extent's blocks.
struct RetainedSummary {
  bool operator==(const RetainedSummary&) const = default;

  uint64_t digest = 0;
  uint32_t data_block_count = 0;
  uint32_t corrupt_block_count = 0;
};

struct ExtentSummary {
  static constexpr size_t kPositionalFieldCount = 3;

  /// These two include the retained records.
  uint64_t count_stored_blocks() const {
    return uint64_t{data_block_count} + retained.data_block_count;
  }
  bool has_corrupt_block() const { return corrupt_block_count + retained.corrupt_block_count > 0; }

  /// An order-independent hash of the floor and the (index, version) pairs; 0 if there are none.
  uint64_t digest = 0;
  /// Blocks that occupy space, including the corrupt ones.
  uint32_t data_block_count = 0;
  uint32_t corrupt_block_count = 0;
  /// A block without a record reads as zeros at this version.
  Version version_floor;
  RetainedSummary retained;
};

/// The consecutive blocks, from a multiple of this count on, that share a RangeDigest: 64 MiB.
inline constexpr uint32_t kDigestRangeBlocks = 1024;

struct RangeDigest {
  /// Like ExtentSummary::digest, without the floor.
  uint64_t digest = 0;
  bool has_corrupt_block = false;
};

/// An extent that has records of zero blocks, which a version floor can replace.
struct TrimmedExtent {
  ExtentId extent;
  uint32_t record_count = 0;
  /// At least the version of each of them.
  Version highest_version;
};

/// In the order in which a disk serves them.
enum class IoPriority : uint8_t {
  client = 0,
  repair = 1,
  /// Evacuation of an extent with two or more flagged copies.
  at_risk = 2,
  evacuation = 3,
  rebalance = 4,
  scrub = 5,
  /// Repair of an extent that has one copy, or no safe copy, left. It precedes every other copy and
  /// may preempt clients.
  critical = 6,
};

/// True if background work of priority `first` precedes that of priority `second`.
constexpr bool is_more_urgent(IoPriority first, IoPriority second) {
  return second != IoPriority::critical && (first == IoPriority::critical || first < second);
}

/// Selects the fill level up to which new blocks are admitted. `lost_copy` has that of `repair`,
/// and is the only class that can take the space held for reserved volumes.
enum class SpaceClass : uint8_t { planned_move = 0, client = 1, repair = 2, lost_copy = 3 };

}  // namespace evac
