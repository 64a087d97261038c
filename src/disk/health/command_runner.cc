#include "disk/health/command_runner.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <thread>

#include "base/file_descriptor.h"

namespace evac {
namespace {

constexpr int kStopPollMilliseconds = 50;
constexpr Duration kReapTimeout = 1s;

Result<pid_t> spawn_child(std::vector<std::string>& arguments, int output_descriptor) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  pid_t child = 0;
  const int error_number =
      posix_spawnp(&child, pointers.front(), &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_system_error(ErrorCode::unavailable, "execute " + arguments.front(), error_number);
  }
  return child;
}

Result<std::string> read_output(int descriptor, Duration timeout, size_t maximum_bytes,
                                const std::stop_token& stop_token) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::string output;
  std::array<char, 16384> chunk{};
  while (!stop_token.stop_requested() && std::chrono::steady_clock::now() < deadline) {
    pollfd request{.fd = descriptor, .events = POLLIN};
    if (::poll(&request, 1, kStopPollMilliseconds) <= 0) continue;
    const ssize_t size = ::read(descriptor, chunk.data(), chunk.size());
    if (size == 0) return output;
    if (size < 0) return make_system_error(ErrorCode::io_error, "read child output", errno);
    output.append(chunk.data(), static_cast<size_t>(size));
    if (output.size() > maximum_bytes) {
      return make_error(ErrorCode::io_error, "child output exceeds maximum_bytes={}",
                        maximum_bytes);
    }
  }
  return make_error(ErrorCode::timeout, "child did not finish within timeout={}s",
                    to_seconds(timeout));
}

}  // namespace

bool CommandRunner::reap_child() {
  if (child_ != 0 && ::waitpid(child_, nullptr, WNOHANG) != 0) child_ = 0;
  return child_ == 0;
}

Result<std::string> CommandRunner::capture_output(std::vector<std::string> arguments,
                                                  Duration timeout, size_t maximum_bytes,
                                                  const std::stop_token& stop_token) {
  if (!reap_child()) {
    return make_error(ErrorCode::unavailable, "previous child has not exited: pid={}", child_);
  }
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_system_error(ErrorCode::unavailable, "pipe2", errno);
  }
  const FileDescriptor read_end(descriptors[0]);
  {
    const FileDescriptor write_end(descriptors[1]);
    child_ = EVAC_TRY(spawn_child(arguments, write_end.get()));
  }
  Result<std::string> output = read_output(read_end.get(), timeout, maximum_bytes, stop_token);
  if (!output) ::kill(-child_, SIGKILL);
  const auto deadline = std::chrono::steady_clock::now() + kReapTimeout;
  while (!reap_child() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  return output;
}

}  // namespace evac
