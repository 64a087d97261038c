#pragma once

#include <vector>

#include "base/time.h"

namespace evac::store {

/// The time for which a running copy may keep the clients of a hard disk waiting, derived from
/// their recent requests. See journal/nearline-storm.md.
class WaitBudget {
 public:
  /// Each records a client request that has just completed.
  void record_device_time(Duration device_time);
  void record_latency(bool is_read, Duration latency) {
    (is_read ? reads_ : writes_).add_sample(latency);
  }
  Duration get_wait(bool is_read, double latency_ratio) const;

 private:
  struct LatencyWindow {
    void add_sample(Duration latency);

    std::vector<Duration> latencies;
    size_t sample_count = 0;
    Duration p90_latency{};
  };

  LatencyWindow reads_;
  LatencyWindow writes_;
  /// The share of the disk's recent time that clients took.
  double utilization_ = 0;
  TimePoint last_request_time_;
};

}  // namespace evac::store
