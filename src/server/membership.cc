#include "server/membership.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/log.h"
#include "server/copy/former_copies.h"

namespace evac {
namespace {

void record_rollback(HostedDisk& disk, ExtentId extent, std::string_view key) {
  if (disk.store->get_records().put_record(std::string(key), "")) return;
  log_message(LogLevel::warning, "cannot record a rollback: disk={} extent={}", disk.id, extent);
}

/// The blocks can include writes that a takeover has discarded without this disk.
void drop_former_membership(HostedDisk& disk, const ExtentEntry& entry, const FreeingProof& proof) {
  // The cutover needed a synchronization, which the disk has therefore lost. Its empty replica must
  // not pass for an extent that was never written.
  if (contains_disk(entry.current, disk.id) || contains_disk(entry.synchronized_members, disk.id)) {
    record_rollback(disk, proof.get_extent(), kSalvagedKey);
  }
  disk.drop_replica(proof.get_extent(), proof.get_revision());
  disk.free_copy(proof);
}

/// True if the disk is in `current` of `stored`, or of `entry` after a cutover that it has not
/// stored. That cutover has followed a synchronization, which verifies every new member.
bool has_been_current(const HostedDisk& disk, const ExtentEntry& stored, const ExtentEntry& entry) {
  return contains_disk(stored.current, disk.id) || contains_disk(entry.current, disk.id);
}

/// True if the disk has migrated blocks of `extent` that can precede its join. Format 2 recorded no
/// revision of a join, so only a stored entry proves which membership they belong to.
bool has_ambiguous_join(const HostedDisk& disk, ExtentId extent, const ExtentEntry& entry) {
  const ReplicaJoin join = entry.get_join(disk.id);
  return join.revision == Revision::none &&
         disk.store->has_former_join(extent, {join.epoch, Revision{UINT64_MAX}});
}

/// Compares an entry of the disk's first snapshot with what earlier processes have stored.
TrustState compare_stored_entry(HostedDisk& disk, const ClusterRecord& cluster, ExtentId extent,
                                const ExtentEntry& entry) {
  const std::optional<ExtentEntry> stored = disk.mirror.find_stored_entry(extent);
  if (!stored && has_ambiguous_join(disk, extent, entry))
    record_rollback(disk, extent, kSalvagedKey);
  const bool may_precede_synchronization =
      contains_disk(entry.synchronized_members, disk.id) &&
      !(stored && contains_disk(stored->synchronized_members, disk.id));
  const bool may_be_incomplete_clone = disk.store->is_relocated() &&
                                       contains_disk(entry.current, disk.id) &&
                                       !(stored && contains_disk(stored->current, disk.id));
  if (may_precede_synchronization || may_be_incomplete_clone) {
    record_rollback(disk, extent, kRelocatedKey);
  }
  // A rebuilt map can merge several histories.
  const bool is_same_history = stored && disk.store->get_map_revision() >= cluster.revision_base &&
                               !stored->is_unconfirmed && stored->origins == entry.origins;
  return is_same_history && disk.continuity.is_complete() && has_been_current(disk, *stored, entry)
             ? TrustState::continuous
             : TrustState::unverified;
}

/// Returns the trust state of the replica that `change` creates, if it does. Returns nothing if the
/// disk keeps its copy without serving it. Call it before the mirror stores the new entry.
std::optional<TrustState> prepare_entry_change(HostedDisk& disk, const ClusterRecord& cluster,
                                               const HeartbeatRequest::Response& update,
                                               bool is_snapshot, const ExtentUpdate& change) {
  const auto& [extent, entry] = change;
  const bool is_included = disk.mirror.find_lineage(change) == Lineage::included;
  if (is_included && update_former_copy(disk, change, update.revision)) return std::nullopt;
  if (!entry || entry->is_unconfirmed || !entry->has_member(disk.id) ||
      disk.has_later_offer(extent, update.revision)) {
    return TrustState::unverified;
  }
  if (has_former_membership(disk, extent, *entry)) {
    const std::optional<FreeingProof> proof = disk.mirror.prove_rejoin(change, update.revision);
    if (!proof) return std::nullopt;
    drop_former_membership(disk, *entry, *proof);
  } else if (!disk.is_loaded && is_included) {
    return compare_stored_entry(disk, cluster, extent, *entry);
  }
  // No earlier process can have acknowledged a write to an extent created after the first view.
  if (entry->epoch == Epoch::first && !is_snapshot) return TrustState::verified;
  return disk.get_joining_state(*entry);
}

/// Drops the replicas that an earlier view of the same history has created and a snapshot omits.
/// Their data stays until the map proves that it was moved or purged.
void drop_unlisted_replicas(HostedDisk& disk, const HeartbeatRequest::Response& snapshot) {
  boost::unordered_flat_set<ExtentId> listed;
  for (const ExtentUpdate& update : snapshot.extents) listed.insert(update.extent);
  std::vector<ExtentId> unlisted;
  for (const auto& [extent, replica] : disk.replicas) {
    if (!listed.contains(extent)) unlisted.push_back(extent);
  }
  for (const ExtentId extent : unlisted) disk.drop_replica(extent, snapshot.revision);
}

void update_replica(HostedDisk& disk, const ExtentUpdate& change, Revision revision,
                    std::optional<TrustState> initial_state) {
  const auto& [extent, entry] = change;
  disk.refused_joins.erase(extent);
  if (entry && entry->is_unconfirmed) return;
  const bool is_member = entry && entry->has_member(disk.id);
  const bool is_assigned = initial_state && !disk.mirror.is_unassigned(extent);
  if (is_member && is_assigned) {
    disk.apply_entry(extent, *entry, revision, *initial_state);
    return;
  }
  if (is_member && !initial_state) disk.refused_joins.emplace(extent, *entry);
  if (entry && is_assigned && disk.replicas.contains(extent)) {
    disk.record_redirect(extent, {*entry, revision});
  }
  disk.drop_replica(extent, revision);
}

}  // namespace

bool has_former_membership(const HostedDisk& disk, ExtentId extent, const ExtentEntry& entry) {
  const ReplicaJoin join = entry.get_join(disk.id);
  if (join.epoch == Epoch::none || !entry.has_member(disk.id)) return false;
  if (disk.store->has_former_join(extent, join)) return true;
  const auto replica = disk.replicas.find(extent);
  const Epoch known_epoch = replica != disk.replicas.end() ? replica->second->entry.epoch
                                                           : disk.mirror.get_stored_epoch(extent);
  return known_epoch != Epoch::none && known_epoch < join.epoch;
}

void update_memberships(HostedDisk& disk, const ClusterRecord& cluster,
                        const HeartbeatRequest::Response& update, bool is_snapshot) {
  std::vector<std::optional<TrustState>> initial_states;
  initial_states.reserve(update.extents.size());
  std::set<ExtentId> kept_extents;
  for (const ExtentUpdate& change : update.extents) {
    if (!initial_states.emplace_back(
            prepare_entry_change(disk, cluster, update, is_snapshot, change))) {
      kept_extents.insert(change.extent);
    }
  }
  disk.store->raise_map_revision(update.revision);
  const std::vector<FreeingProof> proofs =
      disk.mirror.apply_update(update, is_snapshot, kept_extents);
  for (size_t index = 0; index < update.extents.size(); ++index) {
    update_replica(disk, update.extents[index], update.revision, initial_states[index]);
  }
  for (const FreeingProof& proof : proofs) {
    if (!disk.has_later_offer(proof.get_extent(), update.revision)) disk.free_copy(proof);
  }
  if (is_snapshot) drop_unlisted_replicas(disk, update);
}

}  // namespace evac
