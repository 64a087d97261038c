#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "map/replica_join.h"

namespace evac {

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kMajority = kReplicaCount / 2 + 1;

/// Three distinct disks in ascending order.
using ReplicaSet = std::array<DiskId, kReplicaCount>;
using DiskList = boost::container::small_vector<DiskId, 6>;

inline bool contains_disk(const auto& disks, DiskId disk) {
  return std::ranges::find(disks, disk) != disks.end();
}

/// The replicas of an extent refuse client writes up to `version`, which can then become its floor.
struct WriteFence {
  bool operator==(const WriteFence&) const = default;

  Version version;
  /// A map revision before the commit of this fence.
  Revision revision = Revision::none;
};

/// The transition that made a disk a member.
struct MemberJoin {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const MemberJoin&) const = default;

  DiskId disk = DiskId::none;
  Epoch epoch = Epoch::none;
  /// A map revision shortly before the transition, if known.
  Revision revision = Revision::none;
  UnknownFields unknown_fields;
};

/// The last change of an extent's copy sets that one timeline has committed. Unlike an epoch, it
/// does not recur after a rollback of the map.
struct MemberChange {
  bool operator==(const MemberChange&) const = default;

  uint32_t timeline_hash = 0;
  Epoch epoch = Epoch::none;
};

/// What one reconciliation of the map derived an entry from.
struct EntryOrigin {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const EntryOrigin&) const = default;

  Epoch epoch = Epoch::none;
  std::vector<DiskId> holders;
  /// A reconciliation has read the disks up to this id, except those of at most two servers.
  DiskId last_covered_disk = DiskId::none;
  /// An operator has accepted the loss of all copies with a lower epoch.
  Epoch loss_epoch = Epoch::none;
};

/// The map entry of one extent; see docs/design/protocol.md.
struct ExtentEntry {
  static constexpr size_t kPositionalFieldCount = 5;

  bool is_moving() const { return next.has_value(); }
  /// The disks that must all hold a write before it is acknowledged.
  const ReplicaSet& get_write_set() const { return next ? *next : current; }
  /// Every set that can be the only one with three copies of some acknowledged write.
  boost::container::small_vector<ReplicaSet, 2> get_copy_sets() const;
  bool has_short_set() const { return omitted_member != DiskId::none; }
  /// The disks that must all hold a version before a read returns it: the write set, or the short
  /// set.
  DiskList get_saving_set() const;
  /// Every set that can be the only one whose members all hold some saved version: the copy sets,
  /// and the short sets since the last cutover.
  boost::container::small_vector<DiskList, 2> get_saving_sets() const;
  /// If 0, `disk` has received every acknowledged write.
  size_t count_copy_sets_without(DiskId disk) const;
  /// The disks of `current` and `next`, which take client requests.
  DiskList get_active_members() const;
  /// The disks of `current`, `next` and `retained`.
  DiskList get_members() const;
  bool has_member(DiskId disk) const { return contains_disk(get_members(), disk); }
  /// Returns the epoch since which `disk` is a member, or Epoch::none if `joins` lacks it.
  Epoch get_join_epoch(DiskId disk) const { return get_join(disk).epoch; }
  /// Returns the join under which `disk` stores the extent.
  ReplicaJoin get_join(DiskId disk) const;

  /// Returns the entry that starts, retargets or (if `target` equals `current`) cancels a move.
  /// `evicted_disk`, if any, is added to `evicted`.
  ExtentEntry start_transition(ReplicaSet target, DiskId evicted_disk = DiskId::none) const;
  /// Returns the entry whose short set is `current` without `disk`. Its write set is `current`.
  ExtentEntry omit_member(DiskId disk) const;
  /// Returns the entry that ends the transition. Precondition: all of `next` are synchronized at
  /// this epoch, which has no short set.
  ExtentEntry cut_over() const;
  /// Returns the entry of the next epoch, in which `disks` are `synchronized_members` too.
  ExtentEntry add_synchronized_members(const DiskList& disks) const;
  /// Returns the entry of the next epoch, at which the members `disks` join again, and so drop
  /// their copies. `revision` is that of the joins.
  ExtentEntry rejoin_members(const DiskList& disks, Revision revision) const;
  /// Returns the entry of the next epoch with `new_fence`, whose version it never lowers.
  ExtentEntry raise_fence(WriteFence new_fence) const;

  bool operator==(const ExtentEntry&) const = default;

  Epoch epoch = Epoch::none;
  ReplicaSet current{};
  std::optional<ReplicaSet> next;
  /// Former values of `next` since the last cutover.
  std::vector<ReplicaSet> retained;
  /// Healthy-looking disks that this transition avoids, because they refused a write of the extent.
  /// Only placement reads it.
  std::vector<DiskId> evicted;
  /// A reconciliation could not prove that the members hold every acknowledged write. The extent is
  /// not served, moved or freed, and only a further reconciliation changes the entry.
  bool is_unconfirmed = false;
  WriteFence fence;
  /// Of the members that a transition has added. Empty in a map of format 1.
  std::vector<MemberJoin> joins;
  std::vector<EntryOrigin> origins;
  /// New members that obtained every version while the move waited for an unreadable block. Each
  /// holds the writes that `current` has saved, until `current` is the write set again.
  std::vector<DiskId> synchronized_members;
  /// Disks that were absent when a cutover with lost blocks removed them. Each keeps its copy until
  /// the members have no lost block that it stores.
  std::vector<DiskId> former_holders;
  /// Those of the latest timelines, in the order of their epochs. Empty before format 3.
  std::vector<MemberChange> member_changes;
  /// If set, `next` equals `current`, and the other two members are a **short set**: they save the
  /// write-backs and ballots of reads without this one. A write still needs all three.
  DiskId omitted_member = DiskId::none;
  /// Every `omitted_member` since the last cutover.
  std::vector<DiskId> omitted_members;
  /// A rebuild has added copy sets to `retained` whose versions `current` can lack, so `current` is
  /// a witness of no other set. The next cutover clears it.
  bool is_merging = false;
  /// Only in a disk's copy with `is_unconfirmed`: the layers below this one were sealed in the
  /// disk's record of the volume before it received that of the rebuilt map.
  std::optional<Layer> former_sealed_end;
  UnknownFields unknown_fields;
};

/// An entry and a map revision at which it was the latest one.
struct ObservedEntry {
  ExtentEntry entry;
  Revision revision = Revision::none;
};

}  // namespace evac
