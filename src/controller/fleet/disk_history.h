#pragma once

#include <algorithm>
#include <array>

#include "runtime/runtime.h"

namespace evac {

/// What a controller concludes from the recent absences and service times of one disk.
///
/// A disk is absent while it is offline or an outlier. Its absence balance grows during that time
/// and shrinks at the same rate otherwise, so a brief return does not restart the grace period.
class DiskHistory {
 public:
  /// Call it at every tick of the controller.
  void record_tick(bool is_online, bool is_outlier, Duration grace_period);

  /// While this is set, time offline does not count as absence, so the grace period does not run.
  void set_under_maintenance(bool is_under_maintenance) {
    is_under_maintenance_ = is_under_maintenance;
  }

  /// True if the disk has recently been an outlier, or keeps returning and has a balance above the
  /// grace period.
  /// Call it once in each tick.
  void record_service_time(Duration service_time) {
    std::shift_right(service_times_.begin(), service_times_.end(), 1);
    service_times_.front() = service_time;
  }
  /// Returns what the disk had reported a whole tick before the latest one. By that tick, the other
  /// disks have reported a delay that they share.
  Duration get_confirmed_service_time() const {
    return std::min(service_times_[0], service_times_[1]);
  }
  Duration get_peak_service_time() const { return std::ranges::max(service_times_); }

  bool is_slow() const { return is_slow_; }
  Duration get_absence_balance() const { return absence_balance_; }
  void set_absence_balance(Duration balance) { absence_balance_ = balance; }

 private:
  /// Of the latest ticks, newest first. They cover three heartbeats.
  std::array<Duration, 6> service_times_{};
  TimePoint update_time_ = get_now();
  TimePoint outlier_time_ = TimePoint::min();
  Duration absence_balance_{};
  /// Since the balance was last 0.
  uint32_t absence_count_ = 0;
  bool is_absent_ = false;
  bool is_slow_ = false;
  bool is_under_maintenance_ = false;
};

}  // namespace evac
