#pragma once

#include <vector>

#include "base/time.h"

namespace evac::store {

/// The time for which a running copy may keep a client request of one kind waiting, derived from
/// the recent latencies of such requests on this disk. See journal/io-scheduling.md.
class WaitBudget {
 public:
  /// Lower bounds of a client's p99 over the p90 of one disk, which an idle disk attains. A read
  /// takes the first of three replicas, and a write waits for the last.
  static constexpr double kReadTailFactor = 1.05;
  static constexpr double kWriteTailFactor = 1.5;

  explicit WaitBudget(double tail_factor) : tail_factor_(tail_factor) {}

  void record_latency(Duration latency);
  Duration get_wait(double latency_ratio) const;

 private:
  double tail_factor_;
  std::vector<Duration> latencies_;
  size_t sample_count_ = 0;
  Duration p90_latency_{};
};

}  // namespace evac::store
