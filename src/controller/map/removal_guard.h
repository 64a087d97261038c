#pragma once

#include "map/map_state.h"

/// Keeps a removed disk out of every extent entry, however stale the map of the controller is that
/// adds it. A condition on each new member's record would double the size of transactions. Instead:
///
/// - Adding a flagged or lost disk conflicts with its removal.
/// - A removal first rewrites a fence, which fails the additions that were built on an earlier map.
///   All later maps show the disk as flagged or lost.
namespace evac {

/// The most conditions or changes that guard_against_removal adds.
inline constexpr size_t kRemovalGuardSize = 2;

/// Returns the disks that `entry` adds to `stored` and that `evac disk remove` can remove, or has.
std::vector<const DiskRecord*> list_removable_targets(const MapState& state,
                                                      const ExtentEntry& stored,
                                                      const ExtentEntry& entry);
/// For each of those disks, once in a transaction.
void guard_against_removal(Transaction& transaction, const MapState& state,
                           const DiskRecord& record);
/// For each transaction that adds a member to an extent.
void add_removal_fence_condition(Transaction& transaction, const MapState& state);

/// If one of `disks` has changed since the fence was written, replaces `removal`, which guards
/// their records, by a rewrite of the fence, and returns true. The caller then builds it again.
bool replace_with_removal_fence(Transaction& removal, const MapState& state,
                                std::span<const DiskId> disks);

}  // namespace evac
