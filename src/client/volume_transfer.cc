#include "client/volume_transfer.h"

#include <set>

#include "client/paced_writer.h"
#include "client/volume_handle.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"
#include "map/volume_layout.h"
#include "protocol/client_messages.h"
#include "protocol/snapshot_messages.h"

namespace evac {
namespace {

/// The largest request that one operation covers.
constexpr uint64_t kTransferChunkSize = kMiB;
constexpr uint64_t kZeroChunkSize = kGiB;
constexpr size_t kConcurrentChunks = 64;
constexpr Duration kTransferRequestTimeout = 60s;
constexpr Duration kSettlingTimeout = 10min;
constexpr Duration kSettlingPollInterval = 200ms;

enum class CopiedBlocks : uint8_t { all, data, none };

Task<Result<void>> copy_chunk(Volume& source, Volume& target, PacedWriter& writer,
                              ChangedRange chunk, CopiedBlocks copied_blocks,
                              ChangedRanges& skipped_zeros) {
  Buffer data;
  ChangedRanges runs{{0, chunk.length, true}};
  if (!chunk.is_zero) {
    data = Buffer::allocate(chunk.length);
    EVAC_CO_TRY(co_await read_exactly(source, chunk.offset, data.get_span()));
    runs = split_by_zeros(data.get_span());
  }
  if (copied_blocks != CopiedBlocks::all) {
    for (const auto& [offset, length, is_zero] : runs) {
      if (is_zero) skipped_zeros.push_back({chunk.offset + offset, length, true});
    }
    if (copied_blocks == CopiedBlocks::none) co_return {};
    std::erase_if(runs, std::mem_fn(&ChangedRange::is_zero));
  }
  co_return co_await run_concurrently(runs.size(), runs.size(), [&](size_t index) {
    const auto& [offset, length, is_zero] = runs[index];
    return is_zero ? target.write_zeroes(chunk.offset + offset, length)
                   : writer.write(chunk.offset + offset, data.slice(offset, length));
  });
}

/// Like copy_ranges. Returns the blocks of zeros that `copied_blocks` has excluded.
Task<Result<ChangedRanges>> copy_blocks(Volume& source, Volume& target, const ChangedRanges& ranges,
                                        const TransferProgress& progress,
                                        CopiedBlocks copied_blocks) {
  ChangedRanges skipped_zeros;
  const uint64_t total_bytes = count_data_bytes(ranges);
  uint64_t copied_bytes = 0;
  PacedWriter writer(target);
  auto range = ranges.begin();
  uint64_t offset = 0;
  const auto copy_chunks = [&](size_t) -> Task<Result<void>> {
    while (range != ranges.end()) {
      const uint64_t chunk_size = range->is_zero ? kZeroChunkSize : kTransferChunkSize;
      const uint64_t start = std::max(offset, range->offset);
      const uint64_t range_end = range->offset + range->length;
      offset = std::min(range_end, (start / chunk_size + 1) * chunk_size);
      const ChangedRange chunk{start, offset - start, range->is_zero};
      if (offset == range_end) ++range;
      if (const Result<void> result =
              co_await copy_chunk(source, target, writer, chunk, copied_blocks, skipped_zeros);
          !result) {
        range = ranges.end();
        co_return result;
      }
      copied_bytes += chunk.is_zero ? 0 : chunk.length;
      if (progress) progress(copied_bytes, total_bytes);
    }
    co_return {};
  };
  if (progress) progress(0, total_bytes);
  EVAC_CO_TRY(co_await run_concurrently(kConcurrentChunks, kConcurrentChunks, copy_chunks));
  std::ranges::sort(skipped_zeros, {}, &ChangedRange::offset);
  ChangedRanges zeros;
  for (const ChangedRange& run : skipped_zeros) append_changed_range(zeros, run);
  co_return zeros;
}

Task<Result<VolumeRecord>> fetch_volume_record(VolumeClient& client, std::string name) {
  co_return EVAC_CO_TRY(co_await client.get_controllers().call(OpenVolumeRequest{name, true}))
      .volume;
}

/// A write of an earlier session could otherwise change a block after it has been compared.
Task<Result<void>> wait_until_settled(VolumeClient& client, VolumeRecord volume) {
  for (const TimePoint deadline = get_now() + kSettlingTimeout; !volume.is_settled();) {
    if (get_now() > deadline) {
      co_return make_error(ErrorCode::timeout,
                           "within timeout={:.0f}s, the replicas did not decide the writes of the "
                           "last writer of volume '{}'; see `evac status`",
                           to_seconds(kSettlingTimeout), volume.name);
    }
    co_await sleep_for(kSettlingPollInterval);
    volume = EVAC_CO_TRY(co_await fetch_volume_record(client, volume.name));
  }
  co_return {};
}

/// Returns the changes of `target` since its snapshot `base` that a transfer may undo.
Task<Result<ChangedRanges>> list_target_changes(const TransferTarget& target, Uuid base) {
  co_return subtract_ranges(EVAC_CO_TRY(co_await list_changed_ranges(*target.volume, base)),
                            target.kept_ranges);
}

/// Returns whether `room_bytes` can hold the data that `source` has in `ranges`, apart from what
/// `target` has written since `base`.
Task<Result<bool>> can_hold_missing_data(Volume& source, const TransferTarget& target, Uuid base,
                                         const ChangedRanges& ranges, uint64_t room_bytes) {
  ChangedRanges written = EVAC_CO_TRY(co_await list_target_changes(target, base));
  std::erase_if(written, std::mem_fn(&ChangedRange::is_zero));
  const ChangedRanges missing = subtract_ranges(ranges, written);
  if (count_data_bytes(missing) <= room_bytes) co_return true;
  if (room_bytes == 0) co_return false;
  // Written zeros are listed as data, but take no space.
  const ChangedRanges zeros = EVAC_CO_TRY(
      co_await copy_blocks(source, *target.volume, missing, nullptr, CopiedBlocks::none));
  co_return count_data_bytes(subtract_ranges(missing, zeros)) <= room_bytes;
}

/// Returns the ranges that an accepted loss has made unreadable in `snapshot`.
Task<Result<ChangedRanges>> fetch_lost_ranges(VolumeClient& client, const VolumeRecord& volume,
                                              const SnapshotRecord& snapshot) {
  std::set<uint32_t> indices;
  for (const ExtentLoss& loss : volume.layers.losses) {
    if (volume.layers.has_loss(snapshot.limit, loss.extent_index))
      indices.insert(loss.extent_index);
  }
  ChangedRanges ranges;
  if (indices.empty()) co_return ranges;
  const auto lookup =
      EVAC_CO_TRY(co_await client.get_controllers().call(OpenVolumeRequest{volume.name, true}));
  const VolumeLayout layout(lookup.cluster, volume);
  for (const ByteRange& range :
       layout.list_byte_ranges({indices.begin(), indices.end()}, snapshot.size_bytes)) {
    ranges.push_back({range.offset, range.length});
  }
  co_return ranges;
}

}  // namespace

Task<Result<void>> read_exactly(Volume& volume, uint64_t offset, std::span<std::byte> destination) {
  for (const Buffer& chunk : EVAC_CO_TRY(co_await volume.read_in_place(offset, destination))) {
    EVAC_CHECK(chunk.size() <= destination.size());
    if (chunk.data() != destination.data())
      std::ranges::copy(chunk.get_span(), destination.begin());
    destination = destination.subspan(chunk.size());
  }
  co_return {};
}

bool is_all_zeros(std::span<const std::byte> bytes) {
  return bytes.empty() || (bytes.front() == std::byte{0} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

ChangedRanges split_by_zeros(std::span<const std::byte> bytes) {
  ChangedRanges runs;
  for (uint64_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
    const uint64_t length = std::min<uint64_t>(kBlockSize, bytes.size() - offset);
    const bool is_zero = is_all_zeros(bytes.subspan(offset, length));
    if (runs.empty() || runs.back().is_zero != is_zero) runs.push_back({offset, 0, is_zero});
    runs.back().length += length;
  }
  return runs;
}

Task<Result<void>> copy_ranges(Volume& source, Volume& target, const ChangedRanges& ranges,
                               const TransferProgress& progress) {
  EVAC_CO_TRY(co_await copy_blocks(source, target, ranges, progress, CopiedBlocks::all));
  co_return {};
}

BeginTransferRequest make_transfer_request(const VolumeRecord& observed, VolumeTransfer transfer) {
  transfer.token = make_session_token(observed).id;
  return {observed.id, make_reference(observed), observed.sessions.last_claim, std::move(transfer),
          observed.transfer.has_value()};
}

Task<Result<TransferTarget>> open_transfer_target(VolumeClient& client, VolumeRecord record) {
  const OpenOptions options{.token = {record.transfer.value().token, record.sessions.last_claim},
                            .is_local_token = true};
  TransferTarget target{record, EVAC_CO_TRY(co_await client.open_volume(record.name, options))};
  EVAC_CO_TRY(co_await target.volume->acquire_writer());
  co_return target;
}

Task<Result<TransferTarget>> begin_transfer(VolumeClient& client, VolumeRecord observed,
                                            VolumeTransfer transfer) {
  VolumeRecord record = EVAC_CO_TRY(co_await client.get_controllers().call(
      make_transfer_request(observed, std::move(transfer)), kTransferRequestTimeout));
  co_return co_await open_transfer_target(client, std::move(record));
}

Task<Result<TransferTarget>> begin_creating_transfer(VolumeClient& client,
                                                     CreateVolumeRequest request,
                                                     VolumeTransfer transfer) {
  request.creation_id = get_random().draw_uuid();
  request.transfer = transfer;
  Result<VolumeRecord> volume =
      co_await client.get_controllers().call(request, kVolumeChangeTimeout);
  if (!volume && volume.error().code == ErrorCode::already_exists) {
    const Result<VolumeRecord> existing = co_await fetch_volume_record(client, request.name);
    // A volume that has had a snapshot is being reverted, and has data that the source lacks.
    if (existing && existing->snapshots.records.empty() &&
        existing->snapshots.deleted_uuids.empty() && existing->transfer &&
        existing->transfer->source == transfer.source &&
        existing->size_bytes == request.size_bytes) {
      volume = existing;
    }
  }
  co_return co_await begin_transfer(client, EVAC_CO_TRY(std::move(volume)), std::move(transfer));
}

Task<Result<void>> copy_changes(VolumeClient& client, Volume& source,
                                const ChangedRanges& source_changes, const TransferTarget& target,
                                Uuid base, const TransferProgress& progress,
                                ChangedRanges* remaining_zeros) {
  // A client without controllers that has cached the volume as complete asks these replicas.
  EVAC_CO_TRY(co_await dynamic_cast<VolumeHandle&>(*target.volume).wait_until_known_as_partial());
  EVAC_CO_TRY(co_await wait_until_settled(client, target.record));
  ChangedRanges changes = source_changes;
  // The changes of a snapshot end with it, also if its base is larger.
  if (const SnapshotRecord* record = find_snapshot(target.record, base);
      record != nullptr && record->size_bytes > source.get_size()) {
    append_changed_range(changes,
                         {source.get_size(), record->size_bytes - source.get_size(), true});
  }
  ChangedRanges target_changes = EVAC_CO_TRY(co_await list_target_changes(target, base));
  const ChangedRanges ranges = merge_changed_ranges(changes, target_changes, source.get_size());
  const bool defers_zeros = base != Uuid() && remaining_zeros != nullptr;
  const CopiedBlocks copied_blocks = defers_zeros ? CopiedBlocks::data : CopiedBlocks::all;
  Result<ChangedRanges> deferred_zeros =
      co_await copy_blocks(source, *target.volume, ranges, progress, copied_blocks);
  std::erase_if(target_changes, std::mem_fn(&ChangedRange::is_zero));
  if (!deferred_zeros && deferred_zeros.error().code == ErrorCode::no_space &&
      !target_changes.empty()) {
    const ChangedRanges freeable = EVAC_CO_TRY(co_await copy_blocks(
        source, *target.volume, merge_changed_ranges({}, target_changes, source.get_size()),
        nullptr, CopiedBlocks::none));
    if (defers_zeros) {
      uint64_t freeable_bytes = 0;
      for (const ChangedRange& range : freeable) freeable_bytes += range.length;
      const bool fits =
          EVAC_CO_TRY(co_await can_hold_missing_data(source, target, base, ranges, freeable_bytes));
      if (!fits) co_return std::unexpected(deferred_zeros.error());
    }
    EVAC_CO_TRY(co_await copy_ranges(source, *target.volume, freeable));
    deferred_zeros = co_await copy_blocks(source, *target.volume, ranges, progress, copied_blocks);
  }
  const ChangedRanges zeros = EVAC_CO_TRY(std::move(deferred_zeros));
  if (!defers_zeros) co_return {};
  // The next volume of a group can need the space of this one's earlier changes.
  *remaining_zeros = subtract_ranges(zeros, target_changes);
  co_return co_await copy_ranges(source, *target.volume, subtract_ranges(zeros, *remaining_zeros));
}

Task<Result<void>> finish_transfer(VolumeClient& client, const TransferTarget& target,
                                   Result<void> copy_result,
                                   std::optional<SnapshotRecord> snapshot) {
  co_await target.volume->close();
  if (!copy_result) {
    co_return make_error(copy_result.error().code, "{}; volume '{}' stays partial",
                         copy_result.error().message, target.record.name);
  }
  const FinishTransferRequest request{target.record.id, target.record.transfer->token,
                                      std::move(snapshot)};
  EVAC_CO_TRY(co_await client.get_controllers().call(request, kTransferRequestTimeout));
  co_return {};
}

Task<Result<void>> revert_to_snapshot(
    VolumeClient& client, RevertPlan plan,
    std::function<TransferProgress(const std::string&)> make_progress) {
  for (size_t index = 0; index < plan.volumes.size(); ++index) {
    const VolumeRecord& volume = plan.volumes[index];
    const SnapshotRecord& snapshot = plan.snapshots[index];
    // A volume whose transfer the loss has interrupted has no other way to become complete.
    if (volume.layers.has_loss(snapshot.limit) &&
        !(volume.transfer && is_required_snapshot(volume, snapshot.uuid))) {
      co_return make_error(ErrorCode::corrupt,
                           "snapshot '{}/{}' lacks the data that `evac volume accept-loss` or "
                           "`evac disk accept-salvage` has given up; restore a backup, or copy the "
                           "other ranges from its export",
                           volume.name, snapshot.name);
    }
  }
  std::vector<std::pair<std::shared_ptr<Volume>, TransferTarget>> transfers;
  bool needs_snapshot = false;
  for (size_t index = 0; index < plan.volumes.size(); ++index) {
    const VolumeRecord& volume = plan.volumes[index];
    const SnapshotRecord& snapshot = plan.snapshots[index];
    std::shared_ptr<Volume> source = EVAC_CO_TRY(co_await client.open_volume(
        volume.name + '/' + snapshot.name, {.volume_uuid = snapshot.uuid}));
    TransferTarget target = EVAC_CO_TRY(co_await begin_transfer(
        client, volume, {.source = snapshot.uuid, .command = plan.command}));
    target.kept_ranges = EVAC_CO_TRY(co_await fetch_lost_ranges(client, volume, snapshot));
    needs_snapshot |= !plan.result_name.empty() && (!is_current_snapshot(target.record, snapshot) ||
                                                    !target.kept_ranges.empty());
    transfers.emplace_back(std::move(source), std::move(target));
  }
  Result<void> result;
  for (const auto& [source, target] : transfers) {
    const TransferProgress progress = make_progress ? make_progress(target.record.name) : nullptr;
    result = co_await copy_changes(client, *source, {}, target, target.record.transfer->source,
                                   progress);
    if (!result) break;
  }
  const Uuid id = needs_snapshot ? get_random().draw_uuid() : Uuid();
  for (size_t index = 0; index < transfers.size(); ++index) {
    std::optional<SnapshotRecord> snapshot;
    if (needs_snapshot) {
      snapshot = {
          .uuid = compute_snapshot_uuid(id, index), .name = plan.result_name, .group = plan.group};
    }
    result = co_await finish_transfer(client, transfers[index].second, result, std::move(snapshot));
  }
  co_return result;
}

}  // namespace evac
