// Implements update_history and acknowledge_history of health/risk.h.

#include <algorithm>
#include <cmath>
#include <utility>

#include "disk/health/evidence.h"
#include "disk/health/risk.h"
#include "disk/health/risk_model.h"

namespace evac {
namespace {

constexpr double kSecondsPerDay = 86400;
constexpr double kFaultHalfLifeDays = 1;
/// A decayed count below this value becomes zero.
constexpr double kNegligibleCount = 0.01;
/// Hysteresis: a flag is set at evidence 1 and cleared after kRecoveryDays below kClearEvidence.
constexpr double kClearEvidence = 0.5;
constexpr double kRecoveryDays = 7;

/// Converts before subtracting, because the difference of two arbitrary times can overflow.
double get_seconds_between(WallTime start, WallTime end) {
  return to_seconds(end.time_since_epoch()) - to_seconds(start.time_since_epoch());
}

void decay_count(double& count, double half_life_count) {
  if (count == 0) return;
  count *= std::exp2(-half_life_count);
  if (count < kNegligibleCount) count = 0;
}

/// Returns true if evidence has decayed for at least a day.
bool advance_time(HealthHistory& history, WallTime time) {
  const double days =
      std::max(0.0, get_seconds_between(history.latest.time, time)) / kSecondsPerDay;
  history.latest.time = time;
  const bool has_decaying_evidence =
      std::ranges::max(history.growth) > 0 || history.faults.error_count > 0;
  for (double& growth : history.growth) decay_count(growth, days / risk_model::kGrowthHalfLifeDays);
  decay_count(history.faults.error_count, days / kFaultHalfLifeDays);
  decay_count(history.faults.interval_count, days / kFaultHalfLifeDays);
  return has_decaying_evidence && days >= 1;
}

/// Reallocation is permanent, so a count that falls by more than half means that the counters have
/// restarted and that earlier readings no longer describe the device.
bool is_counter_reset(const HealthSample& previous, const HealthSample& sample) {
  return previous.reallocated_sectors && sample.reallocated_sectors &&
         *sample.reallocated_sectors <
             *previous.reallocated_sectors - *previous.reallocated_sectors / 2;
}

/// Assigns `source` unless it is unknown. Returns true if `target` changed.
template <typename T>
bool merge_field(T& target, const T& source) {
  if (source == T{} || source == target) return false;
  target = source;
  return true;
}

bool merge_sample(HealthHistory& history, const HealthSample& sample) {
  HealthSample& latest = history.latest;
  const bool is_reset = is_counter_reset(latest, sample);
  bool has_changed = history.has_current_telemetry != sample.has_telemetry();
  history.has_current_telemetry = sample.has_telemetry();
  for (size_t index = 0; index < kMediaCounterCount; ++index) {
    std::optional<uint64_t>& previous = latest.*kMediaCounters[index].field;
    const std::optional<uint64_t>& current = sample.*kMediaCounters[index].field;
    if (previous && current > previous) {
      history.growth[index] += static_cast<double>(*current - *previous);
    }
    has_changed |= merge_field(previous, current);
  }
  for (const LevelCounter& counter : kLevelCounters) {
    has_changed |= merge_field(latest.*counter.field, sample.*counter.field);
  }
  has_changed |= merge_field(latest.alarms, sample.alarms);
  has_changed |= merge_field(latest.model, sample.model);
  has_changed |= merge_field(latest.firmware, sample.firmware);
  if (is_reset) {
    history.growth = {};
    history.is_flagged = false;
    history.acknowledgement.reset();
  }
  return has_changed;
}

double count_errors(const ObservedFaults& faults) {
  return static_cast<double>(faults.read_errors) + static_cast<double>(faults.write_errors) +
         static_cast<double>(faults.checksum_errors);
}

bool is_below(const ObservedFaults& faults, const ObservedFaults& other) {
  return faults.read_errors < other.read_errors || faults.write_errors < other.write_errors ||
         faults.checksum_errors < other.checksum_errors;
}

/// Returns true after a server restart, for each interval up to the flag, and then whenever
/// `error_count` passes a power of two.
bool merge_faults(FaultHistory& history, const ObservedFaults& faults, WallTime time) {
  const bool has_restarted = is_below(faults, history.reported);
  const double increase =
      count_errors(faults) - (has_restarted ? 0 : count_errors(history.reported));
  history.reported = faults;
  if (increase == 0) return has_restarted;

  const FaultHistory previous = history;
  history.error_count += increase;
  const bool is_new_interval =
      history.interval_count == 0 ||
      std::abs(get_seconds_between(history.interval_start, time)) >= to_seconds(kFaultInterval);
  if (is_new_interval) {
    history.interval_count += 1;
    history.interval_start = time;
  }
  return has_restarted || (is_new_interval && compute_fault_evidence(previous) < 1) ||
         std::ilogb(history.error_count) > std::ilogb(previous.error_count + 1);
}

bool is_worse_than(const HealthHistory& history, const Acknowledgement& acknowledgement) {
  for (size_t index = 0; index < kMediaCounterCount; ++index) {
    if (history.latest.*kMediaCounters[index].field > acknowledgement.counters[index]) return true;
  }
  for (size_t index = 0; index < kLevelCounterCount; ++index) {
    if (history.latest.*kLevelCounters[index].field > acknowledgement.levels[index]) return true;
  }
  return (history.latest.alarms.value_or(0) & ~acknowledgement.alarms) != 0 ||
         compute_fault_evidence(history.faults) >= 1;
}

/// Returns true if the flag changed or a recovery started.
bool update_flag(HealthHistory& history) {
  const double evidence =
      std::max({compute_media_evidence(history), compute_alarm_evidence(history),
                compute_fault_evidence(history.faults)});
  if (history.acknowledgement) {
    // A recovery also ends the acknowledgement, so that a relapse flags the disk again.
    const bool has_recovered = evidence < kClearEvidence;
    if (!has_recovered && !is_worse_than(history, *history.acknowledgement)) return false;
    history.acknowledgement.reset();
  }
  if (!history.is_flagged || evidence >= kClearEvidence) {
    history.recovery_start.reset();
    return evidence >= 1 && !std::exchange(history.is_flagged, true);
  }
  if (!history.recovery_start) {
    history.recovery_start = history.latest.time;
    return true;
  }
  history.is_flagged = get_seconds_between(*history.recovery_start, history.latest.time) <
                       kRecoveryDays * kSecondsPerDay;
  return !history.is_flagged;
}

}  // namespace

bool update_history(HealthHistory& history, const HealthSample& sample,
                    const ObservedFaults& faults, std::span<const FaultInterval> intervals) {
  bool has_changed = advance_time(history, sample.time);
  has_changed |= merge_sample(history, sample);
  for (const FaultInterval& interval : intervals) {
    const ObservedFaults& reported = history.faults.reported;
    const bool is_new = !is_below(interval.faults, reported) || is_below(faults, reported);
    if (is_new && !is_below(faults, interval.faults))
      has_changed |= merge_faults(history.faults, interval.faults, interval.start_time);
  }
  has_changed |= merge_faults(history.faults, faults, sample.time);
  has_changed |= update_flag(history);
  return has_changed;
}

void acknowledge_history(HealthHistory& history) {
  Acknowledgement acknowledgement{.alarms = history.latest.alarms.value_or(0)};
  for (size_t index = 0; index < kMediaCounterCount; ++index) {
    acknowledgement.counters[index] = (history.latest.*kMediaCounters[index].field).value_or(0);
  }
  for (size_t index = 0; index < kLevelCounterCount; ++index) {
    acknowledgement.levels[index] = (history.latest.*kLevelCounters[index].field).value_or(0);
  }
  history.acknowledgement = acknowledgement;
  history.faults = {.reported = history.faults.reported};
  history.is_flagged = false;
}

}  // namespace evac
