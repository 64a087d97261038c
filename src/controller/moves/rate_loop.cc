#include "controller/moves/rate_loop.h"

#include <algorithm>
#include <cmath>

namespace evac {
namespace {

constexpr double kPermittedShare = 0.01;
/// A window with fewer samples changes the rate in proportion to their number.
constexpr double kFullWindowSamples = 300;
/// The change of the rate's logarithm for an error of 1, which is a window without slow samples.
constexpr double kGain = 0.12;
constexpr double kMinimumError = -5;
constexpr uint32_t kMaximumGainMultiplier = 4;
/// The rate is not raised beyond this multiple of the achieved one.
constexpr double kMaximumAchievedMultiple = 1.5;

/// The slow start multiplies the rate by up to 2 in each window, and by less near the limit.
constexpr double kMinimumSlowStartFactor = 1.25;
constexpr double kMaximumSlowStartFactor = 2;
/// Up to this multiple of the initial rate, it does not wait for the disks to achieve the rate.
constexpr double kUnconfirmedRateMultiple = 3;
constexpr double kSlowStartEndDeviations = 2;

constexpr double kCongestedShare = 0.025;
constexpr double kCongestionDeviations = 4;
constexpr double kMinimumBackOffFactor = 0.25;
constexpr double kMaximumBackOffFactor = 0.6;
/// Each of the first consecutive back-offs lowers the ceiling by this factor.
constexpr double kCeilingFactor = 0.7;
constexpr uint32_t kMaximumCeilingSteps = 3;
constexpr double kMaximumDebtSeconds = 30;
/// The gain stays low up to this multiple of the rate at which congestion last began.
constexpr double kCautionMultiple = 1.25;

}  // namespace

bool RateLoop::SampleCounts::exceeds_share(double share, double deviations) const {
  return slow > share * total + deviations * std::sqrt(share * total) + 1;
}

void RateLoop::restart(double rate, double initial_rate) {
  *this = {};
  rate_ = std::max(rate, initial_rate);
  unconfirmed_rate_limit_ = kUnconfirmedRateMultiple * initial_rate;
}

void RateLoop::record_samples(SampleCounts counts, Duration interval) {
  const double share = counts.slow / std::max(counts.total, 1.0);
  debt_seconds_ = std::clamp(debt_seconds_ + (share / kPermittedShare - 1) * to_seconds(interval),
                             0.0, kMaximumDebtSeconds);
  if (debt_seconds_ == 0) ceiling_.reset();
}

bool RateLoop::is_congested(SampleCounts window) {
  return window.exceeds_share(kCongestedShare, kCongestionDeviations);
}

void RateLoop::back_off(SampleCounts window, double effective_rate, const Limits& limits) {
  if (back_off_count_++ == 0) congestion_rate_ = effective_rate;
  const double factor = std::clamp(std::sqrt(kPermittedShare * window.total / window.slow),
                                   kMinimumBackOffFactor, kMaximumBackOffFactor);
  rate_ = std::max(limits.minimum, factor * effective_rate);
  ceiling_ =
      congestion_rate_ * std::pow(kCeilingFactor, std::min(back_off_count_, kMaximumCeilingSteps));
  is_in_slow_start_ = false;
  headroom_count_ = 0;
}

void RateLoop::adjust_rate(SampleCounts window, const Limits& limits) {
  back_off_count_ = 0;
  double maximum_rate = limits.achieved * kMaximumAchievedMultiple;
  // The achieved rate lags by one window.
  if (is_in_slow_start_) {
    maximum_rate = std::max(maximum_rate * kMinimumSlowStartFactor, unconfirmed_rate_limit_);
  }
  maximum_rate = std::min(maximum_rate, ceiling_.value_or(maximum_rate));
  const double factor = compute_growth_factor(window);
  rate_ = std::max(limits.minimum, std::min(rate_ * factor, std::max(rate_, maximum_rate)));
}

double RateLoop::compute_growth_factor(SampleCounts window) {
  const double excess = window.slow / kPermittedShare - window.total;
  if (is_in_slow_start_) {
    if (!window.exceeds_share(kPermittedShare, kSlowStartEndDeviations)) {
      return std::clamp(1 - excess / std::max(window.total, 1.0), kMinimumSlowStartFactor,
                        kMaximumSlowStartFactor);
    }
    is_in_slow_start_ = false;
    congestion_rate_ = rate_;
    return 1 / kMinimumSlowStartFactor;
  }
  const double error =
      window.total == 0
          ? 1
          : std::max(kMinimumError, -excess / std::max(window.total, kFullWindowSamples));
  headroom_count_ = error > 0.5 ? headroom_count_ + 1 : 0;
  if (error > 0 && rate_ < ceiling_.value_or(0)) {
    return std::exp(kGain * error * kMaximumGainMultiplier);
  }
  if (rate_ > congestion_rate_ * kCeilingFactor && rate_ < congestion_rate_ * kCautionMultiple) {
    headroom_count_ = 0;
  }
  return std::exp(kGain * error * std::clamp(headroom_count_, 1U, kMaximumGainMultiplier));
}

}  // namespace evac
