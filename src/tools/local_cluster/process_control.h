#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "tools/local_cluster/cluster_layout.h"

/// A running process holds a POSIX record lock on its lock file, and the kernel reports the pid of
/// the holder. Unlike a stored pid, that cannot name a zombie, a later process with the same pid,
/// or the process of a cluster from which the directory was copied.
namespace evac {

/// Returns the pid of the running process. Waits for the exit of one that has been killed.
std::optional<pid_t> find_process_id(const LocalProcess& process);

/// Starts `evac run` in its own session, with its output appended to its log, and returns once it
/// holds its lock. Precondition: the caller has one thread.
Result<void> spawn_process(const LocalProcess& process);

/// Kills the processes, also paused ones, and waits until they have exited. Returns their number.
/// A storage server first gets the time for a clean stop.
Result<size_t> kill_processes(std::span<const LocalProcess> processes);

/// Returns the last lines of the log, for an error message.
std::string format_log_tail(const LocalProcess& process);

}  // namespace evac
