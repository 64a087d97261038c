#include "client/replica_selector.h"

#include "protocol/tie_messages.h"

namespace evac {
namespace {

// Costs are in units of one queued request.
constexpr double kDownCost = 1e9;
constexpr double kPenaltyCost = 1e6;
constexpr double kUnhealthyCost = 64;

constexpr Duration kPenaltyDuration = 250ms;
/// A reported queue length says little about the disk after a few service times.
constexpr Duration kQueueLengthLifetime = 20ms;
constexpr Duration kHealthLifetime = 2s;
constexpr Duration kMinimumHedgeDelay = 15ms;
/// A client with this many reads on one disk balances the replicas by its own counts. Its reads are
/// probably sequential, and would end before a cancellation arrives.
constexpr uint32_t kMaximumTiedDepth = 4;
/// A read that starts within a round trip of being queued elsewhere is executed and sent twice.
/// With a shorter stagger, those duplicates cost more on a slow network than the ties save.
constexpr int kStaggerRoundTrips = 4;
/// Covers the scheduling jitter of two threads, and is a tenth of a seek.
constexpr Duration kMinimumStagger = 1ms;

}  // namespace

double ReplicaSelector::estimate_cost(DiskId disk, TimePoint now, bool is_prefetching) {
  const Load& load = loads_[disk];
  double cost = load.pending_reads;
  if (now < load.status_time + kQueueLengthLifetime) cost += load.queue_length;
  if (now < load.status_time + kHealthLifetime && (load.is_flagged || load.is_slow)) {
    cost += kUnhealthyCost;
  }
  if (now < load.penalty_end) cost += kPenaltyCost;
  if (is_prefetching && !load.is_slow) cost = -1;
  const RpcClient* connection = directory_.find_connection(disk);
  if (connection == nullptr || connection->is_late()) cost += kPenaltyCost;
  if (check_down(disk)) cost += kDownCost;
  return cost;
}

bool ReplicaSelector::check_down(DiskId disk) {
  RpcClient* connection = directory_.find_connection(disk);
  if (connection == nullptr || !connection->is_down()) return false;
  connection->request_reconnect();
  return connection->is_down();
}

DiskList ReplicaSelector::rank_disks(DiskList disks, DiskId prefetching_disk,
                                     std::optional<uint64_t> block_hash) {
  const TimePoint now = get_now();
  boost::container::small_vector<std::pair<double, DiskId>, 6> ranking;
  for (const DiskId disk : disks) {
    const double fraction =
        block_hash && is_rotational(disk)
            ? Random(*block_hash + mix_bits(std::to_underlying(disk))).draw_fraction()
            : get_random().draw_fraction();
    ranking.emplace_back(estimate_cost(disk, now, disk == prefetching_disk) + fraction, disk);
  }
  std::ranges::sort(ranking);
  for (size_t index = 0; index < disks.size(); ++index) disks[index] = ranking[index].second;
  return disks;
}

bool ReplicaSelector::is_usable(DiskId disk) {
  const Load& load = loads_[disk];
  const bool is_slow = load.is_slow && get_now() < load.status_time + kHealthLifetime;
  return !is_slow && estimate_cost(disk, get_now()) < kPenaltyCost;
}

bool ReplicaSelector::can_tie(DiskId disk) {
  // A slow disk is idle, so it would start first and finish last.
  return is_rotational(disk) && loads_[disk].pending_reads < kMaximumTiedDepth && is_usable(disk);
}

void ReplicaSelector::record_disk_kind(DiskId disk, bool is_rotational) {
  loads_[disk].is_rotational = was_last_disk_rotational_ = is_rotational;
}

void ReplicaSelector::record_round_trip(Duration round_trip) {
  mean_round_trip_ += (std::min(round_trip, get_tie_stagger()) - mean_round_trip_) / 32;
}

Duration ReplicaSelector::get_tie_stagger() const {
  return std::max(kMinimumStagger, kStaggerRoundTrips * mean_round_trip_);
}

void ReplicaSelector::cancel_read(DiskId disk, uint64_t read_id) {
  cancellations_.spawn(send_cancellation(disk, read_id));
}

Task<void> ReplicaSelector::send_cancellation(DiskId disk, uint64_t read_id) {
  // A server drops the reads of a closed connection by itself.
  const RpcClient* connection = directory_.find_connection(disk);
  if (connection == nullptr || connection->is_down()) co_return;
  std::ignore = co_await directory_.call(CancelReadRequest{{disk}, read_id});
}

void ReplicaSelector::record_status(DiskId disk, const ReplicaStatus& status) {
  Load& load = loads_[disk];
  load.queue_length = status.queue_length;
  load.is_flagged = status.is_flagged;
  load.is_slow = status.is_slow;
  load.status_time = get_now();
}

bool ReplicaSelector::is_refusing(DiskId disk) {
  const Load& load = loads_[disk];
  return load.refusal_time > load.status_time && get_now() < load.refusal_time + kPenaltyDuration;
}

void ReplicaSelector::penalize_disk(DiskId disk) {
  loads_[disk].penalty_end = get_now() + kPenaltyDuration;
}

void ReplicaSelector::record_read_latency(Duration latency, const DiskList& pending_disks) {
  // Concurrent reads that waited for one silent disk count once. Otherwise each hedge of a deep
  // queue would multiply the hedge delay.
  for (const DiskId disk : pending_disks) {
    Load& load = loads_[disk];
    if (latency < kMinimumHedgeDelay || load.status_time > get_now() - latency / 2) continue;
    if (load.outlier_time > get_now() - latency) return;
    load.outlier_time = get_now();
  }
  // Outliers are clipped, so that one stall does not delay the next hedges.
  mean_read_latency_ += (std::min(latency, get_hedge_delay()) - mean_read_latency_) / 32;
}

Duration ReplicaSelector::get_hedge_delay() const {
  return std::max(kMinimumHedgeDelay, 4 * mean_read_latency_);
}

}  // namespace evac
