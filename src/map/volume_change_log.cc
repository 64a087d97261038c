#include "map/volume_change_log.h"

#include <algorithm>

namespace evac {

void DiskBitset::insert_disks(const DiskBitset& other) {
  words_.resize(std::max(words_.size(), other.words_.size()));
  for (size_t index = 0; index < other.words_.size(); ++index) words_[index] |= other.words_[index];
}

std::vector<DiskId> DiskBitset::list_disks() const {
  std::vector<DiskId> disks;
  for (uint32_t index = 0; index < words_.size(); ++index) {
    for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
      disks.push_back(DiskId{index * 64 + std::countr_zero(word)});
    }
  }
  return disks;
}

void VolumeChangeLog::add_change(Revision revision, VolumeId volume, const DiskBitset& members) {
  const uint64_t offset = (erased_count_ + changes_.size()) % kBlockLength;
  if (offset == 0) blocks_.emplace_back();
  std::vector<uint64_t>& masks = blocks_.back();
  const std::vector<DiskId> disks = members.list_disks();
  if (!disks.empty() && std::to_underlying(disks.back()) >= masks.size()) {
    masks.reserve(std::to_underlying(disks.back()) + 1);
    masks.resize(std::to_underlying(disks.back()) + 1);
  }
  for (const DiskId disk : disks) masks[std::to_underlying(disk)] |= uint64_t{1} << offset;
  changes_.push_back({revision, volume});
  if (changes_.size() <= kCapacity) return;
  start_revision_ = changes_.front().revision;
  changes_.pop_front();
  if (++erased_count_ % kBlockLength == 0) blocks_.pop_front();
}

uint64_t VolumeChangeLog::find_first_index(Revision revision) const {
  const auto first = std::ranges::upper_bound(changes_, revision, {}, &Change::revision);
  return erased_count_ + (first - changes_.begin());
}

uint64_t VolumeChangeLog::merge_masks(std::span<const DiskId> disks, uint64_t block_index) const {
  const std::vector<uint64_t>& masks =
      blocks_[block_index / kBlockLength - erased_count_ / kBlockLength];
  uint64_t mask = 0;
  for (const DiskId disk : disks) {
    if (std::to_underlying(disk) < masks.size()) mask |= masks[std::to_underlying(disk)];
  }
  return mask;
}

}  // namespace evac
