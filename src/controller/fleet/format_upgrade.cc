#include "controller/fleet/format_upgrade.h"

#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

/// Gives an old client time to reconnect after the restart of the last server.
constexpr Duration kConfirmationTime = 2 * kHeartbeatTimeout;

bool is_ready_for_upgrade(const Fleet& fleet) {
  return !RpcServer::has_old_peers() && !fleet.get_disks().empty() &&
         std::ranges::all_of(fleet.get_disks(), [&](const FleetDisk& disk) {
           return disk.record.is_lost() ||
                  (fleet.is_responsive(disk) && disk.report.is_ready_for_upgrade);
         });
}

Result<void> add_upgrade(const MapState& state, Transaction& transaction) {
  if (state.uses_format_3() || state.get_cluster()->is_recovering) return {};
  ClusterRecord cluster = *state.get_cluster();
  cluster.set_format_version(kMapFormatVersion);
  add_guarded_change(transaction, state, encode_record(kClusterKey, cluster));
  transaction.changes.push_back(encode_event(
      "upgraded", DiskId::none, fmt::format("the cluster now uses format {}", kMapFormatVersion)));
  return {};
}

}  // namespace

Task<void> upgrade_format(MapCache& cache, const Fleet& fleet) {
  for (Duration ready_time{}; !cache.get_state().uses_format_3();
       co_await sleep_for(kHeartbeatInterval)) {
    ready_time = is_ready_for_upgrade(fleet) ? ready_time + kHeartbeatInterval : Duration{};
    // A failure is retried in the next interval.
    if (ready_time > kConfirmationTime) std::ignore = co_await cache.update(add_upgrade);
  }
}

}  // namespace evac
