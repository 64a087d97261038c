#pragma once

#include "controller/moves/latency_baseline.h"

namespace evac {

/// The feedback from the latency of one kind of client operation to the copy rate.
///
/// The controlled value is the share of samples above the permitted p99, which should be 1%. Unlike
/// the p99 of a short window, that share is an unbiased estimate, so noise averages out.
class RateLoop {
 public:
  struct SampleCounts {
    /// Returns true if more than `share` of the samples are slow, by `deviations` standard errors.
    bool exceeds_share(double share, double deviations) const;

    double total = 0;
    /// Samples above the permitted p99.
    double slow = 0;
  };

  /// Bytes per second for each disk.
  struct Limits {
    double minimum = 0;
    /// What the disks achieve. A rate far above it has no effect.
    double achieved = 0;
  };

  double get_rate() const { return rate_; }
  /// Forgets all congestion, and starts a slow start from the greater of the two rates.
  void restart(double rate, double initial_rate);

  /// Counts all samples that are taken while copies run, including those outside any window.
  void record_samples(SampleCounts counts, Duration interval);
  /// True if `window` calls for back_off() before it is complete.
  static bool is_congested(SampleCounts window);
  /// Lowers the rate to a fraction of `effective_rate`, at which `window` was measured.
  void back_off(SampleCounts window, double effective_rate, const Limits& limits);
  /// Adjusts the rate after a complete window.
  void adjust_rate(SampleCounts window, const Limits& limits);

 private:
  double compute_growth_factor(SampleCounts window);

  double rate_ = 0;
  bool is_in_slow_start_ = true;
  double unconfirmed_rate_limit_ = 0;
  /// Consecutive windows with less than half of the permitted slow samples.
  uint32_t headroom_count_ = 0;
  /// Consecutive back-offs, and the rate before the first of them.
  uint32_t back_off_count_ = 0;
  double congestion_rate_ = 0;
  /// After a back-off, the rate stays below `ceiling_` until `debt_seconds_` is 0.
  std::optional<double> ceiling_;
  /// The excess of slow samples, as the time that it takes to make up for it without any.
  double debt_seconds_ = 0;
};

}  // namespace evac
