#include "controller/fleet/disk_history.h"

#include <algorithm>

namespace evac {
namespace {

constexpr Duration kRecoveryTime = 2s;
constexpr uint32_t kFlappingAbsenceCount = 3;

}  // namespace

void DiskHistory::record_tick(bool is_online, bool is_outlier, Duration grace_period) {
  const TimePoint now = get_now();
  const Duration elapsed = now - std::exchange(update_time_, now);
  // Unless it flaps, a disk that returns from however long an absence is used again at once.
  const Duration limit = absence_count_ >= kFlappingAbsenceCount ? 2 * grace_period : grace_period;
  absence_balance_ =
      std::clamp(absence_balance_ + (is_absent_ ? elapsed : -elapsed), Duration(0), limit);
  if (!is_absent_ && absence_balance_ == 0s) absence_count_ = 0;

  if (is_outlier) outlier_time_ = now;
  const bool was_outlier = now - kRecoveryTime < outlier_time_;
  const bool was_absent =
      std::exchange(is_absent_, (!is_online && !is_under_maintenance_) || was_outlier);
  if (is_absent_ && !was_absent) ++absence_count_;
  is_slow_ = was_outlier || absence_balance_ > grace_period;
}

}  // namespace evac
