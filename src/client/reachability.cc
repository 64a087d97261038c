#include "client/reachability.h"

#include "base/outlier.h"

namespace evac {
namespace {

/// At the lowest threshold, the controllers have noticed a silent server by then.
constexpr int kPersistenceFactor = 4;
/// A server whose delays recur for this long is faulty, although it answers in between.
constexpr Duration kRecurrenceTimeout = 10s;
constexpr int kDistanceFactor = 4;
/// Leaves time to replace the member within the bound of 1 s on a write's stall.
constexpr Duration kMaximumThreshold = 800ms;

/// A burst of writes to one extent delays only the connections to its members.
Duration get_member_delay(const DiskDirectory& directory, const ReplicaSet& members,
                          bool includes_peaks) {
  std::array<Duration, kReplicaCount> delays{};
  std::ranges::transform(members, delays.begin(), [&](DiskId disk) {
    const RpcClient* connection = directory.find_connection(disk);
    if (connection == nullptr) return Duration(0);
    if (!includes_peaks) return connection->get_delay();
    return std::max(connection->get_delay(), connection->get_peer().get_peak_delay().value_or(0s));
  });
  return find_median_delay(delays);
}

}  // namespace

Duration get_tolerated_delay(ClientContext& context, DiskId disk) {
  const RpcClient* connection = context.directory.find_connection(disk);
  if (connection == nullptr) return {};
  return context.connections.get_peers().get_tolerated_delay(connection->get_peer());
}

Reachability assess_reachability(ClientContext& context, const ExtentEntry& entry, DiskId disk,
                                 Duration wait_time) {
  const RpcClient* connection = context.directory.find_connection(disk);
  if (connection == nullptr) return Reachability::unknown;
  if (!connection->is_late()) {
    return connection->is_down() ? Reachability::unknown : Reachability::reachable;
  }
  const Duration median_delay = context.connections.get_peers().get_median_delay();
  const Duration peak_delay =
      std::max(median_delay, get_member_delay(context.directory, entry.current, true));
  // A client that saturates the cluster causes retransmissions and queues on single connections.
  const Duration saturated_latency = context.write_attempts.get_saturated_latency();
  const Duration threshold =
      get_outlier_threshold(std::max(peak_delay, saturated_latency), kMinimumLateDelay);
  // Peaks that are not late stem from the distance, and vary less than the delay of a queue.
  const Duration distance_threshold = std::max(
      kDistanceFactor * peak_delay, get_outlier_threshold(saturated_latency, kMinimumLateDelay));
  // Only a delay of most machines, or of most members at present, raises the limit.
  const Duration threshold_limit = get_outlier_threshold(
      std::max(median_delay, get_member_delay(context.directory, entry.current, false)),
      kMaximumThreshold);
  const Duration delay = connection->get_delay();
  const Duration tolerated_delay = get_tolerated_delay(context, disk);
  if (std::max(delay, wait_time) < tolerated_delay ||
      delay < std::min(peak_delay < kMinimumLateDelay ? distance_threshold : threshold,
                       threshold_limit)) {
    return Reachability::unknown;
  }
  const Duration persistence_time = kPersistenceFactor * std::max(threshold, tolerated_delay);
  const bool is_recurring =
      context.connections.get_peers().is_chronically_late(connection->get_peer()) ||
      connection->get_peer().get_late_duration() >= std::max(persistence_time, kRecurrenceTimeout);
  return delay >= persistence_time || is_recurring ? Reachability::persistently_unreachable
                                                   : Reachability::unreachable;
}

}  // namespace evac
