#include "server/replica/disk_maintenance.h"

#include "base/backoff.h"
#include "base/log.h"
#include "protocol/table_set.h"
#include "server/copy/former_copies.h"
#include "server/copy/synchronizer.h"
#include "server/replica/full_replica_eviction.h"
#include "server/replica/scrubber.h"
#include "server/replica/trim_reclaimer.h"
#include "server/replica/version_reclaimer.h"

namespace evac {
namespace {

constexpr size_t kMaintainedExtentsInParallel = 16;
constexpr Duration kFirstMaintenanceRetryDelay = 20ms;
constexpr Duration kMaximumMaintenanceRetryDelay = 500ms;
constexpr Duration kReadQuorumTimeout = 50ms;
/// A prefetch, or a read whose caller has gone, marks a block as corrupt without a notification.
constexpr Duration kDamagePollInterval = 5s;
/// The peers of the unverified replicas are queried at this interval, plus a time for each replica.
constexpr Duration kCopyCountInterval = 1s;
constexpr Duration kCopyCountIntervalPerExtent = 1ms;
constexpr Duration kCopyCountTimeout = 500ms;

/// An unconfirmed or unassigned extent has no replica, so no peer has verified its blocks.
bool are_all_extents_verified(const HostedDisk& disk) {
  return disk.is_loaded && disk.unverified_extents.empty() &&
         std::ranges::all_of(disk.store->list_extents(),
                             [&](ExtentId extent) { return disk.replicas.contains(extent); });
}

Task<void> clear_salvage_mark(HostedDisk& disk) {
  // The first entries can show that the disk was rolled back, which also sets the mark.
  while (!disk.store->has_failed()) {
    co_await sleep_for(kMaximumMaintenanceRetryDelay);
    if (disk.store->has_unconfirmed_blocks() && are_all_extents_verified(disk)) {
      disk.store->confirm_blocks();
      disk.has_uncommitted_confirmation = true;
    }
    if (disk.has_uncommitted_confirmation && co_await disk.store->get_records().commit_records()) {
      disk.has_uncommitted_confirmation = false;
    }
  }
}

Task<void> synchronize_degraded_replicas(ShardState& shard, HostedDisk& disk) {
  Backoff backoff(kFirstMaintenanceRetryDelay);
  // A failure can last until an operator acts, so its repetitions are not logged.
  std::map<ExtentId, std::string> logged_errors;
  while (!disk.store->has_failed()) {
    const std::vector<ExtentId> extents = disk.list_degraded_extents();
    if (extents.empty()) {
      backoff = Backoff(kFirstMaintenanceRetryDelay);
      logged_errors.clear();
      co_await disk.degraded.wait_for(kDamagePollInterval);
      continue;
    }
    std::ignore = co_await run_concurrently(
        extents.size(), kMaintainedExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
          const auto found = disk.replicas.find(extents[index]);
          if (found == disk.replicas.end()) co_return {};
          const auto result = co_await synchronize_replica(
              shard, disk, found->second, IoPriority::repair, DiskId::none, TimePoint::max());
          if (result) co_return {};
          const Error& error = result.error();
          const bool is_warning =
              !is_transient(error.code) &&
              std::exchange(logged_errors[extents[index]], error.message) != error.message;
          log_message(is_warning ? LogLevel::warning : LogLevel::debug,
                      "synchronization failed: disk={} cause={}", disk.id, error.message);
          co_return {};
        });
    if (disk.unverified_extents.empty()) shard.view.get_report_signal().notify_all();
    co_await sleep_for(backoff.take_delay({kMaximumMaintenanceRetryDelay}));
  }
}

/// Returns true if two verified members of `current` respond in time, so that no read of the extent
/// waits for the verification of `replica`.
Task<bool> query_read_quorum(ShardState& shard, const Replica& replica) {
  const ObservedEntry observed{replica.entry,
                               std::max(shard.view.get_revision(), replica.offer_revision)};
  const ReplicaSet& current = observed.entry.current;
  TableSet tables;
  ReplicaRound round(shard.directory, replica.extent, observed);
  tables.request_tables(round, {current.begin(), current.end()}, {.is_estimate = true});
  const TimePoint deadline = get_now() + kReadQuorumTimeout;
  while (!tables.get_quorum(observed.entry).get_read_floor()) {
    if (round.get_pending_disks().empty() || !co_await round.wait_for_progress(deadline)) {
      co_return false;
    }
  }
  co_return true;
}

bool has_absent_member(const ShardState& shard, const Replica& replica) {
  return std::ranges::any_of(replica.entry.current, [&](DiskId member) {
    return shard.directory.get_presence(member, Revision::none) != DiskPresence::online;
  });
}

/// Only a verification for which reads wait may preempt the clients of other extents.
Task<void> verify_expedited_replica(ShardState& shard, HostedDisk& disk, ExtentId extent) {
  const auto is_unverified = [&] { return disk.unverified_extents.contains(extent); };
  const bool has_read_quorum =
      is_unverified() && co_await query_read_quorum(shard, *disk.replicas.at(extent));
  if (is_unverified() && !has_read_quorum) {
    // The reads would otherwise wait until the replica has copied all writes that it has missed.
    Replica& replica = *disk.replicas.at(extent);
    if (has_absent_member(shard, replica)) disk.restore_verification(replica);
  }
  if (is_unverified() &&
      (has_read_quorum ||
       !co_await synchronize_replica(shard, disk, disk.replicas.at(extent), IoPriority::critical,
                                     DiskId::none, TimePoint::max()))) {
    co_await sleep_for(kHeartbeatInterval);
  }
  disk.expedited_extents.erase(extent);
}

Task<void> verify_expedited_replicas(ShardState& shard, HostedDisk& disk) {
  for (TaskScope verifications;; co_await disk.expedited.wait()) {
    for (auto& [extent, has_started] : disk.expedited_extents) {
      if (std::exchange(has_started, true)) continue;
      verifications.spawn(verify_expedited_replica(shard, disk, extent));
    }
  }
}

/// Returns true if each copy set of `replica` has two other members that are verified. A new member
/// has to copy the whole extent, so it also counts the members of `current` that verify themselves.
Task<bool> query_second_copy(ShardState& shard, DiskId disk, const Replica& replica) {
  const ObservedEntry observed{replica.entry,
                               std::max(shard.view.get_revision(), replica.offer_revision)};
  const ExtentEntry& entry = observed.entry;
  TableSet tables;
  const auto is_copy = [&](DiskId member) {
    const auto table = tables.get_tables().find(member);
    return member != disk && table != tables.get_tables().end() &&
           (table->second.response.status.is_verified || table->second.response.is_joining ||
            !contains_disk(entry.current, disk));
  };
  const auto has_second_copy = [&](const ReplicaSet& members) {
    return !contains_disk(members, disk) ||
           std::cmp_greater_equal(std::ranges::count_if(members, is_copy), kMajority);
  };
  ReplicaRound round(shard.directory, replica.extent, observed);
  tables.request_tables(round, entry.get_members(), {.is_estimate = true});
  const TimePoint deadline = get_now() + kCopyCountTimeout;
  while (!std::ranges::all_of(entry.get_copy_sets(), has_second_copy)) {
    if (round.get_pending_disks().empty() || !co_await round.wait_for_progress(deadline)) {
      co_return round.get_redirect().has_value();
    }
  }
  co_return true;
}

/// While an extent has one verified copy, its verification outranks clients, and does not wait for
/// the synchronizations of other extents.
Task<void> verify_second_copies(ShardState& shard, HostedDisk& disk) {
  while (!disk.store->has_failed()) {
    while (disk.unverified_extents.empty()) co_await disk.degraded.wait();
    co_await sleep_for(kCopyCountInterval +
                       kCopyCountIntervalPerExtent * disk.unverified_extents.size());
    const std::vector<ExtentId> extents(disk.unverified_extents.begin(),
                                        disk.unverified_extents.end());
    std::ignore = co_await run_concurrently(
        extents.size(), kMaintainedExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
          const ExtentId extent = extents[index];
          const auto is_unverified = [&] { return disk.unverified_extents.contains(extent); };
          if (is_unverified() &&
              !co_await query_second_copy(shard, disk.id, *disk.replicas.at(extent)) &&
              is_unverified()) {
            std::ignore =
                co_await synchronize_replica(shard, disk, disk.replicas.at(extent),
                                             IoPriority::critical, DiskId::none, TimePoint::max());
          }
          co_return {};
        });
  }
}

}  // namespace

Task<void> maintain_disk(ShardState& shard, HostedDisk& disk) {
  TaskScope tasks;
  if (!disk.store->get_superblock().is_log_device()) {
    tasks.spawn(disk.incarnation.run_renewals(shard.controllers, shard.instance));
  }
  tasks.spawn(synchronize_degraded_replicas(shard, disk));
  tasks.spawn(restore_from_former_copies(shard, disk));
  tasks.spawn(reclaim_trim_records(shard, disk));
  tasks.spawn(reclaim_retained_versions(shard, disk));
  tasks.spawn(evict_full_replicas(shard, disk));
  tasks.spawn(clear_salvage_mark(disk));
  tasks.spawn(verify_expedited_replicas(shard, disk));
  tasks.spawn(verify_second_copies(shard, disk));
  tasks.spawn(run_scrubber(shard, disk));
  tasks.spawn(disk.monitor.run(shard.view.get_report_signal()));
  co_await tasks.join();
}

}  // namespace evac
