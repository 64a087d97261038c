#include "map/extent_entry.h"

namespace evac {
namespace {

void add_disks(DiskList& list, const ReplicaSet& disks) {
  for (const DiskId disk : disks) {
    if (!contains_disk(list, disk)) list.push_back(disk);
  }
}

DiskList list_other_disks(const ReplicaSet& disks, DiskId omitted_disk) {
  DiskList others;
  std::ranges::remove_copy(disks, std::back_inserter(others), omitted_disk);
  return others;
}

Epoch increment_epoch(Epoch epoch) { return Epoch{std::to_underlying(epoch) + 1}; }

void erase_former_joins(ExtentEntry& entry, const DiskList& members) {
  std::erase_if(entry.joins,
                [&](const MemberJoin& join) { return !contains_disk(members, join.disk); });
}

}  // namespace

boost::container::small_vector<ReplicaSet, 2> ExtentEntry::get_copy_sets() const {
  boost::container::small_vector<ReplicaSet, 2> sets = {current};
  if (next) sets.push_back(*next);
  sets.insert(sets.end(), retained.begin(), retained.end());
  return sets;
}

DiskList ExtentEntry::get_saving_set() const {
  return list_other_disks(get_write_set(), omitted_member);
}

boost::container::small_vector<DiskList, 2> ExtentEntry::get_saving_sets() const {
  boost::container::small_vector<DiskList, 2> sets;
  for (const ReplicaSet& disks : get_copy_sets()) sets.emplace_back(disks.begin(), disks.end());
  for (const DiskId disk : omitted_members) sets.push_back(list_other_disks(current, disk));
  return sets;
}

size_t ExtentEntry::count_copy_sets_without(DiskId disk) const {
  return std::ranges::count_if(get_copy_sets(),
                               [&](const ReplicaSet& set) { return !contains_disk(set, disk); });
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

ReplicaJoin ExtentEntry::get_join(DiskId disk) const {
  const auto found = std::ranges::find(joins, disk, &MemberJoin::disk);
  return found != joins.end() ? ReplicaJoin{found->epoch, found->revision} : ReplicaJoin{};
}

ExtentEntry ExtentEntry::start_transition(ReplicaSet target, DiskId evicted_disk) const {
  std::ranges::sort(target);
  EVAC_CHECK(target[0] != DiskId::none && std::ranges::adjacent_find(target) == target.end());
  ExtentEntry entry{increment_epoch(epoch), current, target, retained, evicted};
  entry.fence = fence;
  entry.joins = joins;
  entry.origins = origins;
  entry.former_holders = former_holders;
  entry.member_changes = member_changes;
  entry.omitted_members = omitted_members;
  entry.is_merging = is_merging;
  entry.unknown_fields = unknown_fields;
  if (target != current) entry.synchronized_members = synchronized_members;
  const DiskList members = get_members();
  erase_former_joins(entry, members);
  for (const DiskId disk : target) {
    if (!contains_disk(members, disk)) entry.joins.push_back({disk, entry.epoch});
  }
  if (next && *next != current) entry.retained.push_back(*next);
  std::erase(entry.retained, target);
  if (evicted_disk != DiskId::none) entry.evicted.push_back(evicted_disk);
  std::erase_if(entry.evicted, [&](DiskId disk) { return contains_disk(target, disk); });
  return entry;
}

ExtentEntry ExtentEntry::omit_member(DiskId disk) const {
  EVAC_CHECK(contains_disk(current, disk));
  ExtentEntry entry = start_transition(current);
  entry.omitted_member = disk;
  if (!contains_disk(omitted_members, disk)) entry.omitted_members.push_back(disk);
  return entry;
}

ExtentEntry ExtentEntry::cut_over() const {
  EVAC_CHECK(is_moving() && !has_short_set());
  ExtentEntry entry{.epoch = increment_epoch(epoch),
                    .current = *next,
                    .fence = fence,
                    .joins = joins,
                    .origins = origins,
                    .former_holders = former_holders,
                    .member_changes = member_changes,
                    .unknown_fields = unknown_fields};
  erase_former_joins(entry, entry.get_members());
  std::erase_if(entry.former_holders, [&](DiskId disk) { return entry.has_member(disk); });
  return entry;
}

ExtentEntry ExtentEntry::add_synchronized_members(const DiskList& disks) const {
  ExtentEntry entry = *this;
  entry.epoch = increment_epoch(epoch);
  std::ranges::copy(disks, std::back_inserter(entry.synchronized_members));
  return entry;
}

ExtentEntry ExtentEntry::rejoin_members(const DiskList& disks, Revision revision) const {
  ExtentEntry entry = *this;
  entry.epoch = increment_epoch(epoch);
  std::erase_if(entry.joins,
                [&](const MemberJoin& join) { return contains_disk(disks, join.disk); });
  for (const DiskId disk : disks) entry.joins.push_back({disk, entry.epoch, revision});
  return entry;
}

ExtentEntry ExtentEntry::raise_fence(WriteFence new_fence) const {
  ExtentEntry entry = *this;
  entry.epoch = increment_epoch(epoch);
  entry.fence = {std::max(fence.version, new_fence.version), new_fence.revision};
  return entry;
}

}  // namespace evac
