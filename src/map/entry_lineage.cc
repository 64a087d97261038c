#include "map/entry_lineage.h"

#include "base/checksum.h"

namespace evac {
namespace {

/// A rebuild gives epochs above this one.
constexpr Epoch kLastOriginalEpoch{UINT32_MAX};
/// The epochs that two rebuilds give differ by about the microseconds between them, or more.
constexpr uint64_t kHistoryDistance = uint64_t{1} << 20U;
/// Among the holders of an origin, it stands for the zeros that replaced the lost copies.
constexpr DiskId kAcceptedLossHolder = DiskId::none;
constexpr size_t kMaximumMemberChanges = 8;

/// Only the epochs of one history are comparable.
bool is_same_history(Epoch first, Epoch second) {
  const auto [lower, higher] = std::minmax(first, second);
  return higher <= kLastOriginalEpoch ||
         std::to_underlying(higher) - std::to_underlying(lower) < kHistoryDistance;
}

/// A write is acknowledged by the whole write set, and by a majority of `current`.
Lineage compare_holders(const EntryOrigin& origin, const ExtentEntry& stored) {
  const auto is_holder = [&](DiskId disk) { return contains_disk(origin.holders, disk); };
  const auto holder_count = std::ranges::count_if(stored.current, is_holder);
  if (std::ranges::any_of(stored.get_write_set(), is_holder) ||
      std::cmp_greater_equal(holder_count, kMajority)) {
    return Lineage::included;
  }
  return holder_count > 0 ? Lineage::unknown : Lineage::missed;
}

/// In an entry without member changes, a hash of the members takes the place of the timeline.
MemberChange get_last_change(const ExtentEntry& entry) {
  if (!entry.member_changes.empty()) return entry.member_changes.back();
  std::string members = encode_value(entry.current) + encode_value(entry.get_write_set());
  for (const DiskId disk : entry.get_members()) members += encode_value(entry.get_join_epoch(disk));
  return {compute_crc32c(to_bytes(members)), entry.epoch};
}

void add_member_change(ExtentEntry& entry, MemberChange change) {
  std::vector<MemberChange>& changes = entry.member_changes;
  const auto known = std::ranges::find(changes, change.timeline_hash, &MemberChange::timeline_hash);
  if (known != changes.end()) {
    change.epoch = std::max(change.epoch, known->epoch);
    changes.erase(known);
  }
  changes.insert(std::ranges::upper_bound(changes, change.epoch, {}, &MemberChange::epoch), change);
  if (changes.size() > kMaximumMemberChanges) changes.erase(changes.begin());
}

bool includes_change(const ExtentEntry& entry, const MemberChange& change) {
  return std::ranges::any_of(entry.member_changes, [&](const MemberChange& known) {
    return known.timeline_hash == change.timeline_hash && known.epoch >= change.epoch;
  });
}

/// True if a disk of `entry` was a member at the epoch of `stored`, which lacks it. Unless `stored`
/// includes that join, a rolled-back map has then issued its epoch again.
bool has_conflicting_join(const ExtentEntry& entry, const ExtentEntry& stored) {
  // Some callers know only the epoch of `stored`.
  if (stored.current[0] == DiskId::none) return false;
  return std::ranges::any_of(entry.joins, [&](const MemberJoin& join) {
    const auto includes_join = [&](const MemberChange& change) {
      return is_same_history(change.epoch, join.epoch) && change.epoch >= join.epoch &&
             includes_change(stored, change);
    };
    return is_same_history(join.epoch, stored.epoch) && join.epoch <= stored.epoch &&
           !stored.has_member(join.disk) &&
           std::ranges::none_of(entry.member_changes, includes_join);
  });
}

/// True if `stored` can be of another history of a rolled-back map, although `entry` has an origin
/// with its epoch or a higher one.
bool may_be_other_history(const ExtentEntry& entry, const ExtentEntry& stored) {
  return stored.member_changes.empty() ? has_conflicting_join(entry, stored)
                                       : !descends_from(entry, stored);
}

}  // namespace

ExtentEntry make_first_entry(const ClusterRecord& cluster, VolumeId volume, ReplicaSet disks) {
  if (volume > cluster.last_recovered_volume) return {Epoch::first, disks};
  // The rebuild can have missed a growth, so absent disks can hold an extent with the same index.
  // The origin without holders includes none of their writes.
  return {.epoch = Epoch{std::to_underlying(cluster.revision_base)},
          .current = disks,
          .origins = {EntryOrigin()}};
}

void record_member_change(ExtentEntry& entry, const ExtentEntry& previous, Uuid timeline) {
  if (entry.get_copy_sets() == previous.get_copy_sets()) return;
  add_member_change(entry, get_last_change(previous));
  add_member_change(entry, {static_cast<uint32_t>(timeline.low), entry.epoch});
}

void merge_member_changes(ExtentEntry& entry, const ExtentEntry& stored) {
  for (const MemberChange& change : stored.member_changes) add_member_change(entry, change);
}

bool descends_from(const ExtentEntry& entry, const ExtentEntry& stored) {
  return includes_change(entry, get_last_change(stored));
}

Lineage compare_lineage(const ExtentEntry& entry, const ExtentEntry& stored) {
  if (stored.epoch > entry.epoch) return Lineage::missed;
  if (is_same_history(stored.epoch, entry.epoch) || precedes_accepted_loss(entry, stored)) {
    return Lineage::included;
  }
  for (const EntryOrigin& origin : entry.origins) {
    if (!is_same_history(stored.epoch, origin.epoch)) continue;
    return stored.epoch <= origin.epoch && !may_be_other_history(entry, stored)
               ? Lineage::included
               : compare_holders(origin, stored);
  }
  if (entry.origins.empty() || stored.epoch < entry.origins.front().epoch) return Lineage::unknown;
  // No holder has taken part in the history of `stored`, so a disk that this history has added is
  // another one with the same id.
  EntryOrigin origin = entry.origins.back();
  const bool is_growth = !stored.origins.empty() && stored.origins.front().holders.empty();
  std::erase_if(origin.holders, [&](DiskId disk) {
    const Epoch join_epoch = stored.get_join_epoch(disk);
    return is_growth || (join_epoch != Epoch::none && is_same_history(join_epoch, stored.epoch));
  });
  return compare_holders(origin, stored);
}

void add_origin(ExtentEntry& entry, const EntryOrigin& origin) {
  for (EntryOrigin& known : entry.origins) {
    if (!is_same_history(known.epoch, origin.epoch)) continue;
    known.epoch = std::max(known.epoch, origin.epoch);
    for (const DiskId disk : origin.holders) {
      if (!contains_disk(known.holders, disk)) known.holders.push_back(disk);
    }
    return;
  }
  entry.origins.push_back(origin);
  std::ranges::sort(entry.origins, {}, &EntryOrigin::epoch);
}

void record_accepted_loss(ExtentEntry& entry) {
  add_origin(entry, {entry.epoch, {kAcceptedLossHolder}});
}

bool precedes_accepted_loss(const ExtentEntry& entry, const ExtentEntry& stored) {
  return std::ranges::any_of(entry.origins, [&](const EntryOrigin& origin) {
    return contains_disk(origin.holders, kAcceptedLossHolder) && stored.epoch < origin.epoch;
  });
}

bool has_diverged(const ExtentEntry& entry, const ExtentEntry& stored, bool may_be_written) {
  // An entry that release 0.2 has rebuilt does not record which copies it includes.
  if (entry.origins.empty() || compare_lineage(entry, stored) == Lineage::included) return false;
  const auto is_other_history = [&](const EntryOrigin& origin) {
    return origin.epoch != Epoch::none &&
           compare_lineage(stored, {origin.epoch}) != Lineage::included;
  };
  // The changes since the rebuild of `entry` are repairs, unless a client has written.
  const auto is_other_change = [&](const MemberChange& change) {
    return !is_same_history(change.epoch, entry.epoch) && !includes_change(stored, change);
  };
  return may_be_written || entry.fence.version > stored.fence.version ||
         has_conflicting_join(entry, stored) ||
         std::ranges::any_of(entry.member_changes, is_other_change) ||
         std::ranges::any_of(entry.origins, is_other_history);
}

}  // namespace evac
