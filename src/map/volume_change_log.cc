#include "map/volume_change_log.h"

#include <bit>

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

void VolumeChangeLog::add_change(Revision revision, VolumeId volume, DiskBitset members) {
  changes_.push_back({revision, volume, std::move(members)});
  if (changes_.size() <= kCapacity) return;
  start_revision_ = changes_.front().revision;
  changes_.pop_front();
}

}  // namespace evac
