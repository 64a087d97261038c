#include "controller/services/loss_service.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "controller/map/volume_update.h"
#include "controller/moves/placement.h"
#include "controller/recovery/loss_event.h"
#include "controller/services/lock_guard.h"
#include "controller/services/record_wait.h"
#include "controller/snapshots/transfer_service.h"
#include "map/entry_lineage.h"
#include "map/snapshots.h"

namespace evac {
namespace {

constexpr size_t kLossScanExtentsPerRound = 4096;

/// Accepts a volume in the trash.
Result<void> check_volume(const MapState& state, VolumeId id,
                          const std::optional<VolumeReference>& reference) {
  const VolumeRecord* volume = state.find_volume(id);
  if (volume != nullptr) return check_reference(*volume, reference);
  return make_error(ErrorCode::not_found, "volume={} has been purged", id);
}

/// True if SynchronizationQuorum::can_synchronize cannot hold unless a failed disk returns.
bool is_lost(const MapState& state, const ExtentEntry& entry) {
  const auto is_lost_disk = [&](DiskId disk) { return state.find_disk(disk)->is_lost(); };
  return !entry.is_unconfirmed &&
         (entry.is_merging ||
          std::cmp_greater_equal(std::ranges::count_if(entry.current, is_lost_disk), kMajority)) &&
         std::ranges::any_of(entry.get_saving_sets(), [&](const DiskList& disks) {
           return std::ranges::all_of(disks, is_lost_disk) &&
                  (!std::ranges::equal(disks, entry.current) ||
                   std::ranges::all_of(entry.synchronized_members, is_lost_disk));
         });
}

/// The surviving members stay, because their blocks are closer to the lost ones than zeros are.
/// Precondition: `is_lost(state, entry)`.
Result<ExtentEntry> replace_lost_members(const Fleet& fleet, const MapState& state, VolumeId volume,
                                         ExtentEntry entry) {
  DiskList survivors;
  DiskList lost_disks;
  for (const DiskId disk : entry.get_members()) {
    const DiskRecord& record = *state.find_disk(disk);
    if (record.presence == DiskPresence::offline) return make_absent_disk_error(record);
    (record.is_lost() ? lost_disks : survivors).push_back(disk);
  }
  const Result<ReplicaSet> disks =
      Placement(fleet, state, volume).place_new_extent({.holders = survivors, .is_repair = true});
  if (!disks) return make_error(ErrorCode::no_space, "{}", disks.error().message);
  entry.omitted_member = DiskId::none;
  entry.omitted_members.clear();
  if (survivors.empty()) {
    entry.next = *disks;
    return entry.cut_over();
  }
  // Each survivor gets a copy set that only it can answer for. Empty disks could otherwise verify
  // each other without it, and its blocks would later fill holes that clients have zeroed.
  entry.next.reset();
  entry.retained.clear();
  entry.synchronized_members.clear();
  for (const DiskId disk : survivors) {
    ReplicaSet& copy_set = disk == survivors[0] ? entry.current : entry.retained.emplace_back();
    copy_set = {disk, lost_disks[0], lost_disks[1]};
    std::ranges::sort(copy_set);
  }
  return entry.start_transition(*disks);
}

/// Gives the failed members of `extents`, which share a page, new joins. The versions of a member
/// that returns would otherwise replace those that an operator has accepted.
void rejoin_failed_members(const MapState& state, std::span<const ExtentId> extents,
                           Transaction& transaction) {
  ExtentPage page = state.decode_page(extents.front());
  std::set<DiskId> rejoined_disks;
  for (const ExtentId extent : extents) {
    const FoundEntry entry = state.find_entry(extent);
    if (entry == nullptr || entry->is_unconfirmed) continue;
    DiskList disks;
    std::ranges::copy_if(entry->get_members(), std::back_inserter(disks), [&](DiskId disk) {
      // A later join is that of an earlier attempt.
      return state.find_disk(disk)->is_lost() &&
             entry->get_join(disk).revision < state.make_condition(make_disk_key(disk)).revision;
    });
    if (disks.empty()) continue;
    ExtentEntry& rejoined = page[extent.index % kEntriesPerPage];
    rejoined = entry->rejoin_members(disks, state.get_revision());
    record_accepted_loss(rejoined);
    rejoined_disks.insert(disks.begin(), disks.end());
  }
  if (rejoined_disks.empty()) return;
  add_guarded_change(transaction, state, encode_record(make_page_key(extents.front()), page));
  // A member that returns meanwhile keeps its copy.
  for (const DiskId disk : rejoined_disks) {
    transaction.conditions.push_back(state.make_condition(make_disk_key(disk)));
  }
}

VolumeLayers add_salvage_losses(const MapState& state, const RecordSalvageRequest& request,
                                VolumeLayers layers) {
  for (const uint32_t index : request.unverified_indices) {
    if (state.find_entry({request.volume, index}) != nullptr) layers.record_loss(index);
  }
  for (const uint32_t index : request.unassigned_indices) {
    const FoundEntry entry = state.find_entry({request.volume, index});
    if (entry != nullptr && entry->is_unconfirmed) layers.record_loss(index);
  }
  return layers;
}

/// See CheckSalvageRequest::Response. A confirmed entry has no use for a copy outside its members.
std::vector<DiskId> list_possible_members(const Fleet& fleet, const MapState& state,
                                          const std::vector<ExtentId>& extents) {
  bool has_unconfirmed_extent = false;
  std::set<DiskId> members;
  for (const ExtentId extent : extents) {
    const FoundEntry entry = state.find_entry(extent);
    if (entry == nullptr ? state.get_cluster()->revision_base == Revision::none
                         : !entry->is_unconfirmed) {
      continue;
    }
    has_unconfirmed_extent = true;
    for (const DiskId disk : entry != nullptr ? entry->get_members() : DiskList()) {
      members.insert(disk);
    }
  }
  if (!has_unconfirmed_extent) return {};
  for (const FleetDisk& disk : fleet.get_disks()) {
    const DiskRecord& record = disk.record;
    const bool may_miss_ring =
        disk.report.disk != record.id || !disk.report.log.missing_hosts.empty();
    if (!record.is_log_device && record.is_online() && may_miss_ring) {
      members.insert(record.id);
    }
  }
  return {members.begin(), members.end()};
}

}  // namespace

LossService::LossService(ControllerState& controller, RpcServer& server) : controller_(controller) {
  server.add_method(*this, &LossService::list_lost_extents);
  server.add_method(*this, &LossService::accept_loss);
  server.add_method(*this, &LossService::check_salvage);
  server.add_method(*this, &LossService::record_salvage);
}

Task<Result<ListLostExtentsRequest::Response>> LossService::list_lost_extents(
    const ListLostExtentsRequest& request) {
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  EVAC_CO_TRY(controller_.check_reconciled());
  const MapState& state = controller_.get_map();
  EVAC_CO_TRY(check_volume(state, request.volume, std::nullopt));
  ListLostExtentsRequest::Response response;
  LoopSlicer slicer(kLossScanExtentsPerRound);
  for (uint32_t index = 0; const FoundEntry entry = state.find_entry({request.volume, index});
       ++index) {
    if (is_lost(state, *entry)) response.extent_indices.push_back(index);
    if (entry->is_unconfirmed) response.unconfirmed_indices.push_back(index);
    if (slicer.add_steps(1)) co_await yield_round();
  }
  co_return response;
}

Task<Result<EmptyResponse>> LossService::accept_loss(const AcceptLossRequest& request,
                                                     const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  EVAC_CO_TRY(controller_.check_reconciled());
  EVAC_CO_TRY(check_volume(controller_.get_map(), request.volume, request.reference));
  EVAC_CO_TRY(check_heartbeats(controller_.fleet));
  for (const uint32_t index : request.extent_indices) {
    const ExtentId extent{request.volume, index};
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          EVAC_TRY(check_volume(state, request.volume, request.reference));
          const FoundEntry entry = state.find_entry(extent);
          if (entry == nullptr || !is_lost(state, *entry)) return {};
          if (state.find_volume(request.volume) == nullptr) return {};
          EVAC_TRY(check_may_give_up_data(state, *state.find_volume(request.volume), *peer));
          ExtentPage page = state.decode_page(extent);
          page[index % kEntriesPerPage] =
              EVAC_TRY(replace_lost_members(controller_.fleet, state, request.volume, *entry));
          record_accepted_loss(page[index % kEntriesPerPage]);
          record_member_change(page[index % kEntriesPerPage], *entry,
                               controller_.cache.get_timeline());
          add_guarded_change(transaction, state, encode_record(make_page_key(extent), page));
          VolumeRecord volume = *state.find_volume(request.volume);
          const bool had_transfer = fence_transfer(volume, state.get_revision());
          if (volume.layers.record_loss(index) || had_transfer) {
            add_volume_change(transaction, state, volume);
          } else {
            // A snapshot that is taken meanwhile would lack the mark.
            transaction.conditions.push_back(state.make_condition(make_volume_key(volume.id)));
          }
          // A member that returns meanwhile cancels the loss, and a target must not be removed.
          for (const ExtentEntry& value : {*entry, page[index % kEntriesPerPage]}) {
            for (const DiskId disk : value.get_members()) {
              transaction.conditions.push_back(state.make_condition(make_disk_key(disk)));
            }
          }
          transaction.changes.push_back(
              encode_loss_event(*state.get_cluster(), *state.find_volume(request.volume), index));
          return {};
        }));
  }
  if (!request.extent_indices.empty()) {
    const std::set indices(request.extent_indices.begin(), request.extent_indices.end());
    EVAC_CO_TRY(co_await confirm_stored_losses(controller_, request.volume, indices));
  }
  co_return EmptyResponse{};
}

