#pragma once

#include <functional>

#include "map/quorum.h"

namespace evac {

/// A Quorum with the rules of docs/design/synchronization.md.
class SynchronizationQuorum : public Quorum {
 public:
  /// What the map records about a disk. DiskPresence::failed must have been recorded at the epoch
  /// of the entry or later.
  struct MemberPresence {
    DiskPresence presence = DiskPresence::online;
    bool is_failure_assumed = false;
  };
  using PresenceLookup = std::function<MemberPresence(DiskId)>;

  using Quorum::Quorum;

  /// True if the members that responded hold every saved version, and no earlier epoch can save or
  /// serve another one.
  bool can_synchronize(const PresenceLookup& get_presence) const;
  /// Returns the offline members of which one must respond, or become `failed`, before
  /// `can_synchronize` holds. Empty if it holds, or fails only for another reason.
  DiskList list_awaited_members(const PresenceLookup& get_presence) const;
  /// True if every member has responded or is lost.
  bool is_exhaustive(const PresenceLookup& get_presence) const;

  /// Returns the lowest version with which a synchronization may complete.
  Version get_synchronization_floor() const;
  /// Like get_synchronization_floor, but lower where exhaustive responses prove that a version was
  /// never saved. It applies only if no higher version is readable.
  Version get_exhaustive_floor() const;
  /// Returns the lowest version with which the synchronization of `disk` may complete. A salvaged
  /// version above the read floor can be a discarded write that a higher one keeps from being
  /// disproved, so the highest version has to replace it.
  Version get_required_version(DiskId disk, bool is_exhaustive) const;
  /// False if each copy set has a verified member that holds nothing above `version`.
  bool can_be_saved_above(Version version) const;
  /// Returns the lowest version that a ballot may propose: the read floor, or a lower version of a
  /// verified member of `current` that is in every saving set. Precondition: there is a read floor.
  Version get_discard_floor() const;

  /// True if `disk` is salvaged, and the other members show that its version was not saved when
  /// they responded. It can then come from a freed slot.
  bool is_disproved(DiskId disk) const;
  /// True if only salvaged members have the version of `disk`, and it is not disproved.
  bool is_ambiguous(DiskId disk) const;

 private:
  /// True if the responses include every version that `copy_set` has saved, or nothing is left to
  /// wait for.
  bool has_witness(const DiskList& copy_set, const PresenceLookup& get_presence) const;
  /// True if two absent members of `current` can go on serving reads at an earlier epoch.
  bool can_be_served_elsewhere(const PresenceLookup& get_presence) const;
  /// True if `disk` has responded, and is neither salvaged nor a possible clone.
  bool is_reliable(DiskId disk) const;
  /// Returns those of `disks` that have not responded and have `presence`.
  DiskList list_absent_disks(std::span<const DiskId> disks, DiskPresence presence,
                             const PresenceLookup& get_presence) const;
  bool has_only_salvaged_holders(DiskId disk) const;
  /// Returns the highest version that all of `copy_set` can have held, if one was rolled back.
  Version get_highest_saved_version(const DiskList& copy_set) const;
};

}  // namespace evac
