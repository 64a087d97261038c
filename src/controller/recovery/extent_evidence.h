#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "controller/recovery/disk_table.h"
#include "protocol/recovery_messages.h"

namespace evac {

using SealedEnds = boost::unordered_flat_map<uint32_t, Layer>;

/// What the present disks hold of one extent. docs/reference/map-format.md states the rules.
class ExtentEvidence {
 public:
  /// `source_index` numbers the inventories.
  void add_holding(uint32_t source_index, ExtentHolding holding);
  bool has_data() const;
  bool has_entry() const { return !entries_.empty(); }

  struct Context {
    DiskTable& table;
    /// By source index.
    std::span<const DiskId> source_ids;
    /// The missing disks are on too few servers to have all copies of a write.
    bool has_copy_of_every_write = false;
    /// That also holds for the extents that an earlier reconciliation left unconfirmed.
    bool has_copy_of_unconfirmed_writes = false;
    bool has_missing_disk = true;
    /// No extent is confirmed while the order of its volume's blocks is unknown.
    bool is_layout_unknown = false;
    /// No client has written to the volume under an entry with this epoch or a higher one.
    Epoch first_unwritten_epoch{UINT64_MAX};
    /// See EntryOrigin.
    DiskId last_covered_disk = DiskId::none;
    /// The ids that two histories of the map have given to different disks.
    std::set<DiskId> reused_ids;
    /// Of the volume's latest snapshot that can have writes of the extent. `sealed_ends` is set
    /// with it; see VolumeEvidence.
    std::optional<Layer> snapshot_limit;
    const SealedEnds* sealed_ends = nullptr;
    /// A missing disk can be a member, and the volume's holders would store entries if they had
    /// space.
    bool may_lack_unlisted_member = false;
    size_t missing_server_count = 0;
  };

  /// Returns the extent's entry, without an epoch. `previous` is its unconfirmed entry if the map
  /// serves and has one.
  ExtentEntry resolve_entry(const Context& context, const ExtentEntry* previous = nullptr) const;

  /// True if the holders have two histories that cannot be merged, which leaves the extent
  /// unconfirmed.
  bool has_diverged_histories(const Context& context) const;
  /// True if a holder's copy is either outdated or from another history of a rolled-back map. That
  /// also leaves the extent unconfirmed, but a missing disk can prove the former.
  bool has_unrelated_copy(const Context& context) const;

  /// True if a member of the latest entry is known to have erased its record of the extent.
  bool was_freed_by_member(const Context& context) const;
  /// True if three disks that are not removed record the extent, which a purge makes them erase.
  bool is_intact(const Context& context) const;

  /// Calls `visitor(source_index, entry)` for each disk with data. `entry` can be null.
  void visit_data_holders(auto visitor) const {
    for (const Claim& claim : claims_) {
      if (claim.has_data) visitor(claim.source_index, find_entry(claim));
    }
  }

 private:
  static constexpr uint16_t kNoEntry = UINT16_MAX;

  struct Claim {
    uint32_t source_index = 0;
    uint16_t entry_index = kNoEntry;
    bool has_data = false;
    /// As in ExtentHolding.
    std::optional<Epoch> join_epoch;
    /// Taken from the claim's entry.
    std::optional<Layer> former_sealed_end;
  };

  const ExtentEntry* find_entry(const Claim& claim) const;
  /// Precondition: `claim` has an entry. True if its lineage with `entry` is Lineage::included.
  bool is_included(const Context& context, const ExtentEntry& entry, const Claim& claim) const;
  /// False if the disk can have been absent when the latest snapshot was taken, so that absent
  /// disks can have replaced it and hold that snapshot's blocks.
  static bool has_followed_snapshots(const Context& context, const Claim& claim);
  bool has_claim(const Context& context, DiskId id) const;
  /// True if the disk `id` is known to have no copy of the extent.
  bool lacks_copy(const Context& context, DiskId id) const;
  /// True if a member of `entry.current` is known to have left the extent in the history of
  /// `later`, and at most one has it.
  bool has_former_member(const Context& context, const ExtentEntry& entry,
                         const ExtentEntry& later) const;
  /// True if the whole write set of `entry`, with a majority of its `current`, still stores it and
  /// is outside `later`, which then cannot have its writes.
  bool has_excluded_write_set(const Context& context, const ExtentEntry& entry,
                              const ExtentEntry& later) const;
  /// Precondition: `has_entry()`.
  const ExtentEntry& get_latest_entry() const;
  /// True if `claim` has no entry, and its data is of no membership that the latest entry records.
  bool is_unlisted(const Context& context, const Claim& claim) const;
  size_t count_unlisted_claims(const Context& context) const;
  /// Precondition: `is_unlisted(context, claim)`.
  bool is_unlisted_claim_superseded(const Context& context, const Claim& claim) const;
  /// Precondition: `!has_entry()`.
  bool is_absent_holder_superseded(const Context& context, const Claim& claim) const;
  /// True if a holder without an entry can be a former member as well as a present one.
  bool has_unknown_membership(const Context& context) const;
  bool is_superseded(const Context& context, const Claim& claim) const;
  bool is_holder(const Context& context, const Claim& claim) const;
  void set_origins(const Context& context, const DiskList& holders, ExtentEntry& entry) const;
  /// True if `claim` is of a holder whose versions the copy sets of `latest` can lack.
  bool needs_merge(const Context& context, const ExtentEntry& latest, const Claim& claim) const;
  /// True if the disk `id` can be a witness of `copy_set`, which is of an entry that is merged into
  /// `latest`.
  bool can_answer_for(const Context& context, const ExtentEntry& latest, const ReplicaSet& copy_set,
                      DiskId id) const;
  void add_merged_sets(const Context& context, const ExtentEntry& latest, const Claim& claim,
                       ExtentEntry& entry) const;

  /// The distinct entries of the claims. Usually all disks have the same.
  boost::container::small_vector<ExtentEntry, 1> entries_;
  boost::container::small_vector<Claim, kReplicaCount> claims_;
};

}  // namespace evac
