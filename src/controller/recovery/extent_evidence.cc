#include "controller/recovery/extent_evidence.h"

#include "map/entry_lineage.h"
#include "map/quorum.h"

namespace evac {
namespace {

/// Makes every synchronization until the next cutover wait for a witness of `disks`.
void add_merged_set(ExtentEntry& entry, const ReplicaSet& disks) {
  if (!entry.next) entry.next = entry.current;
  entry.is_merging = true;
  if (std::ranges::count(entry.get_copy_sets(), disks) == 0) entry.retained.push_back(disks);
}

ReplicaSet fill_replica_set(DiskTable& table, const DiskList& holders) {
  ReplicaSet disks;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    disks[index] =
        index < holders.size() ? holders[index] : table.get_filler(index - holders.size());
  }
  std::ranges::sort(disks);
  return disks;
}

/// True if one of `disks` is in the write set of `entry`, and has the same join epoch in `later`.
bool has_continuing_member(const ExtentEntry& entry, const ExtentEntry& later,
                           const ReplicaSet& disks) {
  return std::ranges::any_of(disks, [&](DiskId disk) {
    return contains_disk(entry.get_write_set(), disk) &&
           entry.get_join_epoch(disk) == later.get_join_epoch(disk);
  });
}

/// True if a disk of the write set of `entry` has taken part in a cutover between the two epochs.
/// A disk follows only one history of a rolled-back map.
bool has_common_cutover(const ExtentEntry& entry, const ExtentEntry& later) {
  const auto is_new = [&](DiskId disk) { return later.get_join_epoch(disk) >= entry.epoch; };
  return std::ranges::any_of(later.current, is_new) &&
         has_continuing_member(entry, later, later.current);
}

/// True if both entries name an id that can denote two disks, so that a common member proves no
/// common history, and nothing else proves one.
bool has_ambiguous_member(const ExtentEvidence::Context& context, const ExtentEntry& entry,
                          const ExtentEntry& later) {
  const auto is_ambiguous = [&](DiskId disk) {
    return context.reused_ids.contains(disk) && later.has_member(disk);
  };
  return std::ranges::any_of(entry.get_members(), is_ambiguous) &&
         !includes_copy_sets(later, entry);
}

}  // namespace

void ExtentEvidence::add_holding(uint32_t source_index, ExtentHolding holding) {
  Claim& claim = claims_.emplace_back(source_index, kNoEntry, holding.has_data, holding.join_epoch);
  if (!holding.entry) return;
  claim.former_sealed_end = std::exchange(holding.entry->former_sealed_end, std::nullopt);
  claim.entry_index =
      static_cast<uint16_t>(std::ranges::find(entries_, *holding.entry) - entries_.begin());
  if (claim.entry_index == entries_.size()) entries_.push_back(*std::move(holding.entry));
}

bool ExtentEvidence::has_data() const { return std::ranges::any_of(claims_, &Claim::has_data); }

bool ExtentEvidence::is_intact(const Context& context) const {
  const auto is_present = [&](const Claim& claim) {
    return context.table.get_disk(context.source_ids[claim.source_index]).is_present;
  };
  return std::cmp_greater_equal(std::ranges::count_if(claims_, is_present), kReplicaCount);
}

const ExtentEntry* ExtentEvidence::find_entry(const Claim& claim) const {
  return claim.entry_index != kNoEntry ? &entries_[claim.entry_index] : nullptr;
}

bool ExtentEvidence::is_included(const Context& context, const ExtentEntry& entry,
                                 const Claim& claim) const {
  return compare_lineage(entry, *find_entry(claim), context.source_ids[claim.source_index]) ==
         Lineage::included;
}

bool ExtentEvidence::has_followed_snapshots(const Context& context, const Claim& claim) {
  if (!context.snapshot_limit) return true;
  if (claim.former_sealed_end) return *context.snapshot_limit < *claim.former_sealed_end;
  const auto sealed_end = context.sealed_ends->find(claim.source_index);
  return sealed_end != context.sealed_ends->end() && *context.snapshot_limit < sealed_end->second;
}

bool ExtentEvidence::has_claim(const Context& context, DiskId id) const {
  return std::ranges::any_of(
      claims_, [&](const Claim& claim) { return context.source_ids[claim.source_index] == id; });
}

