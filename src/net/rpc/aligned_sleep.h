#pragma once

#include "runtime/runtime.h"

namespace evac {

/// Sleeps for `interval`, give or take a tenth. The deadlines of all callers with that interval lie
/// on one grid, so the periodic checks of many connections share the wake-ups of their thread.
inline WaitAwaiter sleep_aligned(Duration interval) {
  const Duration step = interval / 5;
  const TimePoint latest_deadline = get_now() + interval + step / 2;
  return sleep_until(latest_deadline - latest_deadline.time_since_epoch() % step);
}

}  // namespace evac
