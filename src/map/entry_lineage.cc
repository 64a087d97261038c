#include "map/entry_lineage.h"

#include "base/checksum.h"

namespace evac {
namespace {

/// A rebuild gives epochs above this one.
constexpr Epoch kLastOriginalEpoch{UINT32_MAX};
/// The epochs that two rebuilds give differ by about the microseconds between them, or more.
constexpr uint64_t kHistoryDistance = uint64_t{1} << 20U;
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

/// True if the member changes of `stored` include the earliest copy sets that `entry` records.
/// Otherwise two histories can have placed the extent, or moved it without recording that.
bool has_common_root(const ExtentEntry& entry, const ExtentEntry& stored) {
  const MemberChange root =
      entry.member_changes.empty() ? get_last_change(entry) : entry.member_changes.front();
  return includes_change(stored, {root.timeline_hash});
}

/// True if a disk of `entry` was a member at the epoch of `stored`, which lacks it. Unless `stored`
/// includes that join, a rolled-back map has then issued its epoch again.
bool has_conflicting_join(const ExtentEntry& entry, const ExtentEntry& stored) {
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

/// True if `stored` can be of another history of a rolled-back map, although `origin` has its
/// epoch or a higher one.
bool may_be_other_history(const ExtentEntry& entry, const EntryOrigin& origin,
                          const ExtentEntry& stored) {
  if (!stored.member_changes.empty()) {
    if (descends_from(entry, stored)) return false;
    // Only a full list can have dropped the last change of `stored`.
    if (entry.member_changes.size() < kMaximumMemberChanges ||
        stored.member_changes.back().epoch >= entry.member_changes.front().epoch) {
      return true;
    }
  }
  // A reconciliation that has read one disk of each write set has seen every history.
  const bool is_covered = std::ranges::max(stored.get_members()) <= origin.last_covered_disk;
  return has_conflicting_join(entry, stored) || (!is_covered && !includes_copy_sets(entry, stored));
}

/// `origin` is that of `entry` whose epoch is comparable with the epoch of `stored`.
Lineage compare_origin(const ExtentEntry& entry, const EntryOrigin& origin,
                       const ExtentEntry& stored, DiskId disk) {
  const bool is_later = stored.epoch > origin.epoch;
  // Some callers know only the epoch of `stored`.
  const bool has_members = stored.current[0] != DiskId::none;
  if (has_members && disk != DiskId::none && !stored.has_member(disk)) {
    // The disk has a new id, so the ids in `stored` can denote other disks than those in `origin`.
    return !is_later && (contains_disk(origin.holders, disk) || includes_copy_sets(entry, stored))
               ? Lineage::included
               : Lineage::missed;
  }
  return is_later || (has_members && may_be_other_history(entry, origin, stored))
             ? compare_holders(origin, stored)
             : Lineage::included;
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
  if (entry.get_saving_sets() == previous.get_saving_sets()) return;
  add_member_change(entry, get_last_change(previous));
  add_member_change(entry, {static_cast<uint32_t>(timeline.low), entry.epoch});
}

void merge_member_changes(ExtentEntry& entry, const ExtentEntry& stored) {
  for (const MemberChange& change : stored.member_changes) add_member_change(entry, change);
}

bool descends_from(const ExtentEntry& entry, const ExtentEntry& stored) {
  return includes_change(entry, get_last_change(stored));
}

bool has_foreign_member(const ExtentEntry& entry, const ExtentEntry& stored) {
  return is_same_history(entry.epoch, stored.epoch) &&
         std::ranges::any_of(entry.get_members(), [&](DiskId disk) {
           return !stored.has_member(disk) && entry.get_join_epoch(disk) <= stored.epoch;
         });
}

bool includes_copy_sets(const ExtentEntry& entry, const ExtentEntry& stored) {
  return descends_from(entry, stored) ||
         (entry.member_changes.empty() &&
          get_last_change(entry).timeline_hash == get_last_change(stored).timeline_hash);
}

Lineage compare_lineage(const ExtentEntry& entry, const ExtentEntry& stored, DiskId disk) {
  if (stored.epoch > entry.epoch) return Lineage::missed;
  if (is_same_history(stored.epoch, entry.epoch) || precedes_accepted_loss(entry, stored)) {
    return Lineage::included;
  }
  for (const EntryOrigin& origin : entry.origins) {
    if (!is_same_history(stored.epoch, origin.epoch)) continue;
    return compare_origin(entry, origin, stored, disk);
  }
  if (entry.origins.empty() || stored.epoch < entry.origins.front().epoch) return Lineage::unknown;
  // No holder has taken part in the history of `stored`, nor in an earlier one beyond its origin.
  // A disk that has joined `stored` there is therefore another one with the same id.
  EntryOrigin origin = entry.origins.back();
  const bool is_growth = !stored.origins.empty() && stored.origins.front().holders.empty();
  std::erase_if(origin.holders, [&](DiskId disk) {
    const Epoch join_epoch = stored.get_join_epoch(disk);
    const auto includes_join = [&](const EntryOrigin& known) {
      return is_same_history(join_epoch, known.epoch) && join_epoch <= known.epoch;
    };
    return is_growth ||
           (join_epoch != Epoch::none && std::ranges::none_of(entry.origins, includes_join));
  });
  return compare_holders(origin, stored);
}

void add_origin(ExtentEntry& entry, const EntryOrigin& origin) {
  for (EntryOrigin& known : entry.origins) {
    if (!is_same_history(known.epoch, origin.epoch)) continue;
    known.epoch = std::max(known.epoch, origin.epoch);
    known.loss_epoch = std::max(known.loss_epoch, origin.loss_epoch);
    known.last_covered_disk = std::max(known.last_covered_disk, origin.last_covered_disk);
    for (const DiskId disk : origin.holders) {
      if (!contains_disk(known.holders, disk)) known.holders.push_back(disk);
    }
    return;
  }
  entry.origins.push_back(origin);
  std::ranges::sort(entry.origins, {}, &EntryOrigin::epoch);
}

void record_accepted_loss(ExtentEntry& entry) {
  add_origin(entry, {.epoch = entry.epoch, .loss_epoch = entry.epoch});
}

bool precedes_accepted_loss(const ExtentEntry& entry, const ExtentEntry& stored) {
  return std::ranges::any_of(
      entry.origins, [&](const EntryOrigin& origin) { return stored.epoch < origin.loss_epoch; });
}

bool has_diverged(const ExtentEntry& entry, const ExtentEntry& stored, bool may_be_written,
                  DiskId disk) {
  // An entry that release 0.2 has rebuilt does not record which copies it includes.
  if (entry.origins.empty() || compare_lineage(entry, stored, disk) == Lineage::included) {
    return false;
  }
  const auto is_other_history = [&](const EntryOrigin& origin) {
    return origin.epoch != Epoch::none &&
           (compare_lineage(stored, {origin.epoch}) != Lineage::included ||
            (is_same_history(origin.epoch, stored.epoch) && !has_common_root(entry, stored)));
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
