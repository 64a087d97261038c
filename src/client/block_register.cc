#include "client/block_register.h"

#include "base/backoff.h"
#include "client/read_attempt.h"

namespace evac {
namespace {

constexpr Duration kFirstRetryDelay = 2ms;
constexpr Duration kMaximumRetryDelay = 50ms;
/// A write that has waited this long asks whether the replica that it waits for is slow.
constexpr Duration kSlowWriteInterval = 300ms;
/// The first such wait if a replica has said so itself.
constexpr Duration kKnownSlowWriteDelay = 20ms;
/// A disk that the controllers find healthy is replaced once its connection has been down for
/// kUnreachableTimeout and this write has left time to reconnect, which is a partial network
/// partition, or once it has refused this write for kRefusalTimeout.
constexpr Duration kUnreachableTimeout = 100ms;
constexpr Duration kReconnectTime = 100ms;
constexpr Duration kRefusalTimeout = 1500ms;
/// Replaces both timeouts while the client's own link is suspect.
constexpr Duration kSuspectLinkTimeout = 10s;
/// How long a delayed write makes the link suspect.
constexpr Duration kDelayedWriteLifetime = 2s;
/// Above the time for which a connection can be silent.
constexpr Duration kLiveConnectionWait = 800ms;
/// A pause of this process counts for at most this much of the I/O timeout.
constexpr Duration kMaximumChargePerAttempt = 6s;
/// How long an error that is probably permanent is retried. Space that was just freed is reported
/// to the controllers, and a corrupt copy is read again, within this time.
constexpr Duration kPermanentErrorTimeout = 600ms;

bool is_final(ErrorCode code) {
  return code == ErrorCode::fenced || code == ErrorCode::invalid_argument ||
         code == ErrorCode::permission_denied || code == ErrorCode::not_found;
}

const Error* find_final_error(const ReplicaRound& round) {
  for (const ReplicaRound::Failure& failure : round.get_failures()) {
    if (is_final(failure.error.code)) return &failure.error;
  }
  return nullptr;
}

/// Returns true if one of `disks`, which lag behind `observed`, has accepted it.
Task<bool> offer_entry(DiskDirectory& directory, ExtentId extent, const ObservedEntry& observed,
                       const DiskList& disks) {
  bool is_accepted = false;
  ReplicaRound round(directory, extent, observed);
  for (const DiskId disk : disks) {
    round.send(disk, OfferEntryRequest{.entry = observed.entry},
               [&](const auto&) { is_accepted = true; });
  }
  co_await round.wait_for_responses();
  co_return is_accepted;
}

/// Asks the members other than `skipped_disk` whether they know a newer entry than `observed`.
Task<std::optional<ReplicaStatus>> request_redirect(DiskDirectory& directory, ExtentId extent,
                                                    const ObservedEntry& observed,
                                                    DiskId skipped_disk) {
  const TimePoint deadline = get_now() + kSlowWriteInterval;
  ReplicaRound round(directory, extent, observed);
  for (const DiskId disk : observed.entry.get_active_members()) {
    if (disk == skipped_disk) continue;
    round.send(disk, ReadBlockRequest{.is_version_only = true}, [](const auto&) {});
  }
  while (!round.get_pending_disks().empty() && !round.get_redirect() &&
         co_await round.wait_for_progress(deadline)) {
  }
  co_return round.get_redirect();
}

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

/// The state of one read or write across its attempts.
struct BlockRegister::Operation {
  /// Adds the time since the last call to `elapsed`.
  void update_elapsed() {
    const TimePoint now = get_now();
    elapsed += std::min(now - std::exchange(update_time, now), kMaximumChargePerAttempt);
  }

