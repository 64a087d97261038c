#pragma once

#include "base/time.h"

namespace evac {

class WriteLog;

/// A disk that hangs delays the exit of its server by this time.
inline constexpr Duration kCleanStopTimeout = 10s;
/// That time starts again with each destaged block, because a full log can take a hard disk longer.
inline constexpr Duration kMaximumCleanStopTime = 1min;

/// Defers the default action of the first SIGTERM or SIGINT until no disk needs `write_log`, within
/// those limits. Exits with status 1 instead if a disk can still need it. `write_log` must outlive
/// the process. Call it once.
void enable_clean_stop(WriteLog& write_log);

}  // namespace evac
