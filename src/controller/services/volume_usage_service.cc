#include "controller/services/volume_usage_service.h"

#include "controller/fleet/shard_survey.h"
#include "controller/moves/placement.h"
#include "protocol/access.h"

namespace evac {
namespace {

constexpr Duration kLifetimePerDisk = 1ms;

/// `disks` are the members of the measured extents, in ascending order.
Task<VolumeTallies> collect_tallies(ControllerState& controller, std::vector<DiskId> disks,
                                    VolumeId volume) {
  const Fleet& fleet = controller.fleet;
  MeasureVolumesRequest request{controller.get_map().get_revision(), {}, volume};
  std::ranges::copy_if(disks, std::back_inserter(request.unavailable_disks),
                       [&](DiskId id) { return !fleet.is_available(fleet.get_disk(id)); });
  VolumeTallies totals;
  // The extents of a shard that fails count as unreachable.
  std::ignore =
      co_await survey_shards(fleet, controller.replicas.get_shard_caller(), std::move(disks),
                             request, [&](const std::vector<VolumeTally>& tallies) {
                               for (const VolumeTally& tally : tallies) {
                                 add_tally(totals[tally.volume], tally);
                               }
                             });
  co_return totals;
}

}  // namespace

Task<VolumeTally> measure_volume(ControllerState& controller, VolumeId volume) {
  std::set<DiskId> members;
  for (uint32_t index = 0;
       const FoundEntry entry = controller.get_map().find_entry({volume, index}); ++index) {
    members.insert(entry->current.begin(), entry->current.end());
  }
  VolumeTallies totals =
      co_await collect_tallies(controller, {members.begin(), members.end()}, volume);
  co_return totals[volume];
}

Task<VolumeTallies> measure_all_volumes(ControllerState& controller) {
  std::vector<DiskId> disks;
  for (const FleetDisk& disk : controller.fleet.get_disks()) {
    if (!controller.get_map().get_disk_extents(disk.record.id).empty()) {
      disks.push_back(disk.record.id);
    }
  }
  return collect_tallies(controller, std::move(disks), VolumeId::none);
}

VolumeUsageService::VolumeUsageService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &VolumeUsageService::list_volume_usage);
}

Task<std::shared_ptr<const VolumeUsageTable>> VolumeUsageService::measure_volumes() {
  const TimePoint call_time = get_now();
  const Semaphore::Permit permit = co_await measurement_.acquire();
  if (table_ && call_time < expiration_time_) co_return table_;

  const TimePoint start_time = get_now();
  const MapState& state = controller_.get_map();
  VolumeTallies totals = co_await measure_all_volumes(controller_);

  VolumeUsageTable table;
  for (const auto& [id, volume] : state.get_volumes()) {
    table[id] = convert_to_usage(totals[id], state.get_extent_count(id));
  }
  table_ = std::make_shared<const VolumeUsageTable>(std::move(table));
  expiration_time_ = start_time + std::ssize(controller_.fleet.get_disks()) * kLifetimePerDisk;
  co_return table_;
}

Task<Result<ListVolumeUsageRequest::Response>> VolumeUsageService::list_volume_usage(
    const ListVolumeUsageRequest& /*request*/, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.wait_for_revision(Revision::none));
  EVAC_CO_TRY(controller_.check_reconciled());
  EVAC_CO_TRY(check_heartbeats(controller_.fleet));
  const std::shared_ptr<const VolumeUsageTable> table = co_await measure_volumes();
  ListVolumeUsageRequest::Response rows;
  for (const auto& [id, usage] : *table) {
    const VolumeRecord* volume = controller_.get_map().find_volume(id);
    // A volume in the trash has no name, so no certificate refers to it.
    if (volume != nullptr &&
        check_volume_access(peer->identity, volume->holds_name() ? volume->name : "")) {
      rows.push_back({id, usage});
    }
  }
  co_return rows;
}

}  // namespace evac
