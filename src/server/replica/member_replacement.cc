#include "server/replica/member_replacement.h"

#include "base/log.h"
#include "map/map_keys.h"

namespace evac {

Task<void> request_replacement(const RequestTarget& target, ReplicaRound::Failure failure,
                               bool is_confirmed) {
  ShardState& shard = *target.shard;
  const ResolutionTiming& timing = shard.resolution_timing;
  if (target.is_stale()) co_return;
  // The unconfirmed requests of other reads must not keep a confirmed one from being sent.
  TimePoint& next_time = target.replica->next_replacement_times[is_confirmed ? 1 : 0];
  if (get_now() < next_time) co_return;
  next_time = get_now() + timing.replacement_interval;

  const ObservedEntry observed = target.observe_entry();
  const ErrorCode cause = failure.error.code;
  if (cause == ErrorCode::retry &&
      co_await offer_entry(shard.directory, target.extent, observed,
                           shard.view.get_generation(target.extent.volume),
                           DiskList(1, failure.disk))) {
    co_return;
  }
  const bool is_unreachable =
      is_confirmed && (cause == ErrorCode::unavailable || cause == ErrorCode::retry);
  const auto response = co_await shard.controllers.call(
      ReplaceReplicaRequest{.extent = target.extent,
                            .epoch = observed.entry.epoch,
                            .minimum_revision = observed.revision,
                            .disk = failure.disk,
                            .cause = cause,
                            .is_unreachable = is_unreachable,
                            .accepts_short_set = true},
      timing.replacement_timeout, mix_bits(hash_value(get_page_start(target.extent))));
  if (!response) {
    log_message(LogLevel::debug, "cannot replace a replica for a read: extent={} disk={} cause={}",
                target.extent, failure.disk, response.error().message);
  } else if (!response->entries.empty() && response->entries[0].epoch > observed.entry.epoch) {
    co_await shard.view.wait_for_revision(response->revision);
  }
}

}  // namespace evac
