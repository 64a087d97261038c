#include "server/replica/salvage_acceptance.h"

#include <set>

#include "base/log.h"
#include "protocol/loss_messages.h"
#include "server/copy/synchronizer.h"
#include "server/relocation_mark.h"

namespace evac {
namespace {

constexpr size_t kSalvagedExtentsInParallel = 64;
constexpr std::string_view kMissingLogAdvice =
    "has not replayed its write log, whose device is missing; `evac status` names it. Return the "
    "device. If it is destroyed, pass --force, which gives up the writes of the last seconds "
    "before "
    "the crash, also acknowledged ones, where no other copy has them";

Result<void> check_acceptance(const HostedDisk& disk, bool is_forced) {
  const LogStatistics log = disk.store->get_log_statistics();
  if (log.has_late_ring) {
    return make_error(ErrorCode::conflict,
                      "{} is about to replay a write log whose device has appeared; repeat the "
                      "command afterwards",
                      disk.id);
  }
  if (log.missing_hosts.empty() || is_forced) return {};
  return make_error(ErrorCode::conflict, "{} {}", disk.id, kMissingLogAdvice);
}

/// False for a disk that has only moved to another server, or has replayed a late write log.
bool may_have_lost_records(const BlockStore& store) {
  const RecordStore::Records& records = store.get_records().list_records();
  const auto mark = records.find(kSalvagedKey);
  return store.is_outdated() ||
         (mark != records.end() &&
          (mark->second != kMissingRingCause || !store.get_log_statistics().missing_hosts.empty()));
}

bool may_lack_writes(const BlockStore& store) {
  return may_have_lost_records(store) || store.is_relocated();
}

/// A possible clone has the contents of the snapshots that were ready when it left its server.
bool may_lack_snapshot_writes(const ShardState& shard, const BlockStore& store, VolumeId volume) {
  return may_have_lost_records(store) || has_snapshot_after_relocation(store, shard.view, volume);
}

/// Returns the other members of the unverified and unserved extents, with their presence known.
Task<Result<DiskList>> look_up_other_members(ShardState& shard, const HostedDisk& disk) {
  std::set<DiskId> ids;
  const auto add_members = [&](const ExtentEntry& entry) {
    for (const DiskId member : entry.get_members()) {
      if (member != disk.id) ids.insert(member);
    }
  };
  for (const ExtentId extent : disk.unverified_extents)
    add_members(disk.replicas.at(extent)->entry);
  // A rebuilt entry names no salvaged disk.
  CheckSalvageRequest request;
  for (const ExtentId extent : disk.mirror.get_extents()) {
    if (disk.replicas.contains(extent)) continue;
    if (const auto stored = disk.mirror.find_stored_entry(extent)) {
      add_members(*stored);
    } else {
      request.extents_without_entry.push_back(extent);
    }
  }
  if (!request.extents_without_entry.empty()) {
    const auto response = EVAC_CO_TRY(co_await shard.controllers.call(request));
    ids.insert(response.possible_members.begin(), response.possible_members.end());
    ids.erase(disk.id);
  }
  DiskList members(ids.begin(), ids.end());
  co_await shard.directory.refresh_locations(members);
  co_return members;
}

/// A member that synchronizes with the accepted blocks gives up its missing rings.
Task<Result<void>> check_member_logs(ShardState& shard, DiskId accepted_disk, DiskList members) {
  co_return co_await run_concurrently(
      members.size(), kSalvagedExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
        const DiskId member = members[index];
        if (shard.directory.get_presence(member, Revision::none) != DiskPresence::online)
          co_return {};
        const auto state = co_await shard.directory.call(GetLogStateRequest{{.disk = member}});
        if (!state) {
          co_return make_error(
              ErrorCode::retry,
              "cannot tell whether {}, which can share extents with {}, has replayed "
              "its write log: {}",
              member, accepted_disk, state.error().message);
        }
        if (!state->has_missing_ring) co_return {};
        co_return make_error(ErrorCode::conflict, "{} shares extents with {}, which {}",
                             accepted_disk, member, kMissingLogAdvice);
      });
}

/// An offline member can have later versions, which would replace the accepted ones at its return.
/// ErrorCode::retry, because the map can lag behind a return.
Result<void> check_members_present(const ShardState& shard, const HostedDisk& disk,
                                   const DiskList& members) {
  if (!may_lack_writes(*disk.store)) return {};
  for (const DiskId member : members) {
    if (shard.directory.get_presence(member, Revision::none) != DiskPresence::offline) continue;
    return make_error(ErrorCode::retry,
                      "{} is absent, and can have later versions than {}. Start its server, or "
                      "run `evac disk fail` if the drive is destroyed",
                      member, disk.id);
  }
  return {};
}

/// Lists the unverified replicas that a snapshot can still read.
std::vector<ExtentId> list_doubtful_extents(const ShardState& shard, const HostedDisk& disk) {
  std::vector<ExtentId> extents;
  for (const ExtentId extent : disk.unverified_extents) {
    if (!may_lack_snapshot_writes(shard, *disk.store, extent.volume)) continue;
    if (shard.view.get_layers(extent.volume).needs_loss_record(extent.index)) {
      extents.push_back(extent);
    }
  }
  return extents;
}

/// An extent that its other members can confirm needs no acceptance. ErrorCode::retry if a
/// synchronization has ended without deciding that.
Task<Result<void>> synchronize_unverified_extents(ShardState& shard, HostedDisk& disk) {
  const std::vector extents(disk.unverified_extents.begin(), disk.unverified_extents.end());
  co_return co_await run_concurrently(
      extents.size(), kSalvagedExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
        const ExtentId extent = extents[index];
        if (!disk.unverified_extents.contains(extent)) co_return {};
        const auto progress =
            co_await synchronize_replica(shard, disk, disk.replicas.at(extent), IoPriority::repair,
                                         DiskId::none, TimePoint::max());
        if (!disk.unverified_extents.contains(extent) ||
            (!progress && progress.error().code != ErrorCode::retry)) {
          co_return {};
        }
        co_return make_error(ErrorCode::retry,
                             "{} is still comparing extent={} with its other members", disk.id,
                             extent);
      });
}

