#include "client/snapshot_holder.h"

#include "protocol/snapshot_messages.h"

namespace evac {

SnapshotHolder::SnapshotHolder(ControllerClient& controllers, const VolumeRecord& volume,
                               std::string hold)
    : controllers_(controllers), volume_(volume.id), hold_(std::move(hold)) {
  for (const SnapshotRecord& snapshot : volume.snapshots.records) {
    if (std::ranges::count(snapshot.holds, hold_) > 0) held_snapshots_.insert(snapshot.uuid);
  }
}

Task<Result<void>> SnapshotHolder::hold_only(Uuid snapshot, Uuid base) {
  for (const Uuid held : auto(held_snapshots_)) {
    if (held != snapshot && held != base) EVAC_CO_TRY(co_await change_hold(held, true));
  }
  if (!held_snapshots_.contains(snapshot)) EVAC_CO_TRY(co_await change_hold(snapshot, false));
  co_return {};
}

Task<Result<void>> SnapshotHolder::release_all() {
  for (const Uuid held : auto(held_snapshots_)) EVAC_CO_TRY(co_await change_hold(held, true));
  co_return {};
}

Task<Result<void>> SnapshotHolder::change_hold(Uuid snapshot, bool is_release) {
  EVAC_CO_TRY(
      co_await controllers_.call(HoldSnapshotsRequest{{{volume_, snapshot}}, hold_, is_release}));
  if (is_release) {
    held_snapshots_.erase(snapshot);
  } else {
    held_snapshots_.insert(snapshot);
  }
  co_return {};
}

}  // namespace evac
