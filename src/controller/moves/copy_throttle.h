#pragma once

#include "controller/moves/rate_loop.h"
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
    size_t target_server_count = 1;
    /// The shards' recent rate per target disk. The mean is weighted by that rate, so that shards
    /// without copies do not count.
    double achieved_bytes_per_second = 0;
  };

  /// Returns the rate for each target disk: 0 during a probe, and infinity without client load.
  /// Call it about ten times a second.
  double update_rate(const Observation& observation);

  /// Returns the rate below which latency does not push a fleet of `target_disk_count` disks.
  static double get_minimum_rate(size_t target_disk_count);

 private:
  /// The state of reads or of writes.
  struct Operation {
    LatencyBaseline baseline;
    LatencyHistogram window;
    /// The samples since `recent_start_`, which are taken even while `window` waits for a new rate.
    LatencyHistogram recent;
    RateLoop loop;
    /// The state of `loop` when the running unthrottled moves began.
    std::optional<RateLoop> suspended_loop;
  };

  double get_rate() const;
  bool has_baseline() const;
  double get_initial_rate(const Observation& observation) const;
  void restart_loops(double rate, const Observation& observation);
  void restart_windows(TimePoint start_time);
  void update_load(const Observation& observation, Duration interval);
  void track_unthrottled_moves(const Observation& observation);
  void record_latencies(const Observation& observation, Duration interval);
  void follow_load_drop(const Observation& observation);
  void adjust_rates(const Observation& observation);
  void measure_baseline(const Observation& observation);
  bool is_probe_due(const Observation& observation) const;

  std::array<Operation, 2> operations_;
  TimePoint window_start_;
  TimePoint recent_start_;
  bool is_probing_ = false;
  bool was_copy_idle_ = true;
  /// The previous measurement was discarded for being slower than the baseline.
  bool was_measurement_slower_ = false;
  /// When the baseline was last measured, and the highest rate since.
  std::optional<TimePoint> baseline_time_;
  double highest_rate_ = 0;
  /// Consecutive probes that confirmed the baseline; each doubles the time to the next early one.
  uint32_t confirmation_count_ = 0;
  std::optional<TimePoint> last_throttled_time_;
  TimePoint next_suspension_time_;
  double latency_ratio_ = 0;
  /// An exponentially decaying count of operations, as of `observation_time_`.
  double recent_operation_count_ = 0;
  TimePoint observation_time_;
};

}  // namespace evac
