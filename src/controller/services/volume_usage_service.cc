#include "controller/services/volume_usage_service.h"

#include "controller/fleet/shard_survey.h"
#include "controller/moves/placement.h"
#include "protocol/access.h"

namespace evac {
namespace {

constexpr Duration kLifetimePerDisk = 1ms;

}  // namespace

VolumeUsageService::VolumeUsageService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &VolumeUsageService::list_volume_usage);
}

Task<std::shared_ptr<const VolumeUsageTable>> VolumeUsageService::measure_volumes() {
  const TimePoint call_time = get_now();
  const Semaphore::Permit permit = co_await measurement_.acquire();
  if (table_ && call_time < expiration_time_) co_return table_;

  const TimePoint start_time = get_now();
  const Fleet& fleet = controller_.fleet;
  const MapState& state = controller_.get_map();
  MeasureVolumesRequest request{state.get_revision()};
  std::vector<DiskId> disks;
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (state.get_disk_extents(disk.record.id).empty()) continue;
    (fleet.is_available(disk) ? disks : request.unavailable_disks).push_back(disk.record.id);
  }
  boost::unordered_flat_map<VolumeId, VolumeTally> totals;
  const auto add_tallies = [&](const std::vector<VolumeTally>& tallies) {
    for (const VolumeTally& tally : tallies) {
      VolumeTally& total = totals[tally.volume];
      total.block_count += tally.block_count;
      total.extent_count += tally.extent_count;
    }
  };
  // The extents of a shard that fails count as unreachable.
  std::ignore = co_await survey_shards(fleet, controller_.replicas.get_shard_caller(), disks,
                                       request, add_tallies);

  VolumeUsageTable table;
  for (const auto& [id, volume] : state.get_volumes()) {
    const VolumeTally& total = totals[id];
    const uint32_t extent_count = state.get_extent_count(id);
    table[id] = {total.block_count * kBlockSize,
                 extent_count - std::min(extent_count, total.extent_count)};
  }
  table_ = std::make_shared<const VolumeUsageTable>(std::move(table));
  expiration_time_ = start_time + std::ssize(disks) * kLifetimePerDisk;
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
