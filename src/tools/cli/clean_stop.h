#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "runtime/task.h"

namespace evac {

class Network;
class WriteLog;

/// A disk that hangs delays the exit of its server by this time.
inline constexpr Duration kCleanStopTimeout = 10s;
/// That time starts again with each destaged block, because a full log can take a hard disk longer.
inline constexpr Duration kMaximumCleanStopTime = 1min;

/// Defers the default action of the first SIGTERM or SIGINT until no disk needs `write_log`, within
/// those limits. Exits with status 1 instead if a disk can still need it. `write_log` must outlive
/// the process. Call it once.
void enable_clean_stop(WriteLog& write_log);

/// While a closed disk can need `write_log`, polls `controller_addresses` for the removed disks of
/// `server`, which never need it again. Does not complete.
Task<void> release_removed_disks(WriteLog& write_log, Network& network,
                                 std::vector<std::string> controller_addresses, std::string server);

}  // namespace evac
