#include "server/volume_space.h"

#include "map/map_keys.h"
#include "map/volume_layout.h"
#include "protocol/space_messages.h"

namespace evac {
namespace {

Task<Result<void>> wait_for_view(ShardState& shard, Revision revision) {
  if (co_await shard.view.wait_for_revision(revision)) co_return {};
  co_return make_error(ErrorCode::retry, "map revision={} is behind request revision={}",
                       shard.view.get_revision(), revision);
}

/// Prefers a member that has missed no write, unlike one that leaves or catches up.
DiskId select_counting_member(const ExtentEntry& entry, std::span<const DiskId> unavailable_disks) {
  return std::ranges::min(entry.current, {}, [&](DiskId disk) {
    return std::tuple(std::ranges::binary_search(unavailable_disks, disk),
                      entry.count_copy_sets_without(disk),
                      !contains_disk(entry.get_write_set(), disk), disk);
  });
}

std::vector<VolumeTally> measure_volumes(const ShardState& shard,
                                         const MeasureVolumesRequest& request) {
  boost::unordered_flat_map<VolumeId, VolumeTally> totals;
  for (const auto& disk : shard.disks.get_hosted_disks()) {
    if (!disk->is_serving()) continue;
    for (const auto& [extent, replica] : disk->replicas) {
      if (request.volume != VolumeId::none && extent.volume != request.volume) continue;
      if (select_counting_member(replica->entry, request.unavailable_disks) != disk->id) continue;
      const ExtentSummary summary = disk->store->get_summary(extent);
      const uint64_t retained_count = summary.retained.data_block_count;
      const uint64_t record_count = disk->store->count_retained_records(extent);
      add_tally(totals.try_emplace(extent.volume, extent.volume).first->second,
                {extent.volume, summary.data_block_count, 1, retained_count,
                 summary.data_block_count + retained_count, record_count,
                 record_count - std::min(record_count, retained_count)});
    }
  }
  std::vector<VolumeTally> tallies;
  tallies.reserve(totals.size());
  for (const auto& [id, total] : totals) tallies.push_back(total);
  return tallies;
}

Result<CheckReservationRequest::Response> list_demands(const ShardState& shard,
                                                       const CheckReservationRequest& request) {
  const VolumeRecord& volume = request.volume;
  if (!VolumeLayout::is_valid(shard.view.get_cluster(), volume)) {
    return make_error(ErrorCode::invalid_argument,
                      "stripe_unit_blocks={} does not divide an extent", volume.stripe_unit_blocks);
  }
  const VolumeLayout layout(shard.view.get_cluster(), volume);
  CheckReservationRequest::Response demands;
  for (const auto& disk : shard.disks.get_hosted_disks()) {
    if (!disk->is_serving()) continue;
    uint64_t added_count = 0;
    for (const auto& [extent, replica] : disk->replicas) {
      if (extent.volume != volume.id) continue;
      const uint32_t present_count =
          std::max(disk->store->get_summary(extent).data_block_count,
                   layout.count_extent_blocks(extent.index, volume.reserved_bytes));
      const uint32_t quota_count = layout.count_extent_blocks(extent.index, request.reserved_bytes);
      added_count += quota_count - std::min(quota_count, present_count);
    }
    if (added_count > 0) {
      demands.push_back({disk->id, added_count * kBlockSize, disk->store->get_usage()});
    }
  }
  return demands;
}

}  // namespace

void apply_reservations(ShardState& shard, const HeartbeatRequest::Response& update) {
  if (!update.copies) return;
  struct Reservation {
    VolumeLayout layout;
    uint64_t size_bytes;
  };
  // The update has the records of the changed volumes, and of those whose extents have changed.
  boost::unordered_flat_map<VolumeId, Reservation> reservations;
  bool has_changed_record = false;
  for (const RecordCopy& copy : update.copies->records) {
    if (!copy.key.starts_with(kVolumePrefix)) continue;
    const Result<VolumeRecord> volume = decode_record<VolumeRecord>(copy.value);
    if (!volume || !VolumeLayout::is_valid(shard.view.get_cluster(), *volume)) continue;
    reservations.emplace(volume->id,
                         Reservation{{shard.view.get_cluster(), *volume}, volume->reserved_bytes});
    // Every open changes its volume's record, which must not cost a scan of all replicas.
    const bool was_reserved = shard.reserved_volumes.erase(volume->id) > 0;
    if (volume->reserved_bytes > 0) shard.reserved_volumes.insert(volume->id);
    has_changed_record |=
        (was_reserved || volume->reserved_bytes > 0) && copy.revision > shard.view.get_revision();
  }
  for (const auto& disk : shard.disks.get_hosted_disks()) {
    const auto set_quota = [&](ExtentId extent) {
      const auto found = reservations.find(extent.volume);
      if (found == reservations.end()) return;
      const auto& [layout, size_bytes] = found->second;
      disk->store->set_quota(extent, layout.count_extent_blocks(extent.index, size_bytes));
    };
    if (has_changed_record) {
      for (const auto& [extent, replica] : disk->replicas) set_quota(extent);
      continue;
    }
    for (const ExtentUpdate& changed : update.extents) {
      if (disk->replicas.contains(changed.extent)) set_quota(changed.extent);
    }
  }
}

void add_volume_space_service(ShardState& shard, RpcServer& server) {
  server.add_handler<MeasureVolumesRequest>(
      [&shard](const MeasureVolumesRequest& request) -> Task<Result<std::vector<VolumeTally>>> {
        // An older view miscounts only the extents that have just been created or moved.
        std::ignore = co_await shard.view.wait_for_revision(request.map_revision);
        co_return measure_volumes(shard, request);
      });
  server.add_handler<CheckReservationRequest>(
      [&shard](const CheckReservationRequest& request)
          -> Task<Result<CheckReservationRequest::Response>> {
        EVAC_CO_TRY(co_await wait_for_view(shard, request.map_revision));
        co_return list_demands(shard, request);
      });
}

}  // namespace evac
