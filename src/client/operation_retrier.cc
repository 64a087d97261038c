#include "client/operation_retrier.h"

namespace evac {
namespace {

constexpr Duration kMaximumRetryDelay = 50ms;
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
/// A pause of this process counts for at most this much of the I/O timeout.
constexpr Duration kMaximumChargePerAttempt = 6s;
/// How long an error that is probably permanent is retried. Space that was just freed is reported
/// to the controllers, and a corrupt copy is read again, within this time.
constexpr Duration kPermanentErrorTimeout = 600ms;

bool is_final(ErrorCode code) {
  return code == ErrorCode::fenced || code == ErrorCode::invalid_argument ||
         code == ErrorCode::permission_denied || code == ErrorCode::not_found;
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

}  // namespace

void BlockOperation::update_elapsed() {
  const TimePoint now = get_now();
  elapsed += std::min(now - std::exchange(update_time, now), kMaximumChargePerAttempt);
}

OperationRetrier::FailedRound OperationRetrier::summarize_round(const ReplicaRound& round) {
  FailedRound failed{.redirect = round.get_redirect()};
  for (const ReplicaRound::Failure& failure : round.get_failures()) {
    if (is_final(failure.error.code)) return {.final_error = failure.error};
    if (failure.error.code == ErrorCode::retry && !failed.redirect) {
      failed.lagging_disks.push_back(failure.disk);
    }
  }
  return failed;
}

Task<Result<void>> OperationRetrier::load_entry(BlockOperation& operation) {
  while (!cache_.find_entry(operation.extent.index)) {
    const Result<void> lookup = co_await cache_.refresh_entry(operation.extent.index);
    operation.update_elapsed();
    if (!lookup && (is_final(lookup.error().code) || operation.elapsed > context_.io_timeout)) {
      co_return lookup;
    }
  }
  co_return {};
}

Task<Result<void>> OperationRetrier::prepare_retry(BlockOperation& operation,
                                                   const ObservedEntry& observed,
                                                   FailedRound failed, Error error) {
  if (failed.final_error) co_return std::unexpected(*std::move(failed.final_error));
  if (!failed.lagging_disks.empty() && operation.offered_epoch != observed.entry.epoch &&
      co_await offer_entry(context_.directory, operation.extent, observed, failed.lagging_disks)) {
    operation.offered_epoch = observed.entry.epoch;
    co_return {};
  }
  co_return co_await recover(operation, observed, failed.redirect, std::move(error));
}

void OperationRetrier::follow_redirect(uint32_t extent_index,
                                       const std::optional<ReplicaStatus>& redirect) {
  if (!redirect || !redirect->newer_entry) return;
  context_.directory.add_unknown_locations(redirect->locations);
  cache_.store_entry(extent_index, {*redirect->newer_entry, redirect->map_revision});
}

/// Obtains a newer entry or waits before the next attempt. An error ends the operation.
Task<Result<void>> OperationRetrier::recover(BlockOperation& operation,
                                             const ObservedEntry& observed,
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

bool OperationRetrier::is_failure_persistent(const BlockOperation& operation,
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

Task<Result<void>> OperationRetrier::request_replacement(const BlockOperation& operation,
                                                         const ObservedEntry& observed) {
  return cache_.replace_replica(
      {.extent = operation.extent,
       .epoch = observed.entry.epoch,
       .minimum_revision = observed.revision,
       .disk = operation.blocking_failure->disk,
       .cause = operation.blocking_failure->error.code,
       .is_persistent = is_failure_persistent(operation, observed.entry)});
}

}  // namespace evac
