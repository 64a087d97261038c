#include "controller/services/growth_announcement.h"

#include <fmt/ranges.h>

#include "controller/map/volume_update.h"

namespace evac {
namespace {

constexpr Duration kAnnouncementTimeout = 2s;
constexpr Duration kAnnouncementPollInterval = 5ms;

/// Returns the servers of the first extent's `current` that have not reported `revision`. A lost
/// disk is served again only at a later revision.
std::vector<std::string> list_uninformed_servers(const ControllerState& controller, VolumeId id,
                                                 Revision revision) {
  std::vector<std::string> servers;
  const FoundEntry entry = controller.get_map().find_entry({id, 0});
  if (!entry) return servers;
  for (const DiskId member : entry->current) {
    const FleetDisk& disk = controller.fleet.get_disk(member);
    if (!disk.record.is_lost() && disk.session->revision < revision) {
      servers.push_back(disk.record.server);
    }
  }
  return servers;
}

}  // namespace

Task<Result<Revision>> announce_growth(ControllerState& controller, VolumeId id,
                                       RpcServer::Peer peer) {
  Revision announcement = Revision::none;
  const auto add_announcement = [&](const MapState& state,
                                    Transaction& transaction) -> Result<void> {
    VolumeRecord volume = EVAC_TRY(find_ready_volume(state, id));
    if (volume.growth_revision == Revision::none) {
      volume.growth_revision = state.get_revision();
      add_volume_change(transaction, state, volume);
    }
    announcement = volume.growth_revision;
    return {};
  };
  EVAC_CO_TRY(co_await controller.volume_committer.update(bind_to_peer(peer, add_announcement)));
  const Revision revision = controller.get_map().get_revision();
  const TimePoint deadline = get_now() + kAnnouncementTimeout;
  std::vector<std::string> servers;
  for (; get_now() < deadline; co_await sleep_for(kAnnouncementPollInterval)) {
    servers = list_uninformed_servers(controller, id, revision);
    if (servers.size() < kMajority) co_return announcement;
  }
  co_await withdraw_growth(controller, id, announcement);
  co_return make_error(ErrorCode::retry,
                       "volume={} cannot grow until one of these unreachable servers is back, or "
                       "its disk has failed, because they can report its former size: {}",
                       id, fmt::join(servers, ", "));
}

Task<void> withdraw_growth(ControllerState& controller, VolumeId id, Revision announcement) {
  // After a failure, VolumeService::collect_garbage repeats it.
  std::ignore = co_await controller.volume_committer.update(
      [&](const MapState& state, Transaction& transaction) -> Result<void> {
        const VolumeRecord* stored = state.find_volume(id);
        if (stored == nullptr || stored->growth_revision != announcement) return {};
        VolumeRecord volume = *stored;
        volume.growth_revision = Revision::none;
        add_volume_change(transaction, state, volume);
        return {};
      });
}

}  // namespace evac
