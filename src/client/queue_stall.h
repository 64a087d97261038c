#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace evac {

/// The latest stall after which a deep queue has advanced again. It does not count toward the I/O
/// timeout, because the backlog then delays the requests that it has interrupted. Only one stall is
/// kept, so a request that keeps failing still ends.
class QueueStall {
 public:
  explicit QueueStall(Duration io_timeout) : io_timeout_(io_timeout) {}

  /// Call it for each success beside requests that wait for a permit.
  void record_progress(TimePoint time) {
    const TimePoint start_time = std::max(std::exchange(progress_time_, time), time - io_timeout_);
    // A shorter stall must not take the time of a longer one from the requests that still need it.
    const bool is_outdated = time - end_time_ > io_timeout_;
    if (time - start_time > (is_outdated ? io_timeout_ / 8 : end_time_ - start_time_)) {
      start_time_ = start_time;
      end_time_ = time;
    }
  }

  /// Returns the part of the stall that follows `time`.
  Duration get_duration_since(TimePoint time) const {
    return std::max(end_time_ - std::max(start_time_, time), Duration::zero());
  }

 private:
  Duration io_timeout_;
  TimePoint progress_time_;
  TimePoint start_time_;
  TimePoint end_time_;
};

}  // namespace evac
