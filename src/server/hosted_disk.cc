#include "server/hosted_disk.h"

#include "base/log.h"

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

TrustState HostedDisk::get_joining_state(const ExtentEntry& entry) const {
  const bool is_joining = is_loaded && !contains_disk(entry.current, id) &&
                          entry.get_join(id).revision >= start_revision;
  return is_joining ? TrustState::joining : TrustState::unverified;
}

bool HostedDisk::has_later_offer(ExtentId extent, Revision revision) const {
  const auto found = replicas.find(extent);
  return found != replicas.end() && revision < found->second->offer_revision;
}

void HostedDisk::apply_entry(ExtentId extent, const ExtentEntry& entry, Revision revision,
                             TrustState initial_state) {
  EVAC_CHECK(entry.has_member(id));
  if (has_later_offer(extent, revision)) return;
  std::shared_ptr<Replica>& replica = replicas[extent];
  if (!replica) replica = std::make_shared<Replica>(extent, initial_state, start_revision);
  if (entry.epoch <= replica->entry.epoch) return;
  EVAC_CHECK(!store->has_former_join(extent, entry.get_join(id)));
  store->join_extent(extent, entry.get_join(id));
  replica->cancel_synchronization();
  replica->entry = entry;
  replica->entry_revision = revision;
  if (!entry.is_moving()) replica->unread_blocks = std::vector<bool>();
  // A member of any copy set can have lost an acknowledged write before this process started.
  if (!replica->trust_.is_verified() && (contains_disk(entry.current, id) || !is_loaded)) {
    record_trust_change(*replica);
  }
}

void HostedDisk::apply_offer(ExtentId extent, const ExtentEntry& entry, Revision revision) {
  apply_entry(extent, entry, revision, get_joining_state(entry));
  Replica& replica = *replicas.at(extent);
  replica.offer_revision = std::max(replica.offer_revision, revision);
  mirror.record_offer(extent, replica.offer_revision);
}

void HostedDisk::drop_replica(ExtentId extent, Revision revision) {
  const auto found = replicas.find(extent);
  if (found == replicas.end() || has_later_offer(extent, revision)) return;
  found->second->cancel_synchronization();
  found->second->entry = {};
  replicas.erase(found);
  unverified_extents.erase(extent);
}

void HostedDisk::free_copy(const FreeingProof& proof) {
  EVAC_CHECK(proof.get_disk() == id && !replicas.contains(proof.get_extent()));
  log_message(LogLevel::debug, "freeing a copy: disk={} extent={} revision={} reason={}", id,
              proof.get_extent(), proof.get_revision(), std::to_underlying(proof.get_reason()));
  store->drop_extent(proof.get_extent());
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

void HostedDisk::complete_synchronization(Replica& replica, Epoch epoch,
                                          std::set<uint32_t> missing_indices) {
  EVAC_CHECK(epoch == replica.entry.epoch);
  replica.trust_.complete_synchronization(std::move(missing_indices));
  incarnation.record_change();
  record_trust_change(replica);
}

void HostedDisk::start_reversion(Replica& replica, Version version) {
  replica.trust_.start_reversion(version);
  record_trust_change(replica);
}

void HostedDisk::complete_reversion(Replica& replica, Revision revision) {
  replica.raise_peer_start_revision(revision);
  replica.trust_.complete_reversion();
  record_trust_change(replica);
}

bool HostedDisk::restore_verification(Replica& replica) {
  if (replica.trust_.get_state() != TrustState::continuous) return false;
  replica.trust_.restore_verification();
  record_trust_change(replica);
  return true;
}

void HostedDisk::record_trust_change(const Replica& replica) {
  const TrustState state = replica.trust_.get_state();
  if (state == TrustState::verified) {
    unverified_extents.erase(replica.extent);
    record_completeness();
    return;
  }
  unverified_extents.insert(replica.extent);
  // Only a member of `current` can be continuous after a restart. A reverting one can have
  // synchronized for a cutover that is still to come.
  if (state == TrustState::reverting ||
      (state != TrustState::continuous && contains_disk(replica.entry.current, id))) {
    continuity.set_complete(false);
  }
  degraded.notify_all();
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
