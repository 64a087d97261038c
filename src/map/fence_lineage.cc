#include "map/fence_lineage.h"

namespace evac {
namespace {

bool lists_fenced_owner(const VolumeRecord& volume, const std::string& owner) {
  return std::ranges::count(volume.fenced_owners, owner) > 0;
}

}  // namespace

bool has_missed_fence(const VolumeRecord& volume, const VolumeRecord& copy) {
  return copy.creation_id == volume.creation_id && copy.fence_revision > volume.unfence_revision &&
         !std::ranges::all_of(copy.fenced_owners, [&](const std::string& owner) {
           return lists_fenced_owner(volume, owner);
         });
}

void merge_missed_fences(VolumeRecord& volume, const std::map<Revision, VolumeRecord>& copies) {
  for (const auto& [rank, copy] : copies) {
    if (copy.creation_id != volume.creation_id) continue;
    volume.unfence_revision = std::max(volume.unfence_revision, copy.unfence_revision);
  }
  for (const auto& [rank, copy] : copies) {
    if (!has_missed_fence(volume, copy)) continue;
    volume.fence_revision = std::max(volume.fence_revision, copy.fence_revision);
    for (const std::string& owner : copy.fenced_owners) {
      if (!lists_fenced_owner(volume, owner)) volume.fenced_owners.push_back(owner);
    }
  }
  if (lists_fenced_owner(volume, volume.owner)) volume.owner.clear();
}

}  // namespace evac
