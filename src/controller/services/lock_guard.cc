#include "controller/services/lock_guard.h"

#include "map/cluster_time.h"
#include "map/snapshots.h"
#include "protocol/access.h"

namespace evac {

Result<void> check_may_give_up_data(const MapState& state, const VolumeRecord& volume,
                                    const RpcPeer& peer) {
  return may_give_up_locked_data(peer) ? Result<void>() : check_no_locked_snapshot(state, volume);
}

Result<void> check_no_locked_snapshot(const MapState& state, const VolumeRecord& volume) {
  for (const SnapshotRecord& snapshot : volume.snapshots.records) {
    if (!is_locked(snapshot, get_cluster_time(state))) continue;
    return make_error(ErrorCode::permission_denied,
                      "snapshot '{}/{}' is locked, and can lose data. Return the drives. If they "
                      "are destroyed, repeat the command with the credentials of a controller",
                      volume.name, snapshot.name);
  }
  return {};
}

}  // namespace evac
