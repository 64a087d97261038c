#include "net/rpc/late_share.h"

#include <algorithm>

namespace evac {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr Duration kMinimumLateRoundTrip = 50ms;
/// A machine that is late for 30% of the time reaches this score in about one of 25,000 tests.
constexpr Duration kConfirmationScore = 12 * kSampleInterval;
constexpr Duration kMaximumScore = 20 * kSampleInterval;
constexpr Duration kMinimumTestDuration = 10s;
/// A client of a large cluster can call a machine as rarely as this.
constexpr Duration kScoreLifetime = 60s;

}  // namespace

Duration LateShare::get_score() const {
  return get_now() < sample_time_ + kScoreLifetime ? score_ : Duration(0);
}

void LateShare::start_test() {
  if (is_testing()) return;
  score_ = kSampleInterval;
  start_time_ = sample_time_ = get_now();
}

Duration LateShare::draw_sample_delay() {
  return kSampleInterval + Duration(get_random().draw_below(kSampleInterval.count() / 2));
}

bool LateShare::start_sample() {
  if (!is_testing() || get_now() < sample_time_ + kSampleInterval) return false;
  sample_time_ = get_now();
  return true;
}

void LateShare::record_sample(Duration round_trip) {
  // The connection takes no other sample while this one is in flight.
  score_ += round_trip >= kMinimumLateRoundTrip
                ? std::clamp(get_now() - sample_time_, kSampleInterval, 2 * kSampleInterval)
                : -kSampleInterval;
  score_ = std::clamp(score_, Duration(0), kMaximumScore);
}

bool LateShare::is_probable() const { return get_score() >= kConfirmationScore / 2; }

bool LateShare::is_confirmed() const {
  return get_score() >= kConfirmationScore && get_now() >= start_time_ + kMinimumTestDuration;
}

}  // namespace evac
