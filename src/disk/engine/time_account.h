#pragma once

#include <array>

#include "base/ids.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace evac::store {

/// What a hard disk does, or why it is idle.
enum class Activity : uint8_t {
  client_read,
  client_write,
  log,
  /// Includes flushes and journal commits.
  destaging,
  scrub,
  copy_read,
  copy_write,
  read_back,
  /// The first request of a copy after one of the above that is no copy.
  seek_to_copy,
  seek_between_copies,
  /// A ring holds the disk between its requests.
  idle_as_log_host,
  /// Another stream holds the disk while its thread computes.
  idle_for_processor,
  /// The disk has recently copied, and has no request.
  idle_for_peers,
  idle_without_copies,
};

/// Divides the time of a disk among the values of Activity.
class TimeAccount {
 public:
  void set_activity(Activity activity) {
    const TimePoint now = get_now();
    totals_[std::to_underlying(activity_)] += now - std::exchange(start_time_, now);
    activity_ = activity;
  }
  /// Writes the totals to the debug log each second. bench/storm/disk_times.py reads them.
  Task<void> log_totals(Uuid disk_uuid);

 private:
  std::array<Duration, std::to_underlying(Activity::idle_without_copies) + 1> totals_{};
  Activity activity_ = Activity::idle_without_copies;
  TimePoint start_time_ = get_now();
};

}  // namespace evac::store
