#pragma once

#include <chrono>

namespace evac {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// Monotonic time of one process.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
/// Calendar time. It can jump, so no safety property depends on it.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace evac
