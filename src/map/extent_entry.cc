#include "map/extent_entry.h"

namespace evac {
namespace {

void add_disks(DiskList& list, const ReplicaSet& disks) {
  for (const DiskId disk : disks) {
    if (!contains_disk(list, disk)) list.push_back(disk);
  }
}

Epoch increment_epoch(Epoch epoch) { return Epoch{std::to_underlying(epoch) + 1}; }

}  // namespace

boost::container::small_vector<ReplicaSet, 2> ExtentEntry::get_copy_sets() const {
  boost::container::small_vector<ReplicaSet, 2> sets = {current};
  if (next) sets.push_back(*next);
  sets.insert(sets.end(), retained.begin(), retained.end());
  return sets;
}

DiskList ExtentEntry::get_active_members() const {
  DiskList members(current.begin(), current.end());
  if (next) add_disks(members, *next);
  return members;
}

DiskList ExtentEntry::get_members() const {
  DiskList members = get_active_members();
  for (const ReplicaSet& disks : retained) add_disks(members, disks);
  return members;
}

ExtentEntry ExtentEntry::start_transition(ReplicaSet target, DiskId evicted_disk) const {
  std::ranges::sort(target);
  EVAC_CHECK(target[0] != DiskId::none && std::ranges::adjacent_find(target) == target.end());
  ExtentEntry entry{increment_epoch(epoch), current, target, retained, evicted};
  entry.fence = fence;
  if (next && *next != current) entry.retained.push_back(*next);
  std::erase(entry.retained, target);
  if (evicted_disk != DiskId::none) entry.evicted.push_back(evicted_disk);
  std::erase_if(entry.evicted, [&](DiskId disk) { return contains_disk(target, disk); });
  return entry;
}

ExtentEntry ExtentEntry::cut_over() const {
  EVAC_CHECK(is_moving());
  return {.epoch = increment_epoch(epoch), .current = *next, .fence = fence};
}

ExtentEntry ExtentEntry::raise_fence(WriteFence new_fence) const {
  ExtentEntry entry = *this;
  entry.epoch = increment_epoch(epoch);
  entry.fence = {std::max(fence.version, new_fence.version), new_fence.revision};
  return entry;
}

}  // namespace evac