  ExtentId extent;
  uint32_t index = 0;
  Generation generation = Generation::none;
  bool is_write = false;
  TimePoint update_time;
  Duration elapsed{};
  Backoff backoff{kFirstRetryDelay};
  /// Value of `elapsed` at the first error that is probably permanent.
  std::optional<Duration> permanent_error_start;
  /// The member of the write set that kept the last attempt from completing.
  std::optional<ReplicaRound::Failure> blocking_failure;
  /// Value of `elapsed` when `blocking_failure` first named its disk.
  Duration blocking_start{};
  /// The entry of this epoch was just offered with success, so the next attempt needs no recovery.
  Epoch offered_epoch = Epoch::none;
};

BlockRegister::Operation BlockRegister::start_operation(uint64_t block_number,
                                                        Generation generation,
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

/// `attempt(round)` must not suspend after its last use of the round, whose callbacks refer to it.
template <typename T, typename Attempt>
Task<Result<T>> BlockRegister::retry_attempts(Operation& operation, Attempt attempt) {
  while (true) {
    if (!cache_.find_entry(operation.extent.index)) {
      const Result<void> lookup = co_await cache_.refresh_entry(operation.extent.index);
      operation.update_elapsed();
      if (!lookup && (is_final(lookup.error().code) || operation.elapsed > context_.io_timeout)) {
        co_return std::unexpected(lookup.error());
      }
      continue;
    }
    AttemptLimiter& attempts =
        operation.is_write ? context_.write_attempts : context_.read_attempts;
    operation.update_elapsed();
    const Duration previous_elapsed = operation.elapsed;
    Semaphore::Permit permit = co_await attempts.acquire_permit();
    // The wait for the permit is no evidence against a replica.
    operation.update_elapsed();
    operation.blocking_start += operation.elapsed - previous_elapsed;
    const ExtentCache::Entry observed = cache_.find_entry(operation.extent.index);
    std::optional<ReplicaRound> round(std::in_place, context_.directory, operation.extent,
                                      *observed, operation.generation);
    const TimePoint start_time = operation.update_time;
    Result<T> result = co_await attempt(*round);
    if (result) {
      attempts.record_latency(get_now() - start_time);
      co_return result;
    }
    if (const Error* error = find_final_error(*round)) co_return std::unexpected(*error);
    const std::optional<ReplicaStatus> redirect = round->get_redirect();
    DiskList lagging_disks;
    for (const ReplicaRound::Failure& failure : round->get_failures()) {
      if (failure.error.code == ErrorCode::retry && !redirect) {
        lagging_disks.push_back(failure.disk);
      }
    }
    round.reset();
    permit.reset();
    if (!lagging_disks.empty() && operation.offered_epoch != observed->entry.epoch &&
        co_await offer_entry(context_.directory, operation.extent, *observed, lagging_disks)) {
      operation.offered_epoch = observed->entry.epoch;
      continue;
    }
    EVAC_CO_TRY(co_await recover(operation, *observed, redirect, std::move(result).error()));
  }
}

void BlockRegister::follow_redirect(uint32_t extent_index,
                                    const std::optional<ReplicaStatus>& redirect) {
  if (!redirect || !redirect->newer_entry) return;
  context_.directory.add_unknown_locations(redirect->locations);
  cache_.store_entry(extent_index, {*redirect->newer_entry, redirect->map_revision});
}

/// Obtains a newer entry or waits before the next attempt. An error ends the operation.
Task<Result<void>> BlockRegister::recover(Operation& operation, const ObservedEntry& observed,
                                          const std::optional<ReplicaStatus>& redirect,
                                          Error error) {
  const uint32_t extent_index = operation.extent.index;
  const auto has_newer_entry = [&] {
    return cache_.find_entry(extent_index)->entry.epoch > observed.entry.epoch;
  };
  follow_redirect(extent_index, redirect);
  operation.offered_epoch = Epoch::none;
  operation.update_elapsed();
  Result<void> lookup;
  if (!has_newer_entry()) {
    lookup = !redirect && operation.blocking_failure
                 ? co_await request_replacement(operation, observed)
                 : co_await cache_.refresh_entry(
                       extent_index, redirect ? redirect->map_revision : observed.revision);
    operation.update_elapsed();
  }
  if (!lookup && is_final(lookup.error().code)) co_return lookup;
  if (!lookup && !redirect && operation.blocking_failure) {
    // The attempt has ended at its first failure, which can be that of a former member.
    follow_redirect(extent_index,
                    co_await request_redirect(context_.directory, operation.extent, observed,
                                              operation.blocking_failure->disk));
  }
  if (!lookup) error.message += "; " + lookup.error().message;
  if (operation.elapsed > context_.io_timeout) {
    co_return make_error(ErrorCode::io_error, "{} of block={} failed for io_timeout={:.3g}s: {}",
                         operation.is_write ? "write" : "read",
                         uint64_t{extent_index} * extent_blocks_ + operation.index,
                         to_seconds(context_.io_timeout), error.message);
  }
  if (has_newer_entry()) co_return {};

  if (error.code == ErrorCode::no_space || error.code == ErrorCode::corrupt) {
    if (!operation.permanent_error_start) operation.permanent_error_start = operation.elapsed;
    if (operation.elapsed - *operation.permanent_error_start > kPermanentErrorTimeout) {
      co_return std::unexpected(std::move(error));
    }
  }
  co_await sleep_for(operation.backoff.take_delay({kMaximumRetryDelay}));
  co_return {};
}

bool BlockRegister::is_failure_persistent(const Operation& operation,
                                          const ExtentEntry& entry) const {
  // A client that reaches no majority is probably cut off itself, so its evidence does not count.
  const size_t reachable_count = std::ranges::count_if(entry.current, [&](DiskId disk) {
    const RpcClient* connection = context_.directory.find_connection(disk);
    return connection != nullptr && !connection->is_down();
  });
  if (reachable_count < kMajority) return false;
  const Duration failure_duration = operation.elapsed - operation.blocking_start;
  const RpcClient* connection =
      context_.directory.find_connection(operation.blocking_failure->disk);
  const Duration downtime = connection != nullptr ? connection->get_downtime() : Duration(0);
  // A congested link can delay whole blocks for seconds while keepalives still pass.
  if (context_.connections.get_link().get_condition().is_suspect ||
      get_now() < context_.delayed_write_time + kDelayedWriteLifetime) {
    return failure_duration >= kSuspectLinkTimeout;
  }
  return failure_duration >= kRefusalTimeout ||
         (failure_duration >= kReconnectTime && downtime >= kUnreachableTimeout);
}

Task<Result<void>> BlockRegister::request_replacement(const Operation& operation,
                                                      const ObservedEntry& observed) {
  return cache_.replace_replica(
      {.extent = operation.extent,
       .epoch = observed.entry.epoch,
       .minimum_revision = observed.revision,
       .disk = operation.blocking_failure->disk,
       .cause = operation.blocking_failure->error.code,
       .is_persistent = is_failure_persistent(operation, observed.entry)});
}

Task<Result<Block>> BlockRegister::read(uint64_t block_number, Generation generation,
                                        BlockRange range, std::span<std::byte> destination) {
  Operation operation = start_operation(block_number, generation, false);
  const TimePoint start_time = operation.update_time;
  Block block = EVAC_CO_TRY(
      co_await retry_attempts<Block>(operation, [&](ReplicaRound& round) -> Task<Result<Block>> {
        co_return co_await ReadAttempt(round, context_.selector, operation.index, range)
            .run(destination);
      }));
  context_.latency.record_read(get_now() - start_time);
  if (block.data.size() > range.length) block.data = block.data.slice(range.offset, range.length);
  co_return block;
}

Task<Result<Block>> BlockRegister::find_highest_block(uint64_t block_number, Generation generation,
                                                      Block block) {
  Operation operation = start_operation(block_number, generation, true);
  const auto attempt_search = [&](ReplicaRound& round) -> Task<Result<void>> {
    Quorum quorum(round.get_entry());
    request_higher_versions(round, generation, quorum, block);
    EVAC_CO_TRY(co_await wait_for_write_set(operation, round, quorum, Version{}));
    const TimePoint deadline = get_now() + context_.selector.get_hedge_delay();
    while (!round.get_pending_disks().empty() && co_await round.wait_for_progress(deadline)) {
    }
    co_return {};
  };
  EVAC_CO_TRY(co_await retry_attempts<void>(operation, attempt_search));
  co_return block;
}

Task<Result<Version>> BlockRegister::query_version(uint64_t block_number) {
  Operation operation = start_operation(block_number, Generation::none, false);
  co_return co_await retry_attempts<Version>(operation, [&](ReplicaRound& round) {
    return attempt_version_query(round, operation.index);
  });
}

Task<Result<HoleMap>> BlockRegister::find_holes(uint64_t first_block_number, uint64_t count,
                                                Generation generation) {
  Operation operation = start_operation(first_block_number, generation, false);
  const auto block_count =
      static_cast<uint32_t>(std::min<uint64_t>(count, extent_blocks_ - operation.index));
  co_return co_await retry_attempts<HoleMap>(operation, [&](ReplicaRound& round) {
    return attempt_hole_query(round, operation.index, block_count);
  });
}

Task<Result<void>> BlockRegister::write(uint64_t block_number, Version version, Buffer data,
                                        Generation generation) {
  Operation operation = start_operation(block_number, generation, true);
  const TimePoint start_time = operation.update_time;
  const uint32_t checksum = data.empty() ? 0 : compute_crc32c(data.get_span());
  const Block block{operation.index, version, checksum, std::move(data)};
  EVAC_CO_TRY(co_await retry_attempts<void>(
      operation, [&](ReplicaRound& round) { return attempt_write(operation, round, block); }));
  context_.latency.record_write(get_now() - start_time);
  co_return {};
}

Task<Result<void>> BlockRegister::attempt_write(Operation& operation, ReplicaRound& round,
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
Task<Result<void>> BlockRegister::wait_for_write_set(Operation& operation, ReplicaRound& round,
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

  TaskScope inquiries;
  const auto ask_about_slow_disk = [&](ExtentCache::Entry observed) -> Task<void> {
    std::ignore = co_await request_replacement(operation, *observed);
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
    if (!is_overdue && inquiries.is_empty() && !operation.blocking_failure) continue;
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
    if (is_missing(slow_disk) && inquiries.is_empty()) {
      record_blocking_disk(slow_disk, {ErrorCode::timeout});
      inquiries.spawn(ask_about_slow_disk(std::move(latest)));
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
