#include "controller/copy_throttle.h"

#include <cmath>

namespace evac {
namespace {

constexpr double kMinimumBytesPerSecondPerDisk = 0.5e6;
constexpr double kMinimumBytesPerSecondPerCluster = 16e6;
/// A drain starts at 1 MB/s per disk for each millisecond of baseline p99, within these bounds:
/// the slower the clients' requests are anyway, the less a copy adds in proportion.
constexpr double kInitialRatePerLatency = 1e9;
constexpr double kMinimumInitialRate = 8e6;
constexpr double kMaximumInitialRate = 24e6;
/// With fewer operations a second, the cluster counts as idle.
constexpr double kMinimumOperationRate = 20;
constexpr Duration kLoadTimeConstant = 250ms;

/// The share of the permitted latency increase that the loops aim for.
constexpr double kTargetShare = 0.85;
/// A window is at least as long as the delay from a new rate to the reports that show its effect.
constexpr Duration kMinimumWindow = 400ms;
constexpr Duration kMaximumWindow = 1s;
/// A window with fewer samples changes the rate in proportion to their number.
constexpr double kFullWindowSamples = 300;
/// The change of the rate's logarithm for an error of 1, which is a window without slow samples.
constexpr double kGain = 0.12;
constexpr double kMinimumError = -5;
constexpr uint32_t kMaximumGainMultiplier = 4;
/// The rate is not raised beyond this multiple of what the disks achieve, where it has no effect.
constexpr double kMaximumPeakMultiple = 1.5;

/// Covers the delivery of the rate, the copy batches in progress and the clients' report interval.
constexpr Duration kSettlingTime = 800ms;
constexpr Duration kMeasurementTime = 1s;
constexpr Duration kFirstProbeInterval = 20s;
constexpr uint32_t kMaximumIntervalDoublings = 2;
/// Evidence that the baseline is outdated starts a probe after this time.
constexpr Duration kEarlyProbeInterval = 4s;
/// A rate that has fallen by this factor suggests that the client load has risen.
constexpr double kSuspectRateDrop = 4;
/// After this time without throttled moves, the next drain starts at the initial rate.
constexpr Duration kRateLifetime = 5s;

}  // namespace

double CopyThrottle::get_minimum_rate(size_t target_disk_count) {
  return std::max(kMinimumBytesPerSecondPerDisk,
                  kMinimumBytesPerSecondPerCluster /
                      static_cast<double>(std::max(target_disk_count, kReplicaCount)));
}

double CopyThrottle::update_rate(const Observation& observation) {
  const TimePoint now = observation.time;
  update_load(observation);
  const bool is_idle =
      recent_operation_count_ < kMinimumOperationRate * to_seconds(kLoadTimeConstant);
  if (!baseline_time_) baseline_time_ = now;
  if (is_idle || !last_throttled_time_ || now > *last_throttled_time_ + kRateLifetime) {
    for (Loop& loop : loops_) loop.rate = highest_rate_ = get_initial_rate();
    confirmation_count_ = 0;
  }
  if (observation.has_throttled_moves) last_throttled_time_ = now;

  track_unthrottled_moves(observation);

  is_probing_ = !is_idle && observation.has_throttled_moves && !observation.has_unthrottled_moves &&
                (is_probing_ || is_probe_due(observation));
  const bool is_copy_idle =
      is_probing_ || (!observation.has_throttled_moves && !observation.has_unthrottled_moves);
  if (std::exchange(was_copy_idle_, is_copy_idle) != is_copy_idle) {
    restart_windows(is_copy_idle ? now + kSettlingTime : now);
  } else if (now > loops_[0].window_start) {
    loops_[0].window.merge(observation.latencies.reads);
    loops_[1].window.merge(observation.latencies.writes);
  }

  if (!is_copy_idle) {
    for (Loop& loop : loops_) adjust_rate(loop, observation);
    highest_rate_ = std::max(highest_rate_, get_rate());
  } else if (now >= loops_[0].window_start + kMeasurementTime) {
    measure_baseline(now);
  }
  if (is_idle) return std::numeric_limits<double>::infinity();
  return is_probing_ ? 0 : get_rate();
}

double CopyThrottle::get_rate() const { return std::min(loops_[0].rate, loops_[1].rate); }

double CopyThrottle::get_initial_rate() const {
  const Duration p99 =
      loops_[0].baseline.get_p99().value_or(loops_[1].baseline.get_p99().value_or(0s));
  return std::clamp(to_seconds(p99) * kInitialRatePerLatency, kMinimumInitialRate,
                    kMaximumInitialRate);
}

void CopyThrottle::update_load(const Observation& observation) {
  const Duration elapsed = observation.time - std::exchange(load_time_, observation.time);
  recent_operation_count_ *= std::exp(-to_seconds(elapsed) / to_seconds(kLoadTimeConstant));
  recent_operation_count_ += static_cast<double>(observation.latencies.reads.get_count() +
                                                 observation.latencies.writes.get_count());
}

void CopyThrottle::restart_windows(TimePoint start_time) {
  for (Loop& loop : loops_) {
    loop.window = {};
    loop.window_start = start_time;
  }
}

/// The throttled moves yield to the latency that unthrottled ones cause, but only while those run.
void CopyThrottle::track_unthrottled_moves(const Observation& observation) {
  for (Loop& loop : loops_) {
    if (observation.has_unthrottled_moves) {
      if (!loop.suspended_rate) loop.suspended_rate = loop.rate;
    } else if (const std::optional<double> rate = std::exchange(loop.suspended_rate, {});
               rate && *rate > loop.rate) {
      loop.rate = *rate;
      loop.window = {};
      loop.window_start = std::max(loop.window_start, observation.time);
    }
  }
}

void CopyThrottle::measure_baseline(TimePoint now) {
  const double initial_rate = get_initial_rate();
  bool is_confirmed = true;
  for (Loop& loop : loops_) {
    const LatencyBaseline::Comparison comparison = loop.baseline.add_measurement(loop.window);
    is_confirmed &= comparison == LatencyBaseline::Comparison::similar;
    // The rate was lowered for latency that the moves did not cause.
    if (comparison == LatencyBaseline::Comparison::slower) {
      loop.rate = std::max(loop.rate, highest_rate_ / 2);
    } else if (comparison == LatencyBaseline::Comparison::faster) {
      loop.rate = std::max(loop.rate, initial_rate);
    }
  }
  if (std::exchange(is_probing_, false)) {
    confirmation_count_ = is_confirmed ? confirmation_count_ + 1 : 0;
  }
  baseline_time_ = now;
  highest_rate_ = get_rate();
  load_drop_time_.reset();
  restart_windows(now);
}

/// Integral control of the share of samples above the permitted p99, which should be 1%. Unlike the
/// p99 of a short window, that share is an unbiased estimate, so noise averages out.
void CopyThrottle::adjust_rate(Loop& loop, const Observation& observation) {
  const Duration age = observation.time - loop.window_start;
  const auto sample_count = static_cast<double>(loop.window.get_count());
  if (age < (sample_count >= kFullWindowSamples ? kMinimumWindow : kMaximumWindow)) return;
  const LatencyHistogram window = std::exchange(loop.window, {});
  loop.window_start = observation.time;

  if (loop.baseline.compare_measurement(window) == LatencyBaseline::Comparison::faster) {
    if (!load_drop_time_) load_drop_time_ = observation.time;
    loop.rate = std::max(loop.rate, get_initial_rate());
    return;
  }
  const std::optional<Duration> p99 = loop.baseline.get_p99();
  double error = 1;
  if (p99 && sample_count > 0) {
    const double ratio = 1 + kTargetShare * (std::min(observation.latency_ratio, 1e6) - 1);
    const auto slow_count =
        static_cast<double>(count_slower_samples(window, from_seconds(ratio * to_seconds(*p99))));
    error = std::max(kMinimumError, (sample_count - 100 * slow_count) /
                                        std::max(sample_count, kFullWindowSamples));
  }
  loop.headroom_count = error > 0.5 ? loop.headroom_count + 1 : 0;
  const double step = kGain * error * std::clamp(loop.headroom_count, 1U, kMaximumGainMultiplier);
  const double maximum_rate = std::max(
      {loop.rate, get_initial_rate(), kMaximumPeakMultiple * observation.peak_bytes_per_second});
  loop.rate = std::clamp(loop.rate * std::exp(step),
                         std::min(get_minimum_rate(observation.target_disk_count), maximum_rate),
                         maximum_rate);
}

bool CopyThrottle::is_probe_due(const Observation& observation) const {
  const Duration age = observation.time - *baseline_time_;
  const uint32_t backoff = 1U << std::min(confirmation_count_, kMaximumIntervalDoublings);
  if (age >= kFirstProbeInterval * backoff) return true;
  if (load_drop_time_) return observation.time >= *load_drop_time_ + kEarlyProbeInterval;
  const bool has_baseline = loops_[0].baseline.get_p99() || loops_[1].baseline.get_p99();
  const bool has_rate_dropped = get_rate() * kSuspectRateDrop <= highest_rate_ ||
                                get_rate() <= get_minimum_rate(observation.target_disk_count);
  const bool is_provisional =
      loops_[0].baseline.is_provisional() || loops_[1].baseline.is_provisional();
  return (!has_baseline || is_provisional || has_rate_dropped) &&
         age >= kEarlyProbeInterval * backoff;
}

}  // namespace evac