bool ExtentEvidence::lacks_copy(const Context& context, DiskId id) const {
  const DiskTable::Disk& disk = context.table.get_disk(id);
  // A rolled-back map can list an absent member as empty.
  return (disk.is_present || disk.record.presence == DiskPresence::removed) &&
         !disk.record.is_unreconciled && !has_claim(context, id) &&
         !context.reused_ids.contains(id);
}

bool ExtentEvidence::was_freed_by_member(const Context& context) const {
  const auto latest = std::ranges::max_element(entries_, {}, &ExtentEntry::epoch);
  return latest != entries_.end() &&
         std::ranges::any_of(latest->current, [&](DiskId id) { return lacks_copy(context, id); });
}

bool ExtentEvidence::has_former_member(const Context& context, const ExtentEntry& entry,
                                       const ExtentEntry& later) const {
  const auto claim_count =
      std::ranges::count_if(entry.current, [&](DiskId id) { return has_claim(context, id); });
  // A rolled-back map can have removed a member, so a majority of claims outweighs that. So do the
  // member changes of `later`: its moves can have replaced every member that would be foreign.
  const auto has_left = [&](DiskId id) {
    return lacks_copy(context, id) &&
           (context.table.get_disk(id).is_present || later.member_changes.empty());
  };
  return std::cmp_less(claim_count, kMajority) && std::ranges::any_of(entry.current, has_left);
}

bool ExtentEvidence::has_excluded_write_set(const Context& context, const ExtentEntry& entry,
                                            const ExtentEntry& later) const {
  const auto is_excluded = [&](const Claim& claim) {
    const DiskId disk = context.source_ids[claim.source_index];
    const ExtentEntry* stored = find_entry(claim);
    return stored != nullptr && stored->epoch == entry.epoch &&
           contains_disk(entry.get_write_set(), disk) && !later.has_member(disk);
  };
  return share_majority(entry.current, entry.get_write_set()) &&
         std::cmp_equal(std::ranges::count_if(claims_, is_excluded), kReplicaCount);
}

const ExtentEntry& ExtentEvidence::get_latest_entry() const {
  return *std::ranges::max_element(entries_, {}, &ExtentEntry::epoch);
}

bool ExtentEvidence::is_unlisted(const Context& context, const Claim& claim) const {
  const DiskId disk = context.source_ids[claim.source_index];
  if (find_entry(claim) != nullptr || !has_entry() || !context.table.get_disk(disk).is_present) {
    return false;
  }
  const ExtentEntry& latest = get_latest_entry();
  return !latest.has_member(disk) ||
         (claim.join_epoch &&
          (*claim.join_epoch > latest.epoch || *claim.join_epoch < latest.get_join_epoch(disk)));
}

size_t ExtentEvidence::count_unlisted_claims(const Context& context) const {
  return std::ranges::count_if(claims_,
                               [&](const Claim& claim) { return is_unlisted(context, claim); });
}

/// A membership that began before the latest entry has ended, unless it is of another history. That
/// history has a whole write set outside the entry, or a rebuild has missed the disk.
bool ExtentEvidence::is_unlisted_claim_superseded(const Context& context,
                                                  const Claim& claim) const {
  if (!claim.join_epoch) return false;
  const ExtentEntry& latest = get_latest_entry();
  if (precedes_accepted_loss(latest, {*claim.join_epoch})) return true;
  const auto may_follow_entry = [&](const Claim& other) {
    return is_unlisted(context, other) && (!other.join_epoch || *other.join_epoch > latest.epoch);
  };
  return !context.has_missing_disk && count_unlisted_claims(context) < kReplicaCount &&
         !context.table.get_disk(context.source_ids[claim.source_index]).was_unreconciled &&
         std::ranges::none_of(claims_, may_follow_entry);
}

