#include "client/snapshot_holder.h"

#include "map/hold_name.h"
#include "protocol/snapshot_messages.h"

namespace evac {
namespace {

constexpr Duration kSingleControllerTimeout = 10s;

/// A controller of release 0.4 refuses a hold with a label, and can be the first to answer.
Task<Result<EmptyResponse>> send_hold_request(ControllerClient& controllers,
                                              HoldSnapshotsRequest request) {
  Result<EmptyResponse> result = co_await controllers.call(request);
  if (result || result.error().code != ErrorCode::permission_denied ||
      request.hold.find(kHoldLabelSeparator) == std::string::npos) {
    co_return result;
  }
  for (RpcClient* controller : controllers.get_connections()) {
    if (co_await run_with_timeout(kSingleControllerTimeout, controller->call(request)))
      co_return EmptyResponse{};
  }
  co_return result;
}

}  // namespace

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
  EVAC_CO_TRY(co_await send_hold_request(controllers_, {{{volume_, snapshot}}, hold_, is_release}));
  if (is_release) {
    held_snapshots_.erase(snapshot);
  } else {
    held_snapshots_.insert(snapshot);
  }
  co_return {};
}

}  // namespace evac
