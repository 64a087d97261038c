#pragma once

#include <bit>
#include <deque>
#include <span>
#include <vector>

#include "base/ids.h"

namespace evac {

/// A set of disks, with one bit for each id.
class DiskBitset {
 public:
  void insert_disk(DiskId disk) {
    const uint32_t number = std::to_underlying(disk);
    if (number / 64 >= words_.size()) words_.resize(number / 64 + 1);
    words_[number / 64] |= uint64_t{1} << number % 64;
  }
  void insert_disks(const DiskBitset& other);
  bool contains(DiskId disk) const {
    const uint32_t number = std::to_underlying(disk);
    return number / 64 < words_.size() && (words_[number / 64] >> number % 64 & 1U) != 0;
  }
  /// In ascending order.
  std::vector<DiskId> list_disks() const;

 private:
  std::vector<uint64_t> words_;
};

/// The latest changes of volume records, each with the disks that held an extent of the volume
/// then. A disk that joins later receives the record with its entry.
class VolumeChangeLog {
 public:
  static constexpr size_t kCapacity = 16384;

  /// `revision` never decreases.
  void add_change(Revision revision, VolumeId volume, const DiskBitset& members);
  /// Calls `visit(volume)` for the changes after `revision` that concern any of `disks`, while it
  /// returns true. Returns false, without a call, if the log no longer has all changes since then.
  bool visit_changes(std::span<const DiskId> disks, Revision revision, auto visit) const {
    if (revision < start_revision_) return false;
    const uint64_t first_index = find_first_index(revision);
    for (uint64_t end_index = erased_count_ + changes_.size(); end_index > first_index;) {
      const uint64_t block_index = (end_index - 1) / kBlockLength * kBlockLength;
      for (uint64_t mask = merge_masks(disks, block_index); mask != 0;
           mask ^= std::bit_floor(mask)) {
        const uint64_t index = block_index + std::bit_width(mask) - 1;
        if (index < first_index || !visit(changes_[index - erased_count_].volume)) return true;
      }
      end_index = block_index;
    }
    return true;
  }

 private:
  static constexpr uint64_t kBlockLength = 64;

  struct Change {
    Revision revision = Revision::none;
    VolumeId volume = VolumeId::none;
  };

  /// Returns the index of the first change after `revision`. Indices count the erased changes.
  uint64_t find_first_index(Revision revision) const;
  /// Returns a bit for each change from `block_index` on that concerns any of `disks`.
  uint64_t merge_masks(std::span<const DiskId> disks, uint64_t block_index) const;

  std::deque<Change> changes_;
  uint64_t erased_count_ = 0;
  /// For every kBlockLength changes, a mask for each disk id. A shard reads one word of each disk
  /// for all of them.
  std::deque<std::vector<uint64_t>> blocks_;
  /// The log has all changes after this revision.
  Revision start_revision_ = Revision::none;
};

}  // namespace evac
