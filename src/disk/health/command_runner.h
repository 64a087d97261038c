#pragma once

#include <sys/types.h>

#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace evac {

/// Runs one child process at a time, without a shell, blocking the calling thread. A child in
/// uninterruptible I/O on a failing disk survives SIGKILL. The runner does not wait for such a
/// child, and starts no other until it has exited.
class CommandRunner {
 public:
  /// Returns the standard output of `arguments`, whatever its exit status. Kills the child's
  /// process group after `timeout`, past `maximum_bytes` of output, or on a stop request.
  Result<std::string> capture_output(std::vector<std::string> arguments, Duration timeout,
                                     size_t maximum_bytes, const std::stop_token& stop_token);

 private:
  /// Returns true if no child remains.
  bool reap_child();

  pid_t child_ = 0;
};

}  // namespace evac
