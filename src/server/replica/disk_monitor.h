#pragma once

#include "disk/engine/block_store.h"
#include "protocol/store_statistics.h"

namespace evac {

/// Measures the service time of one disk, decides whether it is stalled, and bounds its requests.
///
/// The age of a device request is counted in ticks, so a pause of this process stalls no disk.
class DiskMonitor {
 public:
  /// A request counts once for each of its blocks.
  static constexpr size_t kMaximumRequests = 1024;

  /// An RPC request to the disk, for as long as its handler runs.
  class Request : public ListHook {
   public:
    explicit Request(DiskMonitor& monitor, size_t block_count = 1);
    Request(const Request&) = delete;
    ~Request() { monitor_.request_count_ -= block_count_; }

    /// Notified when the disk stalls.
    Signal changed;

   private:
    DiskMonitor& monitor_;
    size_t block_count_;
  };

  explicit DiskMonitor(BlockStore& store) : store_(store), device_(store.get_device()) {}

  /// Notifies `report_changed` when the controllers should learn the service time at once.
  Task<void> run(Signal& report_changed);

  /// See StoreStatistics::service_time. A disk that corrupts its transfers has the highest value
  /// that is no stall: writes leave it, but a repeated read can still obtain a last copy.
  Duration get_service_time() const;
  /// True from when a device request passes kDeviceDeadline, until that request has ended and
  /// another one has completed in time. Also true while all reads have failed for that long.
  bool is_stalled() const { return service_time_ >= kDeviceDeadline; }
  uint64_t get_stall_count() const { return stall_count_; }
  /// Includes the probes that have failed while read errors stalled the disk. The store then gets
  /// no requests, and so counts no errors.
  ObservedFaults get_faults() const;
  const std::vector<FaultInterval>& get_fault_intervals() const { return fault_intervals_; }
  /// Fails with ErrorCode::timeout while the disk is stalled, and with ErrorCode::overloaded while
  /// it has more than kMaximumRequests.
  Result<void> check_admission() const;
  static Error make_stall_error();

 private:
  static constexpr size_t kWindowTicks = 5;

  /// Enough to flag the disk.
  static constexpr size_t kFaultIntervalCount = 4;

  void record_tick();
  void record_faults();
  Task<void> probe_device();
  /// Returns once repeated reads of a superblock agree.
  Task<void> check_transfers();

  const BlockStore& store_;
  MonitoredDevice& device_;
  uint64_t oldest_request_ = 0;
  Duration oldest_age_{};
  Duration latest_latency_{};
  /// The time since the first failed read that no successful one has followed.
  Duration read_failure_time_{};
  uint64_t probe_error_count_ = 0;
  bool corrupts_transfers_ = false;
  std::vector<FaultInterval> fault_intervals_;
  /// For each of the latest ticks, the larger of `oldest_age_` and `latest_latency_`.
  std::array<Duration, kWindowTicks> window_{};
  Duration service_time_{};
  uint64_t stall_count_ = 0;
  IntrusiveList<Request> requests_;
  size_t request_count_ = 0;
};

}  // namespace evac
