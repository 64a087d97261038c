#include <sys/resource.h>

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

}  // namespace

int main(int argument_count, char** arguments) {
  raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);
  return evac::run_command_line(argument_count, arguments, evac::kCommandRegistrars);
}
