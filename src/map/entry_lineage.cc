#include "map/entry_lineage.h"

namespace evac {
namespace {

/// A rebuild gives epochs above this one.
constexpr Epoch kLastOriginalEpoch{UINT32_MAX};
/// The epochs that two rebuilds give differ by about the microseconds between them, or more.
constexpr uint64_t kHistoryDistance = uint64_t{1} << 20U;
/// Among the holders of an origin, it stands for the zeros that replaced the lost copies.
constexpr DiskId kAcceptedLossHolder = DiskId::none;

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

/// True if a disk of `entry` was a member at the epoch of `stored`, which lacks it. A rolled-back
/// map has then issued that epoch again.
bool has_conflicting_join(const ExtentEntry& entry, const ExtentEntry& stored) {
  // Some callers know only the epoch of `stored`.
  return stored.current[0] != DiskId::none &&
         std::ranges::any_of(entry.joins, [&](const MemberJoin& join) {
           return is_same_history(join.epoch, stored.epoch) && join.epoch <= stored.epoch &&
                  !stored.has_member(join.disk);
         });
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

Lineage compare_lineage(const ExtentEntry& entry, const ExtentEntry& stored) {
  if (stored.epoch > entry.epoch) return Lineage::missed;
  if (is_same_history(stored.epoch, entry.epoch) || precedes_accepted_loss(entry, stored)) {
    return Lineage::included;
  }
  for (const EntryOrigin& origin : entry.origins) {
    if (!is_same_history(stored.epoch, origin.epoch)) continue;
    return stored.epoch <= origin.epoch && !has_conflicting_join(entry, stored)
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
  return may_be_written || entry.fence.version > stored.fence.version ||
         has_conflicting_join(entry, stored) ||
         std::ranges::any_of(entry.origins, is_other_history);
}

}  // namespace evac
