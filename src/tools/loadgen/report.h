#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/result.h"

namespace evac::bench {

/// Of the requests of one kind that succeeded.
struct OperationStatistics {
  void record(Duration latency, size_t size);
  void merge(const OperationStatistics& other);
  Duration get_quantile(double quantile) const;

  LatencyHistogram latencies;
  Duration maximum_latency{};
  uint64_t byte_count = 0;
};

struct Statistics {
  void merge(const Statistics& other);
  uint64_t get_operation_count() const;

  OperationStatistics reads;
  OperationStatistics writes;
  /// Requests that failed or did not complete.
  uint64_t error_count = 0;
  uint64_t wrong_read_count = 0;
  /// Bytes that correctly read as zeros.
  uint64_t unwritten_byte_count = 0;
  /// The longest time from sending a request until it succeeded, failed or was abandoned.
  Duration longest_stall{};
};

struct Report {
  Statistics get_total() const;
  bool is_successful() const;
  /// Keeps only the first few messages.
  void add_message(std::string message);

  WallTime start_time;
  WallTime end_time;
  Duration interval = 1s;
  /// Requests by the interval in which they ended. Intervals start at multiples of `interval`
  /// since the Unix epoch, so those of different machines coincide.
  std::map<WallTime, Statistics> intervals;
  /// Open loop: arrivals that were still waiting for a queue slot at the end (estimated).
  uint64_t unsent_count = 0;
  /// A prefill or verification was stopped before the end of its volumes.
  bool is_incomplete = false;
  /// User and system time by role; the load generator's own role is "bench".
  std::map<std::string, Duration> cpu_times;
  std::vector<std::string> messages;
};

/// Combines the intervals of `reports` that start in [from, to). The result has no CPU times.
/// Precondition: `reports` is not empty.
Result<Report> merge_reports(std::span<const Report> reports, WallTime from = WallTime::min(),
                             WallTime to = WallTime::max());

}  // namespace evac::bench
