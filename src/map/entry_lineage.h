#pragma once

#include "map/extent_entry.h"
#include "map/records.h"

/// Relates the entry that a disk has stored to the map's entry, across rebuilds of the map; see
/// docs/reference/map-format.md.
namespace evac {

enum class Lineage : uint8_t {
  /// The members of the map's entry have every write that was acknowledged under the stored one,
  /// or an operator has accepted the loss of those writes.
  included,
  /// Nothing proves that, or the contrary.
  unknown,
  /// The stored entry is later than what the map was derived from, or of another history.
  missed,
};

/// Returns the entry of a new extent of `volume`.
ExtentEntry make_first_entry(const ClusterRecord& cluster, VolumeId volume, ReplicaSet disks);

/// Records in `entry`, the successor of `previous`, that `timeline` commits it. Does nothing if
/// both have the same copy sets.
void record_member_change(ExtentEntry& entry, const ExtentEntry& previous, Uuid timeline);

/// Records that a rebuild has merged the copy that a disk holds under `stored` into `entry`.
void merge_member_changes(ExtentEntry& entry, const ExtentEntry& stored);

/// True if the member changes of `entry` prove that its history includes the copy sets of `stored`.
bool descends_from(const ExtentEntry& entry, const ExtentEntry& stored);

/// True if `entry` has a member that `stored` lacks, and that no later transition has added. With
/// no rebuild between them, a rolled-back map has then issued the epochs of one of them.
bool has_foreign_member(const ExtentEntry& entry, const ExtentEntry& stored);

/// Precondition: `entry`, or one of its origins, has at least the epoch of `stored`. Like
/// descends_from, but also true if no move lies between the two.
bool includes_copy_sets(const ExtentEntry& entry, const ExtentEntry& stored);

/// `disk`, if known, is the present id of the disk that has `stored`.
Lineage compare_lineage(const ExtentEntry& entry, const ExtentEntry& stored,
                        DiskId disk = DiskId::none);

/// Records that a rebuild has derived `entry` from `origin`. The origins stay sorted by epoch, with
/// one for each history.
void add_origin(ExtentEntry& entry, const EntryOrigin& origin);

/// Records in the origins that an operator has accepted the loss of the extent at `entry.epoch`.
void record_accepted_loss(ExtentEntry& entry);

/// True if `stored` precedes an accepted loss of `entry`. Its copy must not be merged, because its
/// blocks would replace the zeros that clients have read or written since.
bool precedes_accepted_loss(const ExtentEntry& entry, const ExtentEntry& stored);

/// True if `entry` lacks writes of `stored`, which has a lower epoch, and can have writes of its
/// own. No merge keeps both, because a version floor outranks every block, and zeroing a hole
/// leaves no version. `may_be_written` is false if no client has written since the rebuild of
/// `entry`.
bool has_diverged(const ExtentEntry& entry, const ExtentEntry& stored, bool may_be_written,
                  DiskId disk = DiskId::none);

}  // namespace evac
