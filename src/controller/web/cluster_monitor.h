#pragma once

#include <deque>
#include <memory>

#include "controller/web/drain_estimator.h"
#include "controller/web/latency_baseline.h"
#include "protocol/controller_client.h"
#include "protocol/monitoring_messages.h"
#include "runtime/semaphore.h"

namespace evac {

struct LatencySample {
  WallTime time;
  Duration read_p99{};
  Duration write_p99{};
};

struct ClusterSnapshot {
  WallTime time;
  ClusterStatus status;
  /// Sorted by id.
  std::vector<DiskSummary> disks;
  std::vector<DiskSummary> flash_devices;
  std::vector<DiskSummary> recently_removed_disks;
  /// Oldest first.
  std::vector<EventRecord> events;
  ListVolumeStatisticsRequest::Response volumes;
  std::deque<LatencySample> latencies;
  LatencyBaseline baseline;
  std::map<DiskId, DrainEstimate> drains;
};

/// Reads the state of the cluster from one controller. All HTTP requests share its snapshots, so
/// the controller's load does not depend on their number.
class ClusterMonitor {
 public:
  using Snapshot = Result<std::shared_ptr<const ClusterSnapshot>>;

  ClusterMonitor(Network& network, const std::string& controller_address)
      : connections_(network), controller_(connections_, {controller_address}) {}

  /// Samples the latency and the drain progress while no request arrives. Never returns.
  Task<void> run();
  /// A result is reused for 1 s, or for up to 5 s in a large cluster. An error is never
  /// that of a fetch which started before the call.
  Task<Snapshot> get_snapshot();
  /// Makes the next get_snapshot see the changes that have been committed.
  void expire_snapshot() { change_time_ = get_now(); }

 private:
  Task<Snapshot> fetch_snapshot();

  RpcClientPool connections_;
  ControllerClient controller_;
  Semaphore fetch_permit_{1};
  Snapshot snapshot_;
  TimePoint expiry_time_;
  TimePoint fetch_start_time_;
  TimePoint change_time_;
  std::deque<LatencySample> latencies_;
  LatencyBaseline baseline_;
  DrainEstimator estimator_;
};

}  // namespace evac