Task<Result<CheckSalvageRequest::Response>> LossService::check_salvage(
    const CheckSalvageRequest& request) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  EVAC_CO_TRY(controller_.check_reconciled());
  const MapState& state = controller_.get_map();
  for (const RecordSalvageRequest& losses : request.guarded_losses) {
    const VolumeRecord* volume = state.find_volume(losses.volume);
    if (volume != nullptr && add_salvage_losses(state, losses, volume->layers) != volume->layers) {
      EVAC_CO_TRY(check_no_locked_snapshot(state, *volume));
    }
  }
  co_return CheckSalvageRequest::Response{
      list_possible_members(controller_.fleet, state, request.extents_without_entry)};
}

Task<Result<RecordSalvageRequest::Response>> LossService::record_salvage(
    const RecordSalvageRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  EVAC_CO_TRY(controller_.check_reconciled());
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        const VolumeRecord* stored = state.find_volume(request.volume);
        if (stored == nullptr) return {};
        VolumeRecord volume = *stored;
        volume.layers = add_salvage_losses(state, request, volume.layers);
        if (fence_transfer(volume, state.get_revision()) || volume.layers != stored->layers)
          add_volume_change(transaction, state, volume);
        return {};
      }));
  std::map<ExtentId, std::vector<ExtentId>> pages;
  for (const uint32_t index : request.incomplete_indices) {
    const ExtentId extent{request.volume, index};
    pages[get_page_start(extent)].push_back(extent);
  }
  for (const auto& [start, extents] : pages) {
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          if (state.find_entry(start) != nullptr)
            rejoin_failed_members(state, extents, transaction);
          return {};
        }));
  }
  const MapState& state = controller_.get_map();
  const auto is_unknown = [&](uint32_t index) {
    return state.find_volume(request.volume) == nullptr ||
           state.find_entry({request.volume, index}) == nullptr;
  };
  co_return RecordSalvageRequest::Response{
      state.get_revision(), std::ranges::any_of(request.unassigned_indices, is_unknown)};
}

void check_lost_extents(const MapState& state, std::vector<HealthCheck>& checks) {
  std::set<std::string> volume_names;
  for (const auto& [id, disk] : state.get_disks()) {
    if (!disk.is_lost()) continue;
    for (const ExtentId extent : state.get_disk_extents(id)) {
      if (!is_lost(state, *state.find_entry(extent))) continue;
      if (state.find_volume(extent.volume) == nullptr) continue;
      const VolumeRecord& volume = *state.find_volume(extent.volume);
      if (volume.state == VolumeState::deleting) continue;
      volume_names.insert(volume.holds_name()
                              ? volume.name
                              : fmt::format("{} (in the trash, --id {})", volume.name, volume.id));
    }
  }
  if (volume_names.empty()) return;
  checks.push_back({"lost_extents", CheckSeverity::critical,
                    fmt::format("These volumes have extents whose disks have all failed, or the "
                                "only two that served their latest reads: {}",
                                fmt::join(volume_names, " ")),
                    "Return one of the disks to a server. If they are destroyed, `evac volume "
                    "accept-loss NAME` lists the ranges to restore and makes them writable."});
}

}  // namespace evac
