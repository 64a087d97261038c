#pragma once

#include "base/time.h"

namespace evac::store {

/// The time for which a running copy may keep a client of a hard disk waiting. It is
/// proportional to an estimate of the clients' p99 without copies. See journal/nearline-storm.md.
class WaitBudget {
 public:
  /// Records a client request that has just completed.
  void record_device_time(Duration device_time);
  /// Records the mean time of the latest random requests.
  void record_service_time(Duration recent_time);
  Duration get_wait(bool is_read, double latency_ratio) const;
  /// The share of the disk's time that clients took, up to the latest request.
  double get_utilization() const;

 private:
  double utilization_ = 0;
  Duration service_time_{};
  TimePoint last_request_time_;
};

}  // namespace evac::store
