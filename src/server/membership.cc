#include "server/membership.h"

#include "base/log.h"

namespace evac {
namespace {

void record_rollback(HostedDisk& disk, ExtentId extent, std::string_view key) {
  if (disk.store->get_records().put_record(std::string(key), "")) return;
  log_message(LogLevel::warning, "cannot record a rollback: disk={} extent={}", disk.id, extent);
}

/// The blocks can include writes that a takeover has discarded without this disk.
void drop_former_membership(HostedDisk& disk, ExtentId extent, const ExtentEntry& entry,
                            Revision revision) {
  // The cutover needed a synchronization, which the disk has therefore lost. Its empty replica must
  // not pass for an extent that was never written.
  if (contains_disk(entry.current, disk.id) || contains_disk(entry.synchronized_members, disk.id))
    record_rollback(disk, extent, kSalvagedKey);
  disk.apply_entry(extent, std::nullopt, revision, /*is_snapshot=*/false);
  disk.store->drop_extent(extent);
}

/// True if the last commit of the disk precedes the transition that added it to `entry`.
bool predates_join(const HostedDisk& disk, const ExtentEntry& entry) {
  const auto join = std::ranges::find(entry.joins, disk.id, &MemberJoin::disk);
  const Revision revision = disk.store->get_map_revision();
  // A salvage can lose the revision.
  return join != entry.joins.end() && revision != Revision::none && !disk.mirror.was_salvaged() &&
         std::max(revision, disk.mirror.get_offer_revision()) <= join->revision;
}

/// True if the transition that added the disk to `entry` has no revision, and the disk's contents
/// are from before format 3 too, so that nothing orders the two.
bool may_predate_join(const HostedDisk& disk, const ExtentEntry& entry) {
  const auto join = std::ranges::find(entry.joins, disk.id, &MemberJoin::disk);
  return join != entry.joins.end() && join->revision == Revision::none &&
         !disk.mirror.has_seen_format_3();
}

/// True if the disk is in `current` of `stored`, or of `entry` after a cutover that it has not
/// stored. That cutover has followed a synchronization, which verifies every new member.
bool has_been_current(const HostedDisk& disk, const ExtentEntry& stored, const ExtentEntry& entry) {
  return contains_disk(stored.current, disk.id) || contains_disk(entry.current, disk.id);
}

/// Compares an entry of the disk's first snapshot with what earlier processes have stored.
void compare_stored_entry(HostedDisk& disk, const ClusterRecord& cluster, ExtentId extent,
                          const ExtentEntry& entry, Revision revision) {
  const std::optional<ExtentEntry> stored = disk.mirror.find_stored_entry(extent);
  if (contains_disk(entry.synchronized_members, disk.id) &&
      !(stored && contains_disk(stored->synchronized_members, disk.id))) {
    record_rollback(disk, extent, kRelocatedKey);
  }
  // A rebuilt map can merge several histories.
  if (disk.store->get_map_revision() < cluster.revision_base) return;
  if (!stored) {
    if (disk.store->get_summary(extent).digest == 0) return;
    if (predates_join(disk, entry)) {
      drop_former_membership(disk, extent, entry, revision);
    } else if (may_predate_join(disk, entry)) {
      // The disk keeps its blocks, and the other members decide on those of fenced writers.
      record_rollback(disk, extent, kSalvagedKey);
    }
  } else if (disk.continuity.is_complete() && has_been_current(disk, *stored, entry) &&
             !stored->is_unconfirmed && stored->origins == entry.origins) {
    disk.continuous_extents.insert(extent);
  }
}

}  // namespace

bool has_former_membership(const HostedDisk& disk, ExtentId extent, const ExtentEntry& entry) {
  const Epoch join_epoch = entry.get_join_epoch(disk.id);
  if (join_epoch == Epoch::none || !entry.has_member(disk.id)) return false;
  const auto replica = disk.replicas.find(extent);
  const Epoch known_epoch = replica != disk.replicas.end() ? replica->second->entry.epoch
                                                           : disk.mirror.get_stored_epoch(extent);
  return known_epoch != Epoch::none && known_epoch < join_epoch;
}

void prepare_entry_change(HostedDisk& disk, const ClusterRecord& cluster,
                          const ExtentUpdate& update, Revision revision) {
  const auto& [extent, entry] = update;
  const auto found = disk.replicas.find(extent);
  const Replica* replica = found != disk.replicas.end() ? found->second.get() : nullptr;
  if ((entry && entry->is_unconfirmed) ||
      (replica != nullptr && revision < replica->offer_revision))
    return;
  if (entry && has_former_membership(disk, extent, *entry)) {
    drop_former_membership(disk, extent, *entry, revision);
  } else if (entry && !disk.is_loaded && entry->has_member(disk.id)) {
    compare_stored_entry(disk, cluster, extent, *entry, revision);
  }
}

}  // namespace evac
