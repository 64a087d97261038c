#include "server/membership.h"

#include "base/log.h"

namespace evac {
namespace {

/// The blocks can include writes that a takeover has discarded without this disk.
void drop_former_membership(HostedDisk& disk, ExtentId extent, const ExtentEntry& entry,
                            Revision revision) {
  // The cutover needed a synchronization, which the disk has therefore lost. Its empty replica must
  // not pass for an extent that was never written.
  if ((contains_disk(entry.current, disk.id) ||
       contains_disk(entry.synchronized_members, disk.id)) &&
      !disk.store->get_records().put_record(std::string(kSalvagedKey), "")) {
    log_message(LogLevel::warning, "cannot record a rollback: disk={} extent={}", disk.id, extent);
  }
  disk.apply_entry(extent, std::nullopt, revision, /*is_snapshot=*/false);
  disk.store->drop_extent(extent);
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

void prepare_entry_change(HostedDisk& disk, const ExtentUpdate& update, Revision revision) {
  const auto& [extent, entry] = update;
  const auto found = disk.replicas.find(extent);
  const Replica* replica = found != disk.replicas.end() ? found->second.get() : nullptr;
  if ((entry && entry->is_unconfirmed) ||
      (replica != nullptr && revision < replica->offer_revision))
    return;
  if (entry && has_former_membership(disk, extent, *entry))
    drop_former_membership(disk, extent, *entry, revision);
}

}  // namespace evac
