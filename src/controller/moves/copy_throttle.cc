#include "controller/moves/copy_throttle.h"

#include <cmath>

namespace evac {
namespace {

constexpr double kMinimumBytesPerSecondPerDisk = 0.5e6;
constexpr double kMinimumBytesPerSecondPerCluster = 16e6;
/// A drain starts at 4 MB/s per disk for each millisecond that p99 may rise, and at no more than
/// 128 MB/s per server for each 100% that it may rise: a quarter of 1 Gbit/s at the default ratio.
constexpr double kInitialRatePerLatency = 4e9;
constexpr double kInitialServerRatePerRatio = 128e6;
constexpr Duration kAssumedBaseline = 8ms;
constexpr double kMaximumLatencyRatio = 1e6;
/// With fewer operations a second, the cluster counts as idle.
constexpr double kMinimumOperationRate = 20;
constexpr Duration kLoadTimeConstant = 250ms;

/// The share of the permitted latency increase that the loops aim for.
constexpr double kTargetShare = 0.85;
/// The delay from a new rate to the reports that show its effect.
constexpr Duration kFeedbackDelay = 500ms;
/// A window lasts kFeedbackDelay if it has this many samples by then.
constexpr uint64_t kMinimumWindowSamples = 300;
constexpr Duration kMaximumWindow = 1s;
constexpr Duration kLoadDropWindow = 300ms;
/// Fewer samples often underestimate p99 by more than the permitted increase.
constexpr uint64_t kMinimumLoadDropSamples = 500;
/// A slow start after a drop of the load begins at this multiple of the initial rate.
constexpr double kLoadDropRateMultiple = 2;

/// Covers the delivery of the rate, the copy batches in progress and the clients' report interval.
constexpr Duration kSettlingTime = 800ms;
constexpr Duration kMeasurementTime = 1s;
/// The more measurements a baseline has, the less a probe improves it.
constexpr Duration kProbeIntervalPerMeasurement = 6s;
constexpr Duration kMaximumProbeInterval = 120s;
/// Evidence that the baseline is outdated starts a probe after this time.
constexpr Duration kEarlyProbeInterval = 4s;
constexpr uint32_t kMaximumIntervalDoublings = 2;
/// A baseline with fewer measurements is such evidence.
constexpr size_t kMinimumMeasurements = 3;
/// A rate that has fallen by this factor suggests that the client load has risen.
constexpr double kSuspectRateDrop = 4;
/// Unthrottled moves that recur more often count as load, or they would undo every back-off.
constexpr Duration kMinimumSuspensionInterval = 5s;
/// After this time without throttled moves, the next drain starts at the initial rate.
constexpr Duration kRateLifetime = 5s;

double get_permitted_increase(const CopyThrottle::Observation& observation) {
  return std::min(observation.latency_ratio, kMaximumLatencyRatio) - 1;
}

/// No sample is slow while there is no baseline.
RateLoop::SampleCounts count_samples(const LatencyHistogram& samples,
                                     const LatencyBaseline& baseline,
                                     const CopyThrottle::Observation& observation) {
  RateLoop::SampleCounts counts{.total = static_cast<double>(samples.get_count())};
  if (const std::optional<Duration> p99 = baseline.get_p99()) {
    const double ratio = 1 + kTargetShare * get_permitted_increase(observation);
    counts.slow =
        static_cast<double>(count_slower_samples(samples, from_seconds(ratio * to_seconds(*p99))));
  }
  return counts;
}

}  // namespace

double CopyThrottle::get_minimum_rate(size_t target_disk_count) {
  return std::max(kMinimumBytesPerSecondPerDisk,
                  kMinimumBytesPerSecondPerCluster /
                      static_cast<double>(std::max(target_disk_count, kReplicaCount)));
}

double CopyThrottle::update_rate(const Observation& observation) {
  const TimePoint now = observation.time;
  const Duration interval = now - std::exchange(observation_time_, now);
  update_load(observation, interval);
  const bool is_idle =
      recent_operation_count_ < kMinimumOperationRate * to_seconds(kLoadTimeConstant);
  if (!baseline_time_) baseline_time_ = now;
  const bool has_ratio_changed =
      std::exchange(latency_ratio_, observation.latency_ratio) != observation.latency_ratio;
  if (is_idle || has_ratio_changed || !last_throttled_time_ ||
      now > *last_throttled_time_ + kRateLifetime) {
    restart_loops(0, observation);
    confirmation_count_ = 0;
  }
  if (observation.has_throttled_moves) last_throttled_time_ = now;
  track_unthrottled_moves(observation);
  record_latencies(observation, interval);
  follow_load_drop(observation);

  is_probing_ = !is_idle && observation.has_throttled_moves && !observation.has_unthrottled_moves &&
                (is_probing_ || is_probe_due(observation));
  const bool is_copy_idle =
      is_probing_ || (!observation.has_throttled_moves && !observation.has_unthrottled_moves);
  if (std::exchange(was_copy_idle_, is_copy_idle) != is_copy_idle) {
    was_measurement_slower_ = false;
    restart_windows(is_copy_idle ? now + kSettlingTime : now);
  }

  if (!is_copy_idle) {
    adjust_rates(observation);
    highest_rate_ = std::max(highest_rate_, get_rate());
  } else if (now >= window_start_ + kMeasurementTime) {
    measure_baseline(observation);
  }
  if (is_idle) return std::numeric_limits<double>::infinity();
  return is_probing_ ? 0 : get_rate();
}

double CopyThrottle::get_rate() const {
  return std::min(operations_[0].loop.get_rate(), operations_[1].loop.get_rate());
}

bool CopyThrottle::has_baseline() const {
  return operations_[0].baseline.get_p99() || operations_[1].baseline.get_p99();
}

double CopyThrottle::get_initial_rate(const Observation& observation) const {
  const Duration p99 = operations_[0].baseline.get_p99().value_or(
      operations_[1].baseline.get_p99().value_or(kAssumedBaseline));
  const double servers_per_disk =
      static_cast<double>(observation.target_server_count) /
      static_cast<double>(std::max<size_t>(observation.target_disk_count, 1));
  return std::max(get_minimum_rate(observation.target_disk_count),
                  get_permitted_increase(observation) *
                      std::min(kInitialRatePerLatency * to_seconds(p99),
                               kInitialServerRatePerRatio * servers_per_disk));
}

void CopyThrottle::restart_loops(double rate, const Observation& observation) {
  for (Operation& operation : operations_) {
    operation.loop.restart(rate, get_initial_rate(observation));
    operation.suspended_loop.reset();
  }
  highest_rate_ = get_rate();
}

void CopyThrottle::restart_windows(TimePoint start_time) {
  for (Operation& operation : operations_) operation.window = {};
  window_start_ = start_time;
}

void CopyThrottle::update_load(const Observation& observation, Duration interval) {
  recent_operation_count_ *= std::exp(-to_seconds(interval) / to_seconds(kLoadTimeConstant));
  recent_operation_count_ += static_cast<double>(observation.latencies.reads.get_count() +
                                                 observation.latencies.writes.get_count());
}

/// The throttled moves yield to the latency that unthrottled ones cause, but only while those run.
void CopyThrottle::track_unthrottled_moves(const Observation& observation) {
  for (Operation& operation : operations_) {
    if (observation.has_unthrottled_moves) {
      if (!operation.suspended_loop && observation.time >= next_suspension_time_) {
        operation.suspended_loop = operation.loop;
      }
    } else if (const std::optional<RateLoop> loop = std::exchange(operation.suspended_loop, {});
               loop && loop->get_rate() > operation.loop.get_rate()) {
      operation.loop = *loop;
      next_suspension_time_ = observation.time + kMinimumSuspensionInterval;
      restart_windows(std::max(window_start_, observation.time + kFeedbackDelay));
    }
  }
}

void CopyThrottle::record_latencies(const Observation& observation, Duration interval) {
  const auto record = [&](Operation& operation, const LatencyHistogram& samples) {
    operation.recent.merge(samples);
    if (observation.time > window_start_) operation.window.merge(samples);
    if (was_copy_idle_ || samples.get_count() == 0) return;
    operation.loop.record_samples(count_samples(samples, operation.baseline, observation),
                                  interval);
  };
  record(operations_[0], observation.latencies.reads);
  record(operations_[1], observation.latencies.writes);
}

/// Latency below the baseline replaces it until the next probe, and ends a running one.
void CopyThrottle::follow_load_drop(const Observation& observation) {
  if (observation.time < recent_start_ + kLoadDropWindow) return;
  recent_start_ = observation.time;
  bool has_load_dropped = false;
  for (Operation& operation : operations_) {
    const LatencyHistogram recent = std::exchange(operation.recent, {});
    if (!observation.has_throttled_moves ||
        operation.baseline.compare_measurement(recent) != LatencyBaseline::Comparison::faster) {
      continue;
    }
    operation.baseline = {};
    if (recent.get_count() >= kMinimumLoadDropSamples) operation.baseline.add_measurement(recent);
    has_load_dropped = true;
  }
  if (!has_load_dropped) return;
  restart_loops(std::max(get_rate(), kLoadDropRateMultiple * get_initial_rate(observation)),
                observation);
  restart_windows(observation.time);
  is_probing_ = false;
  baseline_time_ = observation.time;
  confirmation_count_ = 0;
}

void CopyThrottle::adjust_rates(const Observation& observation) {
  const RateLoop::Limits limits{get_minimum_rate(observation.target_disk_count),
                                observation.achieved_bytes_per_second};
  // The achieved rate lags behind a rising one.
  const double effective_rate = std::clamp(limits.achieved, get_rate() / 2, get_rate());
  bool is_congested = false;
  for (Operation& operation : operations_) {
    const auto counts = count_samples(operation.window, operation.baseline, observation);
    if (!RateLoop::is_congested(counts)) continue;
    operation.loop.back_off(counts, effective_rate, limits);
    is_congested = true;
  }
  if (is_congested) return restart_windows(observation.time + kFeedbackDelay);

  const uint64_t sample_count =
      operations_[0].window.get_count() + operations_[1].window.get_count();
  if (observation.time - window_start_ <
      (sample_count >= kMinimumWindowSamples ? kFeedbackDelay : kMaximumWindow)) {
    return;
  }
  for (Operation& operation : operations_) {
    // Under this load the first probe yields a baseline, so the rate does not rise without one.
    if (!has_baseline() && sample_count >= kMinimumWindowSamples) break;
    operation.loop.adjust_rate(count_samples(operation.window, operation.baseline, observation),
                               limits);
  }
  restart_windows(observation.time);
}

void CopyThrottle::measure_baseline(const Observation& observation) {
  const bool is_slower = std::ranges::any_of(operations_, [](const Operation& operation) {
    return operation.baseline.compare_measurement(operation.window) ==
           LatencyBaseline::Comparison::slower;
  });
  // A stall within one measurement must not replace the baseline and so loosen the limit.
  was_measurement_slower_ = is_slower && !was_measurement_slower_;
  if (was_measurement_slower_) {
    restart_windows(observation.time);
    return;
  }
  bool is_confirmed = true;
  for (Operation& operation : operations_) {
    const auto comparison = operation.baseline.add_measurement(operation.window);
    if (comparison == LatencyBaseline::Comparison::similar) continue;
    is_confirmed = false;
    // The rate was lowered for latency that the moves did not cause, or under another load.
    operation.loop.restart(std::max(operation.loop.get_rate(), highest_rate_ / 2),
                           get_initial_rate(observation));
  }
  if (std::exchange(is_probing_, false)) {
    confirmation_count_ = is_confirmed ? confirmation_count_ + 1 : 0;
  }
  baseline_time_ = observation.time;
  highest_rate_ = get_rate();
  restart_windows(observation.time);
}

bool CopyThrottle::is_probe_due(const Observation& observation) const {
  const Duration age = observation.time - *baseline_time_;
  const auto [fewest, most] = std::minmax({operations_[0].baseline.get_measurement_count(),
                                           operations_[1].baseline.get_measurement_count()});
  // A workload without reads or without writes has one baseline.
  const size_t measurement_count = fewest > 0 ? fewest : most;
  const bool has_rate_dropped = get_rate() * kSuspectRateDrop <= highest_rate_ ||
                                get_rate() <= get_minimum_rate(observation.target_disk_count);
  if (!has_baseline() || measurement_count < kMinimumMeasurements || has_rate_dropped) {
    return age >=
           kEarlyProbeInterval * (1U << std::min(confirmation_count_, kMaximumIntervalDoublings));
  }
  return age >= std::min(kProbeIntervalPerMeasurement * static_cast<int64_t>(measurement_count),
                         kMaximumProbeInterval);
}

}  // namespace evac