/// A disk that was online has freed the extents that had left it. Two such holders that are no
/// later members than the third have all of its acknowledged writes, so that one is left out
/// whether or not it was replaced.
bool ExtentEvidence::is_absent_holder_superseded(const Context& context, const Claim& claim) const {
  const auto get_disk = [&](const Claim& holder) -> const DiskTable::Disk& {
    return context.table.get_disk(context.source_ids[holder.source_index]);
  };
  const auto was_absent = [&](const Claim& holder) { return !get_disk(holder).was_online; };
  const auto is_complete = [&](const Claim& other) {
    return !was_absent(other) && get_disk(other).is_present && other.join_epoch &&
           other.join_epoch <= claim.join_epoch;
  };
  // Another history of a rolled-back map would have a whole write set outside the online holders.
  return was_absent(claim) && !get_disk(claim).was_unreconciled &&
         context.has_copy_of_every_write && context.missing_server_count < kMajority &&
         std::ranges::count_if(claims_, was_absent) == 1 &&
         std::cmp_greater_equal(std::ranges::count_if(claims_, is_complete), kMajority);
}

bool ExtentEvidence::has_unknown_membership(const Context& context) const {
  const auto is_any_holder = [&](const Claim& claim) { return is_holder(context, claim); };
  if (!has_entry()) {
    const size_t holder_count = std::ranges::count_if(claims_, is_any_holder);
    const auto may_be_replaced = [&](const Claim& claim) {
      return is_any_holder(claim) &&
             !context.table.get_disk(context.source_ids[claim.source_index]).was_online;
    };
    return holder_count > kReplicaCount ||
           (holder_count >= kMajority && context.may_lack_unlisted_member &&
            std::ranges::any_of(claims_, may_be_replaced));
  }
  const ExtentEntry& latest = get_latest_entry();
  const auto count_current_claims = [&](bool has_stored_entry) -> size_t {
    return std::ranges::count_if(claims_, [&](const Claim& claim) {
      return (find_entry(claim) != nullptr) == has_stored_entry &&
             contains_disk(latest.current, context.source_ids[claim.source_index]);
    });
  };
  // The target of a move can store data before any disk has the entry of that transition. The
  // members that stay store or erase their entries before its cutover.
  const bool precedes_cutover = count_current_claims(true) >= kMajority &&
                                count_current_claims(false) == 0 &&
                                count_unlisted_claims(context) < kReplicaCount;
  return std::ranges::any_of(claims_, [&](const Claim& claim) {
    return is_unlisted(context, claim) && is_holder(context, claim) &&
           !(precedes_cutover && claim.join_epoch > latest.epoch);
  });
}

/// A higher epoch alone proves nothing, because a rolled-back map can have issued it. A disk that
/// took part in the claim's entry has to store it or to have taken part in its cutover, or it has
/// to descend from that entry or follow an accepted loss, unless the claim's entry has been
/// replaced in its own history.
bool ExtentEvidence::is_superseded(const Context& context, const Claim& claim) const {
  if (!has_entry()) return is_absent_holder_superseded(context, claim);
  const ExtentEntry* entry = find_entry(claim);
  if (entry == nullptr) {
    return is_unlisted(context, claim) && is_unlisted_claim_superseded(context, claim);
  }
  return std::ranges::any_of(claims_, [&](const Claim& other) {
    const ExtentEntry* later = find_entry(other);
    if (later == nullptr || later->epoch <= entry->epoch || !is_included(context, *later, claim) ||
        later->has_member(context.source_ids[claim.source_index])) {
      return false;
    }
    if (precedes_accepted_loss(*later, *entry)) return true;
    return !has_excluded_write_set(context, *entry, *later) &&
           !has_ambiguous_member(context, *entry, *later) &&
           (contains_disk(entry->current, context.source_ids[other.source_index]) ||
            descends_from(*later, *entry) || has_common_cutover(*entry, *later) ||
            (has_former_member(context, *entry, *later) && !has_foreign_member(*later, *entry)));
  });
}

bool ExtentEvidence::is_holder(const Context& context, const Claim& claim) const {
  return context.table.get_disk(context.source_ids[claim.source_index]).is_present &&
         !is_superseded(context, claim);
}

bool ExtentEvidence::has_diverged_histories(const Context& context) const {
  if (entries_.size() < 2) return false;
  const ExtentEntry& latest = get_latest_entry();
  return std::ranges::any_of(claims_, [&](const Claim& claim) {
    const ExtentEntry* stored = find_entry(claim);
    // An earlier reconciliation has taken in the copies that `latest` includes.
    if (stored == nullptr || !claim.has_data || !is_holder(context, claim) ||
        is_included(context, latest, claim)) {
      return false;
    }
    return std::ranges::any_of(entries_, [&](const ExtentEntry& later) {
      return later.epoch > stored->epoch &&
             has_diverged(later, *stored, later.epoch < context.first_unwritten_epoch,
                          context.source_ids[claim.source_index]);
    });
  });
}

