#pragma once

#include "controller/controller_state.h"
#include "protocol/space_messages.h"

namespace evac {

/// Asks the shards of one volume. The extents of a shard that does not answer are missing.
Task<VolumeTally> measure_volume(ControllerState& controller, VolumeId volume);

using VolumeTallies = boost::unordered_flat_map<VolumeId, VolumeTally>;
/// Likewise for all volumes.
Task<VolumeTallies> measure_all_volumes(ControllerState& controller);

inline VolumeUsage convert_to_usage(const VolumeTally& tally, uint32_t extent_count) {
  return {tally.block_count * kBlockSize, extent_count - std::min(extent_count, tally.extent_count),
          tally.retained_block_count * kBlockSize};
}

/// Measures the used space of all volumes, with one request for each shard.
class VolumeUsageService {
 public:
  VolumeUsageService(ControllerState& controller, RpcServer& server);

  /// Callers share a measurement for a time that grows with the fleet, which bounds its cost.
  Task<std::shared_ptr<const VolumeUsageTable>> measure_volumes();

 private:
  Task<Result<ListVolumeUsageRequest::Response>> list_volume_usage(
      const ListVolumeUsageRequest& request, const RpcServer::Peer& peer);

  ControllerState& controller_;
  Semaphore measurement_{1};
  std::shared_ptr<const VolumeUsageTable> table_;
  /// `table_` serves the calls that began until then.
  TimePoint expiration_time_;
};

}  // namespace evac
