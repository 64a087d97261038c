#include "controller/fleet/replica_caller.h"

#include "map/volume_layout.h"

namespace evac {
namespace {

constexpr Duration kPushBacklogThreshold = 20ms;
constexpr Duration kBatchInterval = 100ms;

}  // namespace

TimePoint ReplicaCaller::get_batch_time(DiskId disk) const {
  const Duration phase(mix_bits(fleet_.get_disk(disk).server_number) % kBatchInterval.count());
  const TimePoint now = get_now();
  return now + kBatchInterval - (now.time_since_epoch() + phase) % kBatchInterval;
}

Task<Result<uint64_t>> ReplicaCaller::query_extent_size(ExtentId extent,
                                                        const ObservedEntry& observed) {
  const VolumeRecord* volume = cache_.get_state().find_volume(extent.volume);
  const uint32_t reserved_count =
      volume == nullptr ? 0
                        : VolumeLayout(*cache_.get_state().get_cluster(), *volume)
                              .count_extent_blocks(extent.index, volume->reserved_bytes);
  ExtentSummary summary = EVAC_CO_TRY(co_await query_summary(extent, observed, true));
  summary.data_block_count = std::max(summary.data_block_count, reserved_count);
  co_return summary.count_stored_blocks() * kBlockSize;
}

Task<Result<uint64_t>> ReplicaCaller::query_stored_size(ExtentId extent,
                                                        const ObservedEntry& observed,
                                                        bool is_estimate) {
  const ExtentSummary summary = EVAC_CO_TRY(co_await query_summary(extent, observed, is_estimate));
  co_return summary.count_stored_blocks() * kBlockSize;
}

Task<Result<ExtentSummary>> ReplicaCaller::query_summary(ExtentId extent,
                                                         const ObservedEntry& observed,
                                                         bool is_estimate) {
  DiskList members(observed.entry.current.begin(), observed.entry.current.end());
  std::ranges::copy(observed.entry.synchronized_members, std::back_inserter(members));
  std::ranges::sort(members, {}, [&](DiskId id) {
    const FleetDisk& disk = fleet_.get_disk(id);
    return std::tuple(!fleet_.is_available(disk), observed.entry.count_copy_sets_without(id),
                      !fleet_.is_writable(disk), disk.record.is_flagged(), id);
  });
  Error last_error;
  for (const DiskId disk : members) {
    auto response =
        co_await call_replica(disk, extent, observed, GetTableRequest{.is_estimate = is_estimate});
    if (response) co_return response->summary;
    last_error = std::move(response).error();
  }
  co_return std::unexpected(last_error);
}

Task<void> ReplicaCaller::wait_for_map_push(DiskId disk, Revision revision) const {
  if (map_pushes_.get_backlog() < kPushBacklogThreshold) co_return;
  co_await fleet_.wait_for_view(disk, revision, get_now() + 2 * kHeartbeatInterval);
}

}  // namespace evac
