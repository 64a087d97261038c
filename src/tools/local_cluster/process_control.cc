#include "tools/local_cluster/process_control.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <deque>
#include <fstream>

#include "base/file_descriptor.h"
#include "tools/cli/clean_stop.h"

namespace evac {
namespace {

constexpr std::chrono::milliseconds kKilledExitTimeout = 60s;
constexpr std::chrono::milliseconds kPendingSignalTimeout = 5s;
constexpr Duration kCleanExitTimeout = kMaximumCleanStopTime + 2s;
constexpr size_t kLogTailLineCount = 12;
constexpr std::streamoff kLogTailSize = 16 * kKiB;

std::optional<pid_t> find_lock_holder(const LocalProcess& process) {
  const FileDescriptor file(::open(process.get_lock_path().c_str(), O_RDONLY | O_CLOEXEC));
  flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  // The pid is 0 for a holder in another pid namespace, which cannot be signalled.
  if (::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK || lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

FileDescriptor open_process_descriptor(pid_t pid) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
}

void send_signal(const FileDescriptor& process, int signal_number) {
  ::syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0);
}

bool wait_for_exit(const FileDescriptor& process, std::chrono::milliseconds timeout) {
  pollfd request{.fd = process.get(), .events = POLLIN};
  return !process.is_valid() || ::poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

/// A fatal signal stays pending while the kernel tears the process down.
bool has_fatal_signal(pid_t pid) {
  constexpr std::string_view kField = "ShdPnd:";
  constexpr uint64_t kFatalSignals = (1U << (SIGKILL - 1)) | (1U << (SIGTERM - 1));
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kField)) continue;
    return (std::strtoull(line.c_str() + kField.size(), nullptr, 16) & kFatalSignals) != 0;
  }
  return true;
}

/// Runs in the child. Returns only on failure, with errno set.
void execute_process(const LocalProcess& process, const std::string& program) {
  constexpr int kFirstUnusedDescriptor = STDERR_FILENO + 1;
  ::setsid();
  const int input = ::open("/dev/null", O_RDONLY | O_CLOEXEC);
  const int log =
      ::open(process.get_log_path().c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (::dup2(input, STDIN_FILENO) < 0 || ::dup2(log, STDOUT_FILENO) < 0 ||
      ::dup2(log, STDERR_FILENO) < 0 || ::chdir(process.directory.c_str()) != 0) {
    return;
  }
  // An inherited pipe would keep the caller of `evac` waiting for its end.
  ::close_range(kFirstUnusedDescriptor, ~0U, CLOSE_RANGE_CLOEXEC);
  const int lock_file = ::open(process.get_lock_path().c_str(), O_WRONLY | O_CREAT, 0600);
  const flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (lock_file < 0 || ::fcntl(lock_file, F_SETLK, &lock) != 0) return;
  ::execl(program.c_str(), program.c_str(), "run", process.get_config_path().c_str(), nullptr);
}

}  // namespace

std::optional<pid_t> find_process_id(const LocalProcess& process) {
  const std::optional<pid_t> pid = find_lock_holder(process);
  if (pid && has_fatal_signal(*pid) &&
      wait_for_exit(open_process_descriptor(*pid), kPendingSignalTimeout)) {
    return std::nullopt;
  }
  return pid;
}

Result<void> spawn_process(const LocalProcess& process) {
  const std::string operation = "cannot start " + process.name;
  std::error_code error;
  const std::string program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_system_error(ErrorCode::io_error, operation, error.value());
  // The child writes its errno to the pipe, or closes it by executing the program.
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error(ErrorCode::io_error, operation, errno);
  }
  const FileDescriptor read_end(pipe_ends[0]);
  int error_number = 0;
  {
    const FileDescriptor write_end(pipe_ends[1]);
    const pid_t pid = ::fork();
    if (pid < 0) return make_system_error(ErrorCode::io_error, operation, errno);
    if (pid == 0) {
      execute_process(process, program);
      error_number = errno;
      std::ignore = ::write(write_end.get(), &error_number, sizeof error_number);
      std::_Exit(EXIT_FAILURE);
    }
  }
  if (::read(read_end.get(), &error_number, sizeof error_number) == 0) return {};
  return make_system_error(ErrorCode::io_error, operation, error_number);
}

Result<size_t> kill_processes(std::span<const LocalProcess> processes) {
  std::vector<std::pair<const LocalProcess*, FileDescriptor>> killed;
  for (const LocalProcess& process : processes) {
    const std::optional<pid_t> pid = find_lock_holder(process);
    if (!pid) continue;
    killed.emplace_back(&process, open_process_descriptor(*pid));
    // The process leads a group that also holds its children.
    if (::kill(-*pid, process.role == kStorageRole ? SIGTERM : SIGKILL) != 0 && errno != ESRCH) {
      const int error_number = errno;
      return make_system_error(ErrorCode::io_error, "cannot stop " + process.name, error_number);
    }
  }
  for (const auto& [process, descriptor] : killed) send_signal(descriptor, SIGCONT);
  const auto deadline = std::chrono::steady_clock::now() + kCleanExitTimeout;
  for (const auto& [process, descriptor] : killed) {
    const auto remaining_time =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    if (!wait_for_exit(descriptor, std::max(remaining_time, 0ms))) send_signal(descriptor, SIGKILL);
    if (!wait_for_exit(descriptor, kKilledExitTimeout)) {
      return make_error(ErrorCode::timeout, "{} is still running {} s after SIGKILL", process->name,
                        to_seconds(kKilledExitTimeout));
    }
  }
  return killed.size();
}

std::string format_log_tail(const LocalProcess& process) {
  std::ifstream log(process.get_log_path(), std::ios::ate);
  log.seekg(std::max<std::streamoff>(0, log.tellg() - kLogTailSize));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back("\n  " + line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("{} ends with:{}", process.get_log_path().string(), fmt::join(lines, ""));
}

}  // namespace evac