/// The view then has the losses, and so has each member that synchronizes with this disk.
/// Call it after look_up_other_members.
Task<Result<void>> record_losses(ShardState& shard, HostedDisk& disk, AcceptanceOptions options) {
  std::map<VolumeId, RecordSalvageRequest> requests;
  for (const ExtentId extent : list_doubtful_extents(shard, disk)) {
    requests[extent.volume].unverified_indices.push_back(extent.index);
  }
  // An extent without blocks can have had all its writes in the lost log.
  for (const ExtentId extent : disk.mirror.get_extents()) {
    if (!disk.replicas.contains(extent) &&
        may_lack_snapshot_writes(shard, *disk.store, extent.volume)) {
      requests[extent.volume].unassigned_indices.push_back(extent.index);
    }
  }
  if (!options.may_damage_locked_snapshots && !requests.empty()) {
    CheckSalvageRequest check;
    for (const auto& [volume, request] : requests) {
      check.guarded_losses.emplace_back(request).volume = volume;
    }
    EVAC_CO_TRY(co_await shard.controllers.call(check));
  }
  const auto is_failed = [&](DiskId member) {
    return shard.directory.get_presence(member, Revision::none) >= DiskPresence::failed;
  };
  for (const ExtentId extent : disk.unverified_extents) {
    if (may_lack_writes(*disk.store) &&
        std::ranges::any_of(disk.replicas.at(extent)->entry.get_members(), is_failed)) {
      requests[extent.volume].incomplete_indices.push_back(extent.index);
    }
  }
  // A request fences the volume's transfer, which would otherwise complete it with the losses.
  for (const ExtentId extent : disk.unverified_extents) {
    const VolumeOwnership* ownership = shard.view.find_ownership(extent.volume);
    if (ownership != nullptr && ownership->is_partial) requests.try_emplace(extent.volume);
  }
  for (auto& [volume, request] : requests) {
    request.volume = volume;
    const auto [revision, has_unknown_extent] =
        EVAC_CO_TRY(co_await shard.controllers.call(request));
    // A reconciliation marks only the copies of a disk without the volume's record.
    if (has_unknown_extent && disk.mirror.has_stored_snapshots(volume)) {
      co_return make_error(ErrorCode::conflict,
                           "{} holds volume_id={} with snapshots, and the map lacks its extents; "
                           "run `evac map reconcile` first",
                           disk.id, volume);
    }
    if (co_await shard.view.wait_for_revision(revision)) continue;
    co_return make_error(ErrorCode::retry, "map revision={} lacks the losses of revision={}",
                         shard.view.get_revision(), revision);
  }
  co_return {};
}

}  // namespace

Task<Result<void>> accept_salvaged_blocks(ShardState& shard, HostedDisk& disk,
                                          AcceptanceOptions options) {
  const bool is_forced = options.is_forced;
  if (!disk.store->has_unconfirmed_blocks()) {
    co_return make_error(ErrorCode::conflict, "{} has no unconfirmed salvaged blocks", disk.id);
  }
  EVAC_CO_TRY(check_acceptance(disk, is_forced));
  EVAC_CO_TRY(co_await synchronize_unverified_extents(shard, disk));
  const DiskList members = EVAC_CO_TRY(co_await look_up_other_members(shard, disk));
  EVAC_CO_TRY(check_members_present(shard, disk, members));
  if (!is_forced) EVAC_CO_TRY(co_await check_member_logs(shard, disk.id, members));
  // A member can have returned since the first attempt.
  EVAC_CO_TRY(co_await synchronize_unverified_extents(shard, disk));
  EVAC_CO_TRY(check_acceptance(disk, is_forced));
  EVAC_CO_TRY(co_await record_losses(shard, disk, options));
  EVAC_CO_TRY(check_acceptance(disk, is_forced));
  if (!list_doubtful_extents(shard, disk).empty()) {
    co_return make_error(ErrorCode::retry, "the extents or snapshots on {} have changed", disk.id);
  }
  log_message(LogLevel::warning, "accepting salvaged blocks as current: disk={}", disk.id);
  disk.store->confirm_blocks();
  co_return co_await disk.store->get_records().commit_records();
}

}  // namespace evac
