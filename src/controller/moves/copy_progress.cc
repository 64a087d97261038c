#include "controller/moves/copy_progress.h"

#include <algorithm>

namespace evac {
namespace {

/// After the first batch, polls without progress wait this long for the next one. A short read-back
/// thus is no sample.
constexpr Duration kMaximumSampleTime = 3s;
/// The rate of a young copy mostly shows the growth of its window and batches. It is young for this
/// share of a whole copy, within the bounds.
constexpr double kYoungCopyShare = 0.125;
constexpr double kMinimumYoungSeconds = 5;
constexpr double kMaximumYoungSeconds = 20;
/// A severely slow server shows with the second poll.
constexpr double kSevereYoungSeconds = 3;
/// The rest of a copy must take this many times as long as another copy, plus its start.
constexpr double kMinimumRestartGain = 1.3;
constexpr double kRestartSeconds = 3;
/// The recent rate of a copy covers one or two times this period, or this part of its age.
constexpr Duration kMinimumRecentTime = 5s;
constexpr int kRecentAgeDivisor = 8;
/// Below this share of the peak number of copies, a new one is faster in inverse proportion, up to
/// this share of the highest rate that any copy has reached.
constexpr double kIdlePeakShare = 0.25;
constexpr double kHighestRateShare = 0.67;
/// A copy lags while it is this many times slower than expected.
constexpr double kLagFactor = 3;
/// A lag predicts the rest of a copy once it has lasted this long, and this share of a whole copy.
constexpr double kMinimumLagSeconds = 15;
constexpr double kMinimumLagShare = 0.25;
/// A lag can end at any time, so it is credited with this many seconds at the expected rate.
constexpr double kLagCreditSeconds = 2;

/// Returns the bytes a second of a copy on a server that is not slow, or 0. The copies of a short
/// drain can end before they give a reference rate.
double get_normal_rate(Fleet& fleet, DiskId disk) {
  const DiskKind kind = fleet.get_disk(disk).record.kind;
  const double rate = fleet.get_copy_rates().get_reference_rate(kind);
  return rate > 0 ? rate : kHighestRateShare * fleet.get_copy_rates().get_highest_rate(kind);
}

}  // namespace

void CopyProgress::start_measurement(Checkpoint checkpoint) {
  start_ = sample_ = lag_start_ = checkpoint;
  recent_starts_.fill(checkpoint);
}

void CopyProgress::record_completion() {
  if (!start_ || copied_bytes_ < start_->copied_bytes + kMinimumMeasuredCopySize ||
      get_now() == start_->time)
    return;
  fleet_.get_copy_rates().record_whole_copy(
      fleet_.get_disk(target_).record.kind,
      static_cast<double>(copied_bytes_ - start_->copied_bytes) /
          to_seconds(get_now() - start_->time));
}

void CopyProgress::record_poll(DiskId source, uint64_t copied_bytes) {
  const Checkpoint present{get_now(), copied_bytes};
  // The total starts again if the target has started another job.
  if (std::exchange(copied_bytes_, copied_bytes) > copied_bytes || !start_) {
    return start_measurement(present);
  }
  if (present.time - recent_starts_[1].time >=
      std::max(kMinimumRecentTime, (present.time - start_->time) / kRecentAgeDivisor)) {
    recent_starts_ = {recent_starts_[1], present};
  }
  if (copied_bytes == 0 || copied_bytes > sample_.copied_bytes ||
      present.time >= sample_.time + kMaximumSampleTime) {
    fleet_.get_copy_rates().record_progress(
        fleet_.get_copy_endpoint(source), fleet_.get_copy_endpoint(target_),
        copied_bytes - sample_.copied_bytes, present.time - sample_.time);
    sample_ = present;
  }
  if (kLagFactor * static_cast<double>(copied_bytes - lag_start_.copied_bytes) >=
      get_expected_rate(source, DiskId::none) * to_seconds(present.time - lag_start_.time)) {
    lag_start_ = present;
  }
}

double CopyProgress::get_expected_rate(DiskId source, DiskId target) const {
  const auto get_rate = [&](DiskId disk, double slowdown) {
    return get_normal_rate(fleet_, disk) / slowdown;
  };
  const double source_rate = get_rate(source, fleet_.get_copy_slowdown(source));
  return std::min(source_rate, target == DiskId::none
                                   ? get_rate(target_, 1)
                                   : get_rate(target, fleet_.get_copy_slowdown(target)));
}

double CopyProgress::get_restart_rate(DiskId source, DiskId target) const {
  const double rate = get_expected_rate(source, target);
  const double slowdown = std::max(fleet_.get_copy_slowdown(source),
                                   target == DiskId::none ? 1 : fleet_.get_copy_slowdown(target));
  const double idle_rate =
      kHighestRateShare *
      fleet_.get_copy_rates().get_highest_rate(fleet_.get_disk(target_).record.kind) / slowdown;
  return std::max(
      rate, std::min(idle_rate, rate * kIdlePeakShare / fleet_.get_ledger().get_peak_share()));
}

bool CopyProgress::is_restart_faster(DiskId source, DiskId new_target, uint64_t remaining_bytes,
                                     uint64_t size_bytes) const {
  const double new_rate = get_restart_rate(source, new_target);
  if (new_rate == 0 || !start_) return false;
  const double restart_seconds = static_cast<double>(size_bytes) / new_rate;
  const double young_seconds = fleet_.get_copy_slowdown(target_) >= kSevereSlowdown
                                   ? kSevereYoungSeconds
                                   : std::clamp(kYoungCopyShare * restart_seconds,
                                                kMinimumYoungSeconds, kMaximumYoungSeconds);
  if (to_seconds(get_now() - start_->time) < young_seconds) return false;
  const auto get_rate_since = [&](Checkpoint checkpoint, double credit_bytes) {
    return (static_cast<double>(copied_bytes_ - checkpoint.copied_bytes) + credit_bytes) /
           to_seconds(get_now() - checkpoint.time);
  };
  // The server and the copy must both be slow, unless the copy has lagged for long.
  double rate = std::max(get_expected_rate(source, target_), get_rate_since(recent_starts_[0], 0));
  if (to_seconds(get_now() - lag_start_.time) >=
      std::max(kMinimumLagSeconds, kMinimumLagShare * restart_seconds)) {
    rate = std::min(
        rate, kLagFactor * get_rate_since(lag_start_, kLagCreditSeconds *
                                                          get_expected_rate(source, new_target)));
  }
  return static_cast<double>(remaining_bytes) >
         rate * (kMinimumRestartGain * restart_seconds + kRestartSeconds);
}

bool CopyProgress::is_catch_up_slow(uint64_t copied_bytes, uint64_t size_bytes) const {
  const double rate = get_normal_rate(fleet_, target_);
  const double seconds = to_seconds(get_age());
  return copied_bytes > 0 && seconds >= kMinimumLagSeconds &&
         rate * seconds >= std::max(kMinimumLagShare * static_cast<double>(size_bytes),
                                    kSevereSlowdown * static_cast<double>(copied_bytes));
}

}  // namespace evac
