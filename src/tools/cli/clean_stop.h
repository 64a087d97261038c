#pragma once

#include "base/time.h"

namespace evac {

class WriteLog;

/// A disk that hangs delays the exit of its server by this time.
inline constexpr Duration kCleanStopTimeout = 10s;

/// Defers the default action of the first SIGTERM or SIGINT until no disk needs `write_log`, for at
/// most kCleanStopTimeout. `write_log` must outlive the process. Call it once.
void enable_clean_stop(WriteLog& write_log);

}  // namespace evac
