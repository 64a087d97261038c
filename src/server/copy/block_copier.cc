#include "server/copy/block_copier.h"

namespace evac {
namespace {

constexpr Duration kAbandonTimeout = 2s;
constexpr Duration kThrottleRecheckInterval = 50ms;
constexpr size_t kBatchesPerJob = 2;
constexpr size_t kBatchesPerDisk = 4;

/// Removes up to `maximum_count` elements from the front of `indices`, and returns them.
std::span<const uint32_t> take_prefix(std::span<const uint32_t>& indices, size_t maximum_count) {
  const std::span prefix = indices.first(std::min(indices.size(), maximum_count));
  indices = indices.subspan(prefix.size());
  return prefix;
}

}  // namespace

Task<Result<void>> BlockCopier::copy_blocks(DiskId source, std::vector<uint32_t> indices) {
  std::span<const uint32_t> remaining(indices);
  const auto copy_batches = [&](size_t /*worker_index*/) -> Task<Result<void>> {
    Result<void> result;
    while (result && !remaining.empty()) {
      result = co_await copy_batch(source, take_prefix(remaining, get_batch_size()));
    }
    remaining = {};
    co_return result;
  };
  const size_t worker_count =
      std::min<size_t>(kBatchesPerJob, divide_rounding_up(indices.size(), get_batch_size()));
  co_return co_await run_concurrently(worker_count, worker_count, copy_batches);
}

SpaceClass BlockCopier::get_space_class() const {
  const bool is_new_member = !contains_disk(observed_.entry.current, disk_.id);
  return is_planned() && is_new_member ? SpaceClass::planned_move : SpaceClass::repair;
}

size_t BlockCopier::get_batch_size() const {
  return is_throttled(job_.priority) ? shard_.copy_pacer.get_batch_size(is_rotational())
                                     : get_maximum_batch_size(is_rotational());
}

Task<Result<void>> BlockCopier::copy_batch(DiskId source, std::span<const uint32_t> indices) {
  // The window holds kBatchesPerDisk batches of the present size.
  const size_t maximum_size = get_maximum_batch_size(is_rotational());
  Semaphore& window =
      disk_.copy_windows.try_emplace(job_.priority, maximum_size * kBatchesPerDisk).first->second;
  const Semaphore::Permit permit = co_await window.acquire(
      std::min(maximum_size, indices.size() * maximum_size / get_batch_size()));
  // The batch size can shrink during the wait.
  while (!indices.empty()) {
    EVAC_CO_TRY(co_await wait_for_throttle());
    const std::span part = take_prefix(indices, get_batch_size());
    if (is_throttled(job_.priority)) shard_.copy_pacer.record_batch(part.size() * kBlockSize);
    EVAC_CO_TRY(co_await transfer_blocks(source, {part.begin(), part.end()}));
  }
  co_return {};
}

Task<Result<void>> BlockCopier::transfer_blocks(DiskId source, std::vector<uint32_t> indices) {
  auto response = co_await shard_.directory.call(
      FetchBlocksRequest{{source, extent_, observed_.entry.epoch, observed_.revision},
                         std::move(indices),
                         job_.priority});
  // Any failure of the source is reported as such, so that this disk is not blamed for it.
  if (!response || response->status.is_stale) {
    co_return make_error(ErrorCode::unavailable, "cannot read extent={} from {}: {}", extent_,
                         source, response ? "the entry is outdated" : response.error().message);
  }
  if (!std::ranges::all_of(response->blocks, [&](const Block& block) {
        return block.index < shard_.cluster.extent_blocks && is_intact(block);
      })) {
    co_return make_error(ErrorCode::unavailable, "blocks of extent={} from {} arrived damaged",
                         extent_, source);
  }
  const size_t block_count = response->blocks.size();
  EVAC_CO_TRY(co_await store_blocks(std::move(response->blocks)));
  job_.copied_block_count += block_count;
  disk_.copied_block_count += block_count;
  disk_.last_copy_time = get_now();
  co_return {};
}

Task<Result<void>> BlockCopier::store_blocks(std::vector<Block> blocks) {
  if (blocks.empty()) co_return {};
  co_return co_await disk_.store->write_blocks(extent_, std::move(blocks), job_.priority,
                                               get_space_class());
}

Task<Result<void>> BlockCopier::wait_for_throttle() {
  CopyPacer::Ticket ticket(shard_.copy_pacer);
  while (true) {
    const TimePoint now = get_now();
    if (job_.waiter_count == 0 && now > job_.last_wait_end + kAbandonTimeout) {
      co_return make_error(ErrorCode::retry, "no caller waits for extent={}", extent_);
    }
    if (!is_planned()) co_return {};
    if (shard_.settings.is_evacuation_paused) {
      co_return make_error(ErrorCode::retry, "evacuation is paused");
    }
    if (!is_throttled(job_.priority)) co_return {};
    // Otherwise the scrubber would use the latency budget that the throttle has freed.
    disk_.last_copy_time = now;
    if (co_await ticket.wait_for_turn(now + kThrottleRecheckInterval)) co_return {};
  }
}

}  // namespace evac
