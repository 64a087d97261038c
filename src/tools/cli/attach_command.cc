#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/log.h"
#include "base/signal_blocker.h"
#include "config/text_file.h"
#include "map/names.h"
#include "map/ownership.h"
#include "nbd/gateway.h"
#include "nbd/kernel/attachment.h"
#include "nbd/kernel/kernel_device.h"
#include "tools/cli/attachment_lock.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kRestartDelay = 200ms;
constexpr Duration kStartTimeout = 60s;
constexpr Duration kExitTimeout = 30s;
/// udev opens a device briefly after each change.
constexpr Duration kLastCloseTimeout = 5s;
/// The descriptor of the lock file in a supervisor.
constexpr int kLockDescriptor = STDERR_FILENO + 1;

struct AttachOptions {
  std::string name;
  bool is_read_only = false;
  bool is_foreground = false;
  bool is_restart = false;
  bool is_forced = false;
  bool takes_ownership = false;
};

fs::path make_state_path(const std::string& name, std::string_view extension) {
  return fs::path(nbd::kAttachmentDirectory)
      .replace_filename(fmt::format("{}.{}", name, extension));
}

/// Returns false if `predicate` did not hold within `timeout`.
bool wait_until(Duration timeout, const std::function<bool()>& predicate) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (; !predicate(); std::this_thread::sleep_for(kPollInterval)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

Result<AttachmentLock> open_lock(const std::string& name) {
  EVAC_TRY(validate_name("volume", name, kMaximumVolumeNameLength));
  if (::geteuid() != 0) {
    return make_error(ErrorCode::permission_denied, "only root can attach and detach volumes");
  }
  std::error_code ignored_error;
  fs::create_directories(nbd::kAttachmentDirectory, ignored_error);
  return AttachmentLock::open_file(make_state_path(name, "lock"));
}

Result<void> check_device_mode(const AttachOptions& options) {
  const std::optional<uint32_t> index = nbd::find_attached_device(options.name);
  if (!index || !options.is_read_only || nbd::is_device_read_only(*index)) return {};
  return make_error(ErrorCode::conflict, "volume '{}' is already attached for writing as {}",
                    options.name, nbd::make_device_path(*index));
}

Result<void> serve_device(const ClientConfig& config, const AttachOptions& options) {
  // A supervisor of version 0.2 or earlier passes its lock on, and does not pass --restart.
  std::error_code ignored_error;
  const bool has_inherited_lock =
      fs::equivalent(fmt::format("/proc/self/fd/{}", kLockDescriptor),
                     make_state_path(options.name, "lock"), ignored_error);
  if (has_inherited_lock) ::close(kLockDescriptor);
  const AttachmentLock lock = EVAC_TRY(open_lock(options.name));
  if (!lock.try_lock_as_server()) {
    return make_error(ErrorCode::conflict, "pid={} already serves volume '{}'", lock.find_server(),
                      options.name);
  }
  EVAC_TRY(check_device_mode(options));
  configure_log("attachment", LogLevel::info);
  start_log_thread();
  // The kernel needs this process to free memory, so it must neither wait for that nor be killed.
  ::prctl(PR_SET_IO_FLUSHER, 1UL, 0UL, 0UL, 0UL);
  std::ofstream("/proc/self/oom_score_adj") << -1000;
  const fs::path fence_path = make_state_path(options.name, "fenced");
  const fs::path confirmation_path = make_state_path(options.name, "confirmed");
  ::unlink(fence_path.c_str());
  EventLoop loop;
  ClusterNetwork network(config.security, config.controllers);
  return loop.run(nbd::serve_attachment(
      network, {config.controllers, GatewayOptions().client.io_timeout},
      {options.name, options.is_read_only, options.is_restart || has_inherited_lock,
       [&] { lock.mark_server_ready(); }, [&] { std::ofstream(fence_path).close(); },
       options.takes_ownership, [&] { std::ofstream(confirmation_path).close(); }}));
}

/// Restarts the serving process for as long as the device exists. It runs `program` by its path, so
/// a restart after an upgrade starts the new version.
[[noreturn]] void run_supervisor(const std::string& program, const std::string& cluster_path,
                                 const AttachOptions& options, int lock_descriptor) {
  ::setsid();
  const int truncation = nbd::has_link(options.name) ? 0 : O_TRUNC;
  const int log = ::open(make_state_path(options.name, "log").c_str(),
                         O_WRONLY | O_CREAT | O_APPEND | truncation, 0600);
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(log, STDOUT_FILENO);
  ::dup2(log, STDERR_FILENO);
  const AttachmentLock lock(FileDescriptor(::dup2(lock_descriptor, kLockDescriptor)));
  ::fcntl(kLockDescriptor, F_SETFD, FD_CLOEXEC);
  ::close_range(kLockDescriptor + 1, ~0U, 0);
  std::ignore = ::chdir("/");
  for (bool is_restart = false;; is_restart = true) {
    // The process of an earlier supervisor can still be serving.
    for (; lock.find_server() != 0; is_restart = true) std::this_thread::sleep_for(kRestartDelay);
    if (is_restart && !nbd::has_link(options.name)) std::_Exit(EXIT_SUCCESS);
    if (is_restart) std::this_thread::sleep_for(kRestartDelay);
    if (::fork() == 0) {
      std::vector<const char*> arguments = {program.c_str(),      "volume",    "attach",
                                            options.name.c_str(), "--cluster", cluster_path.c_str(),
                                            "--foreground"};
      if (options.is_read_only) arguments.push_back("--read-only");
      if (options.takes_ownership) arguments.push_back("--own");
      if (is_restart) arguments.push_back("--restart");
      arguments.push_back(nullptr);
      ::execv(program.c_str(), const_cast<char* const*>(arguments.data()));
      std::_Exit(EXIT_FAILURE);
    }
    ::wait(nullptr);
  }
}

Result<pid_t> start_supervisor(const std::string& cluster_path, const AttachOptions& options,
                               const AttachmentLock& lock) {
  if (!nbd::find_attached_device(options.name)) ::unlink(nbd::make_link_path(options.name).c_str());
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(ErrorCode::io_error, "fork", errno);
  if (pid > 0) return pid;
  run_supervisor(fs::read_symlink("/proc/self/exe"), cluster_path, options, lock.get_descriptor());
}

Result<uint32_t> find_device_index(const std::string& name) {
  if (const std::optional<uint32_t> index = nbd::find_attached_device(name)) return *index;
  return make_error(ErrorCode::not_found, "volume '{}' is not attached to this host", name);
}

/// Returns once a supervised process serves the device; a new one if `options.is_restart`.
Result<void> start_processes(const std::string& cluster_path, const AttachOptions& options,
                             const AttachmentLock& lock) {
  if (options.is_restart) EVAC_TRY(find_device_index(options.name));
  const pid_t old_pid = options.is_restart ? lock.find_server() : 0;
  if (old_pid > 0) ::kill(old_pid, SIGTERM);
  const auto is_served = [&] {
    const pid_t pid = lock.find_ready_server();
    return pid != 0 && pid != old_pid && nbd::has_link(options.name);
  };
  wait_until(kStartTimeout, [&] { return lock.try_lock_as_supervisor() || is_served(); });
  if (lock.try_lock_as_supervisor()) {
    const pid_t pid = EVAC_TRY(start_supervisor(cluster_path, options, lock));
    wait_until(kStartTimeout, [&] { return is_served() || ::waitpid(pid, nullptr, WNOHANG) != 0; });
  }
  if (is_served()) return {};
  std::string cause;
  std::ifstream log(make_state_path(options.name, "log"));
  for (std::string line; std::getline(log, line);) cause = line;
  return make_error(ErrorCode::io_error, "no new process serves volume '{}'; its log ends with: {}",
                    options.name, cause);
}

/// Succeeds if the name has no device, or one as the command requests it.
Result<void> check_existing_device(const AttachOptions& options,
                                   const OpenVolumeRequest::Response& lookup) {
  if (const std::optional<uint32_t> index = nbd::find_attached_device(options.name)) {
    const std::string backend = nbd::read_device_backend(*index);
    EVAC_TRY(nbd::check_device_volume(backend, lookup));
    if (options.takes_ownership) EVAC_TRY(nbd::check_device_owner(backend, lookup.volume));
    if (!options.is_read_only && !options.is_restart && nbd::is_device_read_only(*index)) {
      return make_error(ErrorCode::conflict,
                        "volume '{}' is already attached read-only as {}; detach it, or add "
                        "--read-only",
                        options.name, nbd::make_device_path(*index));
    }
  }
  return check_device_mode(options);
}

Result<void> attach_volume(Invocation& invocation, const AttachOptions& options) {
  if (options.takes_ownership && options.is_read_only) {
    return invocation.make_usage_error("--own excludes --read-only");
  }
  const ClientConfig config = EVAC_TRY(invocation.load_client_config());
  if (options.is_foreground) return serve_device(config, options);
  const AttachmentLock lock = EVAC_TRY(open_lock(options.name));
  const auto look_up_volume = [&] {
    return ClusterSession(config).call_controller(nbd::make_lookup_request(options.name));
  };
  auto lookup = EVAC_TRY(look_up_volume());
  EVAC_TRY(check_existing_device(options, lookup));
  EVAC_TRY(start_processes(fs::absolute(EVAC_TRY(invocation.get_cluster_path())), options, lock));
  const uint32_t index = EVAC_TRY(find_device_index(options.name));
  // A concurrent command can have created the device.
  if (options.takes_ownership) lookup = EVAC_TRY(look_up_volume());
  EVAC_TRY(check_existing_device(options, lookup));
  const std::string path = nbd::make_device_path(index);
  print_result(invocation,
               {{"device", path},
                {"link", nbd::make_link_path(options.name)},
                {"read_only", nbd::is_device_read_only(index)}},
               path);
  return {};
}

/// Starts a process that clears the device's disconnect-on-close flag if this one is killed.
/// Returns its id, and the descriptor whose closure it awaits.
Result<std::pair<pid_t, FileDescriptor>> start_flag_guard(uint32_t index,
                                                          const std::string& backend) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0)
    return make_system_error(ErrorCode::io_error, "pipe", errno);
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  const SignalBlocker signal_blocker;
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(ErrorCode::io_error, "fork", errno);
  if (pid > 0) return std::pair(pid, std::move(write_end));
  ::setsid();
  write_end = FileDescriptor();
  char byte = 0;
  std::ignore = ::read(read_end.get(), &byte, 1);
  std::ignore = nbd::set_disconnect_on_close(index, backend, false);
  std::_Exit(EXIT_SUCCESS);
}

