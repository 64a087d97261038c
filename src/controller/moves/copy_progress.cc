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
/// A copy lags while it is this many times slower than expected.
constexpr double kLagFactor = 3;
/// A lag predicts the rest of a copy once it has lasted this long, and this share of a whole copy.
constexpr double kMinimumLagSeconds = 15;
constexpr double kMinimumLagShare = 0.25;
/// A lag can end at any time, so it is credited with this many seconds at the expected rate.
constexpr double kLagCreditSeconds = 2;

}  // namespace

void CopyProgress::record_poll(DiskId source, uint64_t copied_bytes) {
  const Checkpoint present{get_now(), copied_bytes};
  // The total starts again if the target has started another job.
  if (std::exchange(copied_bytes_, copied_bytes) > copied_bytes || !start_) {
    start_ = sample_ = lag_start_ = present;
    return;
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
    return fleet_.get_copy_rates().get_reference_rate(fleet_.get_disk(disk).record.kind) / slowdown;
  };
  const double source_rate = get_rate(source, fleet_.get_copy_slowdown(source));
  return std::min(source_rate, target == DiskId::none
                                   ? get_rate(target_, 1)
                                   : get_rate(target, fleet_.get_copy_slowdown(target)));
}

bool CopyProgress::is_restart_faster(DiskId source, DiskId new_target, uint64_t remaining_bytes,
                                     uint64_t size_bytes) const {
  const double new_rate = get_expected_rate(source, new_target);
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
  double rate = std::max(get_expected_rate(source, target_), get_rate_since(*start_, 0));
  if (to_seconds(get_now() - lag_start_.time) >=
      std::max(kMinimumLagSeconds, kMinimumLagShare * restart_seconds)) {
    rate = std::min(rate, kLagFactor * get_rate_since(lag_start_, kLagCreditSeconds * new_rate));
  }
  return static_cast<double>(remaining_bytes) >
         rate * (kMinimumRestartGain * restart_seconds + kRestartSeconds);
}

bool CopyProgress::is_catch_up_slow(uint64_t copied_bytes, uint64_t size_bytes) const {
  const double rate =
      fleet_.get_copy_rates().get_reference_rate(fleet_.get_disk(target_).record.kind);
  const double seconds = to_seconds(get_age());
  return copied_bytes > 0 && seconds >= kMinimumLagSeconds &&
         rate * seconds >= std::max(kMinimumLagShare * static_cast<double>(size_bytes),
                                    kSevereSlowdown * static_cast<double>(copied_bytes));
}

}  // namespace evac
