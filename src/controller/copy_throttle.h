#pragma once

#include "controller/latency_baseline.h"
#include "protocol/client_messages.h"

namespace evac {

/// Sets the rate of planned moves so that the p99 of client reads and of client writes each stay
/// within a ratio of their baseline. See docs/evacuation.md and journal/copy-throttle.md.
///
/// The baseline is measured while no move runs. A long drain is interrupted for that by probes.
class CopyThrottle {
 public:
  struct Observation {
    TimePoint time;
    /// Reported since the previous observation.
    ReportLatencyRequest latencies;
    bool has_throttled_moves = false;
    /// Repair, or moves of exposed extents.
    bool has_unthrottled_moves = false;
    double latency_ratio = 1.25;
    size_t target_disk_count = 1;
    /// The recent rate of the disk that received the most copies.
    double peak_bytes_per_second = 0;
  };

  /// Returns the rate for each target disk: 0 during a probe, and infinity without client load.
  /// Call it about ten times a second.
  double update_rate(const Observation& observation);

  /// Returns the rate below which latency does not push a fleet of `target_disk_count` disks.
  static double get_minimum_rate(size_t target_disk_count);

 private:
  /// The feedback loop of one kind of operation.
  struct Loop {
    LatencyBaseline baseline;
    LatencyHistogram window;
    TimePoint window_start;
    double rate = 0;
    /// The rate at which the running unthrottled moves began.
    std::optional<double> suspended_rate;
    /// Consecutive windows with less than half of the permitted slow samples.
    uint32_t headroom_count = 0;
  };

  double get_rate() const;
  double get_initial_rate() const;
  void restart_windows(TimePoint start_time);
  void track_unthrottled_moves(const Observation& observation);
  void measure_baseline(TimePoint now);
  void adjust_rate(Loop& loop, const Observation& observation);
  bool is_probe_due(const Observation& observation) const;
  void update_load(const Observation& observation);

  std::array<Loop, 2> loops_;
  bool is_probing_ = false;
  bool was_copy_idle_ = true;
  /// When the baseline was last measured, and the highest rate since.
  std::optional<TimePoint> baseline_time_;
  double highest_rate_ = 0;
  /// Consecutive probes that confirmed the baseline; each doubles the time to the next one.
  uint32_t confirmation_count_ = 0;
  /// When latency was first below the baseline although moves were running.
  std::optional<TimePoint> load_drop_time_;
  std::optional<TimePoint> last_throttled_time_;
  /// An exponentially decaying count of operations, as of `load_time_`.
  double recent_operation_count_ = 0;
  TimePoint load_time_;
};

}  // namespace evac
