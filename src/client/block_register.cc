#include "client/block_register.h"

#include "client/read_attempt.h"

namespace evac {
namespace {

/// Replaces the first kSlowWriteInterval if a replica has reported itself as slow.
constexpr Duration kKnownSlowWriteDelay = 20ms;
/// Above the time for which a connection can be silent.
constexpr Duration kLiveConnectionWait = 800ms;

/// An attempt fails at once if the connection to a member of the write set is down, so the other
/// members are spared the data.
DiskList choose_recipients(ClientContext& context, const ExtentEntry& entry) {
  DiskList down_disks;
  for (const DiskId disk : entry.get_write_set()) {
    if (context.selector.check_down(disk)) down_disks.push_back(disk);
  }
  if (down_disks.empty()) return entry.get_active_members();
  // A replacement needs a reachable majority of `current`.
  for (const DiskId disk : entry.current) context.selector.check_down(disk);
  return down_disks;
}

Task<Result<Version>> attempt_version_query(ReplicaRound& round, uint32_t index) {
  Quorum quorum(round.get_entry());
  for (const DiskId disk : round.get_entry().get_active_members()) {
    round.send(disk, ReadBlockRequest{.index = index, .is_version_only = true},
               [&quorum, disk](const ReadBlockRequest::Response& response) {
                 quorum.record_answer(make_answer(disk, response.status, response.block.version));
               });
  }
  while (!round.get_pending_disks().empty() && !round.get_redirect()) {
    co_await round.wait_for_progress();
    if (quorum.has_read_quorum()) co_return quorum.get_highest_version();
  }
  co_return std::unexpected(round.describe_failure());
}

}  // namespace

BlockOperation BlockRegister::start_operation(uint64_t block_number, Generation generation,
                                              bool is_write) const {
  return {.extent = {volume_, static_cast<uint32_t>(block_number / extent_blocks_)},
          .index = static_cast<uint32_t>(block_number % extent_blocks_),
          .generation = generation,
          .is_write = is_write,
          .update_time = get_now()};
}

Task<Result<void>> BlockRegister::preload_map(uint64_t size_bytes, Revision revision) {
  return cache_.preload(divide_rounding_up(size_bytes, extent_blocks_ * kBlockSize), revision);
}

Task<Result<Block>> BlockRegister::read(uint64_t block_number, Generation generation,
                                        BlockRange range, std::span<std::byte> destination) {
  BlockOperation operation = start_operation(block_number, generation, false);
  const TimePoint start_time = operation.update_time;
  Block block = EVAC_CO_TRY(co_await retrier_.retry_attempts<Block>(
      operation, [&](ReplicaRound& round) -> Task<Result<Block>> {
        co_return co_await ReadAttempt(round, context_.selector, operation.index, range)
            .run(destination);
      }));
  context_.latency.record_read(get_now() - start_time);
  if (block.data.size() > range.length) block.data = block.data.slice(range.offset, range.length);
  co_return block;
}

Task<Result<Block>> BlockRegister::find_highest_block(uint64_t block_number, Generation generation,
                                                      Block block) {
  BlockOperation operation = start_operation(block_number, generation, true);
  const auto attempt_search = [&](ReplicaRound& round) -> Task<Result<void>> {
    Quorum quorum(round.get_entry());
    request_higher_versions(round, generation, quorum, block);
    EVAC_CO_TRY(co_await wait_for_write_set(operation, round, quorum, Version{}));
    const TimePoint deadline = get_now() + context_.selector.get_hedge_delay();
    while (!round.get_pending_disks().empty() && co_await round.wait_for_progress(deadline)) {
    }
    co_return {};
  };
  EVAC_CO_TRY(co_await retrier_.retry_attempts<void>(operation, attempt_search));
  co_return block;
}

Task<Result<Version>> BlockRegister::query_version(uint64_t block_number) {
  BlockOperation operation = start_operation(block_number, Generation::none, false);
  co_return co_await retrier_.retry_attempts<Version>(operation, [&](ReplicaRound& round) {
    return attempt_version_query(round, operation.index);
  });
}

Task<Result<HoleMap>> BlockRegister::find_holes(uint64_t first_block_number, uint64_t count,
                                                Generation generation) {
  BlockOperation operation = start_operation(first_block_number, generation, false);
  const auto block_count =
      static_cast<uint32_t>(std::min<uint64_t>(count, extent_blocks_ - operation.index));
  co_return co_await retrier_.retry_attempts<HoleMap>(operation, [&](ReplicaRound& round) {
    return attempt_hole_query(round, operation.index, block_count);
  });
}

Task<Result<void>> BlockRegister::write(uint64_t block_number, Version version, Buffer data,
                                        Generation generation) {
  BlockOperation operation = start_operation(block_number, generation, true);
  const TimePoint start_time = operation.update_time;
  const uint32_t checksum = data.empty() ? 0 : compute_crc32c(data.get_span());
  const Block block{operation.index, version, checksum, std::move(data)};
  EVAC_CO_TRY(co_await retrier_.retry_attempts<void>(
      operation, [&](ReplicaRound& round) { return attempt_write(operation, round, block); }));
  context_.latency.record_write(get_now() - start_time);
  co_return {};
}

Task<Result<void>> BlockRegister::attempt_write(BlockOperation& operation, ReplicaRound& round,
                                                const Block& block) {
  const ExtentEntry& entry = round.get_entry();
  Quorum quorum(entry);
  for (const DiskId disk : choose_recipients(context_, entry)) {
    round.send(disk, WriteBlockRequest{.block = block},
               [&, disk](const WriteBlockRequest::Response& response) {
                 context_.selector.record_status(disk, response.status);
                 quorum.record_answer(make_answer(disk, response.status, block.version));
               });
  }
  co_return co_await wait_for_write_set(operation, round, quorum, block.version);
}

/// Succeeds once `quorum` shows `version` as saved; otherwise records the member that prevents it.
Task<Result<void>> BlockRegister::wait_for_write_set(BlockOperation& operation, ReplicaRound& round,
                                                     const Quorum& quorum, Version version) {
  const ExtentEntry& entry = round.get_entry();
  const auto record_blocking_disk = [&](DiskId disk, Error error) {
    if (!operation.blocking_failure || operation.blocking_failure->disk != disk) {
      operation.blocking_start = operation.elapsed;
    }
    operation.blocking_failure = {disk, std::move(error)};
  };
  const auto has_failed = [&](DiskId disk) { return round.find_failure(disk) != nullptr; };
  const auto is_missing = [&](DiskId disk) { return !quorum.is_holder(disk, version); };
  const ReplicaSet& write_set = entry.get_write_set();

  TaskScope replacement_requests;
  const auto ask_about_slow_disk = [&](ExtentCache::Entry observed) -> Task<void> {
    std::ignore = co_await retrier_.request_replacement(operation, *observed);
    round.notify_progress();
  };
  const bool has_slow_disk =
      std::ranges::any_of(write_set, [&](DiskId disk) { return context_.selector.is_slow(disk); });
  const TimePoint start_time = operation.update_time;
  TimePoint inquiry_time = start_time + (has_slow_disk ? kKnownSlowWriteDelay : kSlowWriteInterval);
  while (!round.get_pending_disks().empty() && !round.get_redirect() &&
         std::ranges::none_of(write_set, has_failed)) {
    const bool is_overdue = !co_await round.wait_for_progress(inquiry_time);
    if (quorum.is_saved(version)) co_return {};
    if (!is_overdue && replacement_requests.is_empty() && !operation.blocking_failure) continue;
    operation.update_elapsed();
    ExtentCache::Entry latest = cache_.find_entry(operation.extent.index);
    if (latest->entry.epoch > entry.epoch || operation.elapsed > context_.io_timeout) break;
    if (!is_overdue) continue;
    inquiry_time = get_now() + kSlowWriteInterval;
    // A failure silences one member, and ends the attempt before kLiveConnectionWait.
    if (!has_slow_disk && (std::ranges::count_if(write_set, is_missing) > 1 ||
                           get_now() >= start_time + kLiveConnectionWait)) {
      context_.delayed_write_time = get_now();
    }
    const DiskId slow_disk = std::ranges::max(write_set, {}, [&](DiskId disk) {
      return std::pair(is_missing(disk), context_.selector.is_slow(disk));
    });
    if (is_missing(slow_disk) && replacement_requests.is_empty()) {
      record_blocking_disk(slow_disk, {ErrorCode::timeout});
      replacement_requests.spawn(ask_about_slow_disk(std::move(latest)));
    }
  }

  Error error = round.describe_failure();
  if (const auto* disk = std::ranges::find_if(write_set, has_failed); disk != write_set.end()) {
    record_blocking_disk(*disk, round.find_failure(*disk)->error);
    if (operation.blocking_failure->error.code == ErrorCode::no_space)
      error.code = ErrorCode::no_space;
  } else if (disk = std::ranges::find_if(write_set, is_missing); disk != write_set.end()) {
    record_blocking_disk(*disk, {ErrorCode::retry});
  } else {
    operation.blocking_failure.reset();
  }
  co_return std::unexpected(std::move(error));
}

}  // namespace evac
