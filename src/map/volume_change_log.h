#pragma once

#include <algorithm>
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
  void add_change(Revision revision, VolumeId volume, DiskBitset members);
  /// Calls `visit(volume)` for the changes after `revision` that concern any of `disks`, while it
  /// returns true. Returns false, without a call, if the log no longer has all changes since then.
  bool visit_changes(std::span<const DiskId> disks, Revision revision, auto visit) const {
    if (revision < start_revision_) return false;
    for (auto change = changes_.rbegin(); change != changes_.rend() && change->revision > revision;
         ++change) {
      const auto is_member = [&](DiskId disk) { return change->members.contains(disk); };
      if (std::ranges::any_of(disks, is_member) && !visit(change->volume)) break;
    }
    return true;
  }

 private:
  struct Change {
    Revision revision = Revision::none;
    VolumeId volume = VolumeId::none;
    DiskBitset members;
  };

  std::deque<Change> changes_;
  /// The log has all changes after this revision.
  Revision start_revision_ = Revision::none;
};

}  // namespace evac