/// Only the kernel knows all openers of a device, so it is left to disconnect at the last close.
Result<void> disconnect_unused_device(uint32_t index, const std::string& backend) {
  const std::string path = nbd::make_device_path(index);
  const auto refuse_used_device = [&] {
    return make_error(ErrorCode::conflict, "{} is in use; unmount or close it, or add --force",
                      path);
  };
  const auto guard = EVAC_TRY(start_flag_guard(index, backend));
  const ScopeExit end_guard([&] {
    ::kill(guard.first, SIGKILL);
    ::waitpid(guard.first, nullptr, 0);
  });
  // A signal would leave the kernel's flag set, and so remove the device at any later last close.
  std::optional<SignalBlocker> signal_blocker;
  {
    const FileDescriptor device(::open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
    if (!device.is_valid() && errno == EBUSY) return refuse_used_device();
    if (::fsync(device.get()) != 0) {
      return make_system_error(ErrorCode::io_error, "cannot flush " + path, errno);
    }
    signal_blocker.emplace();
    EVAC_TRY(nbd::set_disconnect_on_close(index, backend, true));
  }
  const auto is_disconnected = [&] { return nbd::read_device_backend(index) != backend; };
  if (wait_until(kLastCloseTimeout, is_disconnected)) return {};
  const Result<void> disabled = nbd::set_disconnect_on_close(index, backend, false);
  if (is_disconnected()) return {};
  EVAC_TRY(disabled);
  return refuse_used_device();
}

/// A process that was killed, or that has not written since its restart, releases nothing.
Result<void> check_release(Invocation& invocation, const std::string& name,
                           const std::string& backend) {
  const Result<ClientConfig> config = invocation.load_client_config();
  if (!config) return {};
  const auto lookup = ClusterSession(*config).call_controller(nbd::make_lookup_request(name));
  if (!lookup && is_transient(lookup.error().code)) return std::unexpected(lookup.error());
  if (!lookup || !nbd::check_device_volume(backend, *lookup) ||
      lookup->volume.owner != lookup->client_name || !lookup->volume.has_owner()) {
    return {};
  }
  return make_error(ErrorCode::conflict,
                    "another connection or an interrupted process has written last; see `evac "
                    "volume show {}`",
                    name);
}

Result<void> detach_volume(Invocation& invocation, const AttachOptions& options) {
  const AttachmentLock lock = EVAC_TRY(open_lock(options.name));
  const uint32_t index = EVAC_TRY(find_device_index(options.name));
  const std::string path = nbd::make_device_path(index);
  const std::string backend = nbd::read_device_backend(index);
  const bool is_read_only = nbd::is_device_read_only(index);
  const auto have_processes_ended = [&] {
    return lock.find_server() == 0 && lock.try_lock_as_supervisor();
  };
  if (!options.is_forced) {
    wait_until(kExitTimeout,
               [&] { return lock.find_ready_server() != 0 || have_processes_ended(); });
    if (lock.find_ready_server() == 0) {
      return make_error(
          ErrorCode::unavailable,
          "no process serves {}, so it cannot be flushed; run `evac volume attach {}` "
          "first, or add --force",
          path, options.name);
    }
    EVAC_TRY(disconnect_unused_device(index, backend));
  }
  ::unlink(nbd::make_link_path(options.name).c_str());
  if (options.is_forced) EVAC_TRY(nbd::disconnect_device(index));
  // The process releases the volume's ownership before it exits.
  Result<void> release;
  if (!wait_until(kExitTimeout, have_processes_ended)) {
    release = make_error(ErrorCode::timeout, "its process is still waiting for the cluster");
  } else if (!is_read_only) {
    release = check_release(invocation, options.name, backend);
  }
  for (const std::string_view extension : {"fenced", "confirmed"})
    ::unlink(make_state_path(options.name, extension).c_str());
  if (!release) {
    return make_error(release.error().code,
                      "detached {}, but this host can still be the owner of volume '{}': {}", path,
                      options.name, release.error().message);
  }
  print_result(invocation, {{"device", path}}, fmt::format("Detached {}", path));
  return {};
}

}  // namespace

void register_attach_commands(Command volume_group) {
  const auto options = std::make_shared<AttachOptions>();
  const OptionSpecification name{"NAME", "", "Name of the volume", Presence::required};
  volume_group
      .add_command(
          "attach", "Create a block device on this host, and print its path",
          {"mount \"$(evac volume attach scans)\" /srv/scans"},
          [options](Invocation& invocation) { return attach_volume(invocation, *options); })
      .add_option(name, options->name, parse_text)
      .add_flag("--read-only", "Create a read-only device", options->is_read_only)
      .add_flag("--own", "Create the device only if this host can become the owner at once",
                options->takes_ownership)
      .add_flag("--restart",
                "Serve the existing device with the installed program, after an upgrade",
                options->is_restart)
      .add_flag("--foreground", "Serve the device in this process, which nothing restarts",
                options->is_foreground);
  volume_group
      .add_command(
          "detach", "Remove the volume's block device from this host", {"evac volume detach scans"},
          [options](Invocation& invocation) { return detach_volume(invocation, *options); })
      .add_option(name, options->name, parse_text)
      .add_flag("--force", "Detach a device that is in use; its waiting requests fail",
                options->is_forced);
}

}  // namespace evac
