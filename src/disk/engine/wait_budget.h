#pragma once

#include "base/time.h"

namespace evac::store {

/// The time for which a running copy may keep a single client of a hard disk waiting. It is
/// proportional to an estimate of the clients' p99 without copies. See journal/nearline-storm.md.
class WaitBudget {
 public:
  /// Records a client request that has just completed.
  void record_device_time(Duration device_time);
  /// `service_time` is that of a random request.
  Duration get_wait(bool is_read, Duration service_time, double latency_ratio) const;
  /// The share of the disk's time that clients took, up to the latest request.
  double get_utilization() const;

 private:
  double utilization_ = 0;
  TimePoint last_request_time_;
};

}  // namespace evac::store