bool ExtentEvidence::has_unrelated_copy(const Context& context) const {
  if (has_unknown_membership(context)) return true;
  if (entries_.size() < 2) return false;
  const ExtentEntry& latest = get_latest_entry();
  return std::ranges::any_of(claims_, [&](const Claim& claim) {
    const ExtentEntry* stored = find_entry(claim);
    if (stored == nullptr || !claim.has_data || !is_included(context, latest, claim)) return false;
    const bool has_common_member = latest.has_member(context.source_ids[claim.source_index]) ||
                                   has_continuing_member(*stored, latest, latest.get_write_set());
    return (!has_common_member || has_ambiguous_member(context, *stored, latest)) &&
           is_holder(context, claim);
  });
}

void ExtentEvidence::set_origins(const Context& context, const DiskList& holders,
                                 ExtentEntry& entry) const {
  entry.origins.clear();
  if (holders.empty()) return;
  EntryOrigin origin{Epoch::none, {holders.begin(), holders.end()}};
  if (entries_.empty()) return add_origin(entry, origin);
  for (const ExtentEntry& stored : entries_) {
    origin.epoch = stored.epoch;
    add_origin(entry, origin);
    // A disk that is missing, or is rolled back later, can have an entry of any earlier history.
    for (const EntryOrigin& earlier : stored.origins) add_origin(entry, earlier);
  }
  for (EntryOrigin& known : entry.origins) {
    known.last_covered_disk = std::max(known.last_covered_disk, context.last_covered_disk);
  }
}

bool ExtentEvidence::needs_merge(const Context& context, const ExtentEntry& latest,
                                 const Claim& claim) const {
  if (!is_holder(context, claim)) return false;
  return !latest.has_member(context.source_ids[claim.source_index]) ||
         (claim.has_data && find_entry(claim) != nullptr && !is_included(context, latest, claim));
}

bool ExtentEvidence::can_answer_for(const Context& context, const ExtentEntry& latest,
                                    const ReplicaSet& copy_set, DiskId id) const {
  const DiskTable::Disk& disk = context.table.get_disk(id);
  if (context.reused_ids.contains(id)) return false;
  if (!disk.is_present) {
    return disk.record.presence != DiskPresence::removed &&
           latest.get_join_epoch(id) == Epoch::none;
  }
  return std::ranges::any_of(claims_, [&](const Claim& claim) {
    const ExtentEntry* stored = find_entry(claim);
    return context.source_ids[claim.source_index] == id && stored != nullptr &&
           std::ranges::count(stored->get_copy_sets(), copy_set) > 0 &&
           needs_merge(context, latest, claim);
  });
}

/// The other members of the holder's sets become members too, so that they keep their copies until
/// the cutover, and can replace a holder that fails before it.
void ExtentEvidence::add_merged_sets(const Context& context, const ExtentEntry& latest,
                                     const Claim& claim, ExtentEntry& entry) const {
  const DiskId holder = context.source_ids[claim.source_index];
  const ExtentEntry* stored = find_entry(claim);
  if (stored == nullptr || !stored->has_member(holder)) {
    return add_merged_set(entry, fill_replica_set(context.table, {holder}));
  }
  for (const ReplicaSet& copy_set : stored->get_copy_sets()) {
    if (!contains_disk(copy_set, holder)) continue;
    DiskList disks;
    for (const DiskId disk : copy_set) {
      if (disk != holder && !can_answer_for(context, latest, copy_set, disk)) continue;
      disks.push_back(disk);
      // An absent disk can still have a copy from before its join.
      const ReplicaJoin join = stored->get_join(disk);
      if (!context.table.get_disk(disk).is_present && !entry.has_member(disk) &&
          join.epoch != Epoch::none && entry.get_join_epoch(disk) == Epoch::none) {
        entry.joins.push_back({disk, join.epoch, join.revision});
      }
    }
    add_merged_set(entry, fill_replica_set(context.table, disks));
  }
}

