#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "tools/cli/commands.h"

namespace {

/// The default soft limit of 1024 descriptors is below the connection count of a large cluster.
void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

/// Otherwise a lock, a socket or a disk gets the number of a closed stream, and then its output.
/// Writes to such a stream still fail.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/dev/null", O_RDONLY);
  }
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): only invalid option definitions throw.
int main(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);
  return evac::run_command_line(argument_count, arguments, evac::kCommandRegistrars);
}
