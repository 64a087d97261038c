#pragma once

#include <deque>

#include "protocol/admin_messages.h"

namespace evac {

/// Estimates the client p99 without moves, as the median of the latest samples that had none.
class LatencyBaseline {
 public:
  static constexpr size_t kSampleCount = 60;

  void add_status(TimePoint time, const ClusterStatus& status);
  /// Zero until there has been traffic without moves.
  Duration get_read_p99() const { return find_median(reads_); }
  Duration get_write_p99() const { return find_median(writes_); }

 private:
  static Duration find_median(std::deque<Duration> samples);

  std::deque<Duration> reads_;
  std::deque<Duration> writes_;
  std::optional<uint64_t> cutover_count_;
  /// The earliest time of a sample that overlaps neither a move nor the previous sample.
  TimePoint next_sample_time_ = TimePoint::min();
};

}  // namespace evac
