#include "map/fence_lineage.h"

namespace evac {
namespace {

bool lists_fenced_owner(const VolumeRecord& volume, const std::string& owner) {
  return std::ranges::count(volume.fences.owners, owner) > 0;
}

}  // namespace

bool has_missed_fence(const VolumeRecord& volume, const VolumeRecord& copy) {
  return copy.creation_id == volume.creation_id &&
         copy.fences.addition_revision > volume.fences.removal_revision &&
         !std::ranges::all_of(copy.fences.owners, [&](const std::string& owner) {
           return lists_fenced_owner(volume, owner);
         });
}

void merge_missed_fences(VolumeRecord& volume, const std::map<Revision, VolumeRecord>& copies) {
  for (const auto& [rank, copy] : copies) {
    if (copy.creation_id != volume.creation_id) continue;
    volume.fences.removal_revision =
        std::max(volume.fences.removal_revision, copy.fences.removal_revision);
  }
  for (const auto& [rank, copy] : copies) {
    if (!has_missed_fence(volume, copy)) continue;
    volume.fences.addition_revision =
        std::max(volume.fences.addition_revision, copy.fences.addition_revision);
    for (const std::string& owner : copy.fences.owners) {
      if (!lists_fenced_owner(volume, owner)) volume.fences.owners.push_back(owner);
    }
  }
  if (lists_fenced_owner(volume, volume.owner)) volume.owner.clear();
}

}  // namespace evac
