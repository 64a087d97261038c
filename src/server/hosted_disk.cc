#include "server/hosted_disk.h"

namespace evac {
namespace {

constexpr size_t kMaximumRedirects = 1024;

}  // namespace

bool Replica::has_fenced_write(Generation generation) const {
  return std::ranges::any_of(admitted_writes, [&](const AdmittedWrite& write) {
    return write.generation != Generation::none && write.generation < generation;
  });
}

bool Replica::has_pending_write(uint64_t sequence, uint64_t stall_count) const {
  const auto oldest = std::ranges::find(admitted_writes, stall_count, &AdmittedWrite::stall_count);
  return oldest != admitted_writes.end() && oldest->sequence <= sequence;
}

bool Replica::are_blocks_verified(uint32_t first_index, uint32_t block_count) const {
  return is_verified || (!unverified_blocks.empty() &&
                         unverified_blocks.lower_bound(first_index) ==
                             unverified_blocks.lower_bound(first_index + block_count));
}

void Replica::cancel_synchronization() {
  const std::shared_ptr<SynchronizationJob> cancelled = std::move(job);
  if (!cancelled) return;
  cancelled->task.cancel_all();
  cancelled->result =
      make_error(ErrorCode::retry, "the entry or urgency of extent={} changed", extent);
  cancelled->ended.notify_all();
}

HostedDisk::~HostedDisk() {
  maintenance.cancel_all();
  for (const auto& [extent, replica] : replicas) replica->cancel_synchronization();
  if (on_close) on_close();
}

void HostedDisk::apply_entry(ExtentId extent, const std::optional<ExtentEntry>& entry,
                             Revision revision, bool is_snapshot) {
  const auto found = replicas.find(extent);
  if (found != replicas.end() && revision < found->second->offer_revision) return;
  if (!entry || !entry->has_member(id)) {
    if (found == replicas.end()) return;
    found->second->cancel_synchronization();
    found->second->entry = {};
    replicas.erase(found);
    unverified_extents.erase(extent);
    continuous_extents.erase(extent);
    if (!mirror.is_unassigned(extent)) store->drop_extent(extent);
    return;
  }

  std::shared_ptr<Replica> replica = found != replicas.end() ? found->second : nullptr;
  if (!replica) {
    replica = replicas[extent] = std::make_shared<Replica>();
    replica->extent = extent;
    replica->peer_start_revision = start_revision;
    // No earlier process can have acknowledged a write to an extent created after the first view.
    replica->is_verified = entry->epoch == Epoch::first && !is_snapshot;
  }
  if (entry->epoch <= replica->entry.epoch) return;
  replica->cancel_synchronization();
  replica->entry = *entry;
  replica->entry_revision = revision;
  if (!entry->is_moving()) replica->unread_blocks = std::vector<bool>();
  // A member of any copy set can have lost an acknowledged write before this process started.
  const bool is_current = contains_disk(entry->current, id);
  if (!replica->is_verified && (is_current || !is_loaded)) {
    unverified_extents.insert(extent);
    // Only a member of `current` can be continuous after a restart.
    if (is_current && !continuous_extents.contains(extent)) continuity.set_complete(false);
    degraded.notify_all();
  }
}

void HostedDisk::record_redirect(ExtentId extent, ObservedEntry observed) {
  if (!redirects.insert_or_assign(extent, std::move(observed)).second) return;
  redirect_order.push_back(extent);
  if (redirect_order.size() <= kMaximumRedirects) return;
  redirects.erase(redirect_order.front());
  redirect_order.pop_front();
}

bool HostedDisk::expedite_verification(ExtentId extent) {
  if (!unverified_extents.contains(extent)) return false;
  if (expedited_extents.emplace(extent, false).second) expedited.notify_all();
  return true;
}

void HostedDisk::record_failed_write(Replica& replica, Generation generation,
                                     const Block& block) const {
  if (generation == Generation::none ||
      !store->has_incomplete_write(replica.extent, block.version, block.index)) {
    return;
  }
  Version& highest_version = replica.failed_write_versions[{block.index, generation}];
  highest_version = std::max(highest_version, block.version);
}

Result<void> HostedDisk::check_failed_writes(Replica& replica, Generation generation,
                                             uint32_t first_index, uint32_t block_count) const {
  auto& versions = replica.failed_write_versions;
  const auto end = versions.lower_bound({first_index + block_count, Generation::none});
  for (auto write = versions.lower_bound({first_index, Generation::none}); write != end;) {
    const auto [index, write_generation] = write->first;
    if (write_generation >= generation) {
      ++write;
    } else if (store->has_incomplete_write(replica.extent, write->second, index)) {
      return make_error(ErrorCode::timeout,
                        "{} can still commit the failed write of version={} to extent={}", id,
                        write->second, replica.extent);
    } else {
      write = versions.erase(write);
    }
  }
  return {};
}

void HostedDisk::mark_verified(Replica& replica) {
  replica.is_verified = true;
  unverified_extents.erase(replica.extent);
  continuous_extents.erase(replica.extent);
  record_completeness();
}

void HostedDisk::mark_unverified(Replica& replica) {
  replica.is_verified = false;
  replica.unverified_blocks.clear();
  unverified_extents.insert(replica.extent);
  continuous_extents.erase(replica.extent);
  continuity.set_complete(false);
  degraded.notify_all();
}

bool HostedDisk::restore_verification(Replica& replica) {
  if (!continuous_extents.contains(replica.extent)) return false;
  mark_verified(replica);
  return true;
}

void HostedDisk::record_completeness() {
  if (is_loaded && unverified_extents.empty()) continuity.set_complete(true);
}

std::vector<ExtentId> HostedDisk::list_degraded_extents() const {
  std::vector<ExtentId> extents(unverified_extents.begin(), unverified_extents.end());
  for (const ExtentId extent : store->list_corrupt_extents()) {
    if (!unverified_extents.contains(extent)) extents.push_back(extent);
  }
  return extents;
}

}  // namespace evac