ExtentEntry ExtentEvidence::resolve_entry(const Context& context,
                                          const ExtentEntry* previous) const {
  DiskTable& table = context.table;
  DiskList holders;
  DiskList witnesses;
  const ExtentEntry* latest = nullptr;
  bool was_unconfirmed = previous != nullptr;
  bool has_new_holder = previous == nullptr;
  for (const Claim& claim : claims_) {
    const DiskId disk = context.source_ids[claim.source_index];
    if (!is_holder(context, claim)) continue;
    holders.push_back(disk);
    has_new_holder = has_new_holder || !previous->has_member(disk);
    const ExtentEntry* entry = find_entry(claim);
    if (entry == nullptr) continue;
    if (table.get_disk(disk).is_witness && has_followed_snapshots(context, claim)) {
      witnesses.push_back(disk);
    }
    was_unconfirmed |= entry->is_unconfirmed;
    if (latest == nullptr || entry->epoch > latest->epoch) latest = entry;
  }

  const auto has_present_member = [&](const ReplicaSet& disks) {
    return std::ranges::any_of(disks, [&](DiskId id) { return table.get_disk(id).is_present; });
  };
  const auto is_witnessed = [&](const ReplicaSet& disks) {
    const auto is_witness = [&](DiskId id) { return contains_disk(witnesses, id); };
    return std::cmp_greater_equal(std::ranges::count_if(disks, is_witness), kMajority);
  };
  // An extent cannot leave its disks without a majority of them erasing their records of it.
  const auto is_current = [&](const ExtentEntry& entry) {
    return context.has_copy_of_unconfirmed_writes ||
           (context.has_copy_of_every_write && !was_unconfirmed) ||
           (is_witnessed(entry.current) && is_witnessed(entry.get_write_set()));
  };
  DiskList absent_holders;
  for (const DiskId disk : previous != nullptr ? previous->get_members() : DiskList()) {
    if (!table.get_disk(disk).is_present && !table.get_disk(disk).record.is_lost()) {
      absent_holders.push_back(disk);
    }
  }
  const bool may_lack_history = std::ranges::any_of(
      absent_holders, [&](DiskId disk) { return latest != nullptr && !latest->has_member(disk); });
  const bool is_confirmed =
      !context.is_layout_unknown && !has_diverged_histories(context) &&
      !has_unrelated_copy(context) &&
      ((has_new_holder && !may_lack_history) || context.has_copy_of_unconfirmed_writes) &&
      (latest == nullptr ? holders.size() >= kMajority
                         : is_current(*latest) &&
                               std::ranges::all_of(latest->get_copy_sets(), has_present_member));

  ExtentEntry entry = latest != nullptr ? *latest : ExtentEntry();
  set_origins(context, holders, entry);
  // A disk drops the copy that precedes its join, and `latest` may lack the writes of that copy.
  for (const Claim& claim : claims_) {
    const ExtentEntry* stored = find_entry(claim);
    if (latest == nullptr ||
        (stored != nullptr ? is_included(context, *latest, claim) : !is_holder(context, claim))) {
      continue;
    }
    if (stored != nullptr && is_holder(context, claim)) merge_member_changes(entry, *stored);
    std::erase_if(entry.joins, [&](const MemberJoin& join) {
      return join.disk == context.source_ids[claim.source_index];
    });
  }
  if (latest == nullptr || !is_confirmed) {
    const bool has_equal_copies =
        holders.size() <= kReplicaCount &&
        (latest == nullptr || (entries_.size() == 1 && !latest->is_moving()));
    holders.insert(holders.end(), absent_holders.begin(), absent_holders.end());
    entry.current = fill_replica_set(table, holders);
    entry.next.reset();
    entry.retained.clear();
    entry.omitted_member = DiskId::none;
    entry.omitted_members.clear();
    entry.is_merging = false;
    for (const DiskId disk : holders) {
      if (has_equal_copies && entry.has_member(disk)) continue;
      add_merged_set(entry, fill_replica_set(table, {disk}));
    }
  } else {
    for (const Claim& claim : claims_) {
      if (needs_merge(context, *latest, claim)) add_merged_sets(context, *latest, claim, entry);
    }
  }
  entry.evicted.clear();
  entry.synchronized_members.clear();
  for (const ExtentEntry& stored : entries_) {
    if (stored.fence.version > entry.fence.version) entry.fence = stored.fence;
  }
  entry.is_unconfirmed = !is_confirmed;
  return entry;
}

}  // namespace evac
