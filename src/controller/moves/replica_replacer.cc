#include "controller/moves/replica_replacer.h"

#include "base/log.h"

namespace evac {
namespace {

/// The space that a new member needs for mirrored writes: when it replaces a failed disk, and when
/// it takes a growing extent from a full one.
constexpr uint64_t kMirrorBytes = 4 * kBlockSize;
constexpr uint64_t kGrowthBytes = 4 * kMiB;
constexpr size_t kMaximumRefreshedDisks = 10;

/// Evicts the other disks of the server of `disk`.
void evict_server(const MapState& state, DiskId disk, ExtentEntry& entry) {
  for (const DiskRecord* record : state.list_server_disks(state.find_disk(disk)->server)) {
    if (record->id != disk && !record->is_lost() && !contains_disk(entry.evicted, record->id)) {
      entry.evicted.push_back(record->id);
    }
  }
}

}  // namespace

Result<ReplicaSet> ReplicaReplacer::choose_set(const ExtentEntry& entry,
                                               const PlacementRequest& request) const {
  const ReplicaSet target =
      Placement(controller_.fleet, controller_.get_map()).choose_write_set(entry, request);
  if (!contains_disk(target, request.excluded_disk)) return target;
  return make_error(ErrorCode::no_space,
                    "no other server has a working disk with {} free bytes for the third copy",
                    request.size_bytes);
}

/// A new member takes mirrored writes into its reserve for repair, so a cluster that is filling up
/// must not choose one by an outdated report, nor promise the same space twice.
Task<Result<ReplicaSet>> ReplicaReplacer::choose_set_with_space(
    const ReplaceReplicaRequest& request, const ObservedEntry& observed) {
  const uint64_t stored_bytes =
      EVAC_CO_TRY(co_await controller_.query_extent_size(request.extent, observed));
  const PlacementRequest placement{
      .size_bytes = std::min(stored_bytes + kGrowthBytes,
                             controller_.get_map().get_cluster()->get_extent_size()),
      .space_class = SpaceClass::client,
      .excluded_disk = request.disk};
  DiskList refreshed_disks = observed.entry.get_active_members();
  while (true) {
    const ReplicaSet target = EVAC_CO_TRY(choose_set(observed.entry, placement));
    const auto* disk = std::ranges::find_if(
        target, [&](DiskId id) { return !contains_disk(refreshed_disks, id); });
    if (disk != target.end() && refreshed_disks.size() < kMaximumRefreshedDisks) {
      refreshed_disks.push_back(*disk);
      co_await controller_.fleet.refresh_report(*disk);
      continue;
    }
    for (const DiskId id : target) {
      if (contains_disk(observed.entry.get_active_members(), id)) continue;
      controller_.fleet.get_ledger().reserve_until_reported(id, placement.size_bytes);
    }
    co_return target;
  }
}

Task<Result<void>> ReplicaReplacer::start_replacement(const ReplaceReplicaRequest& request,
                                                      const ObservedEntry& observed) {
  const Fleet& fleet = controller_.fleet;
  const bool is_writable = fleet.is_writable(fleet.get_disk(request.disk));
  const bool is_refusing = request.cause == ErrorCode::no_space ||
                           request.cause == ErrorCode::io_error ||
                           (request.cause != ErrorCode::timeout && request.is_persistent);
  if (is_writable && !is_refusing) co_return {};

  const PlacementRequest placement{.size_bytes = kMirrorBytes, .excluded_disk = request.disk};
  ExtentEntry entry = observed.entry;
  if (is_writable && request.cause == ErrorCode::unavailable) {
    // A client that cannot reach a disk probably cannot reach the other disks of its server.
    evict_server(controller_.get_map(), request.disk, entry);
    if (!choose_set(entry, placement)) entry = observed.entry;
  }
  const ReplicaSet target = request.cause == ErrorCode::no_space
                                ? EVAC_CO_TRY(co_await choose_set_with_space(request, observed))
                                : EVAC_CO_TRY(choose_set(entry, placement));
  log_message(LogLevel::debug, "replacing a replica for a client: extent={} disk={} cause={}",
              request.extent, request.disk, std::to_underlying(request.cause));
  co_return co_await controller_.committer.commit(
      {request.extent, entry.start_transition(target, is_writable ? request.disk : DiskId::none)},
      true);
}

}  // namespace evac
