#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/log.h"
#include "config/text_file.h"
#include "map/names.h"
#include "nbd/gateway.h"
#include "nbd/kernel/attachment.h"
#include "nbd/kernel/kernel_device.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kRestartDelay = 200ms;
constexpr Duration kExitTimeout = 30s;

struct AttachOptions {
  std::string name;
  bool is_read_only = false;
  bool is_foreground = false;
  bool is_restart = false;
  bool is_forced = false;
};

fs::path make_state_path(const std::string& name, std::string_view extension) {
  return fs::path(nbd::kAttachmentDirectory)
      .replace_filename(fmt::format("{}.{}", name, extension));
}

bool has_link(const std::string& name) {
  std::error_code ignored_error;
  return fs::is_symlink(nbd::make_link_path(name), ignored_error);
}

/// The processes of an attachment hold the lock of this file.
Result<FileDescriptor> open_lock_file(const std::string& name) {
  EVAC_TRY(validate_name("volume", name, kMaximumVolumeNameLength));
  if (::geteuid() != 0) {
    return make_error(ErrorCode::permission_denied, "only root can attach and detach volumes");
  }
  std::error_code ignored_error;
  fs::create_directories(nbd::kAttachmentDirectory, ignored_error);
  const fs::path path = make_state_path(name, "lock");
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT, 0600));
  if (file.is_valid()) return file;
  return make_system_error(ErrorCode::io_error, "open " + path.string(), errno);
}

bool try_lock(const FileDescriptor& file) { return ::flock(file.get(), LOCK_EX | LOCK_NB) == 0; }

/// The serving process also holds a record lock, which tells its pid. Returns 0 if there is none.
pid_t find_serving_process(const FileDescriptor& lock_file) {
  struct flock lock{.l_type = F_WRLCK};
  return ::fcntl(lock_file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

Result<void> serve_device(const ClientConfig& config, const AttachOptions& options,
                          const FileDescriptor& lock_file) {
  if (struct flock lock{.l_type = F_WRLCK}; ::fcntl(lock_file.get(), F_SETLK, &lock) != 0) {
    return make_error(ErrorCode::conflict, "pid={} already serves volume '{}'",
                      find_serving_process(lock_file), options.name);
  }
  configure_log("attachment", LogLevel::info);
  // The kernel needs this process to free memory, so it must neither wait for that nor be killed.
  ::prctl(PR_SET_IO_FLUSHER, 1UL, 0UL, 0UL, 0UL);
  std::ofstream("/proc/self/oom_score_adj") << -1000;
  // A link without a device means that the device was detached while no process served it.
  if (!has_link(options.name) || nbd::find_attached_device(options.name)) {
    EventLoop loop;
    ClusterNetwork network(config.security, config.controllers);
    VolumeClient client(network, {config.controllers, GatewayOptions().client.io_timeout});
    EVAC_TRY(loop.run(nbd::serve_attachment(client, options.name, options.is_read_only)));
  }
  ::unlink(nbd::make_link_path(options.name).c_str());
  return {};
}

/// Restarts the serving process for as long as the device exists. It runs `program` by its path, so
/// a restart after an upgrade starts the new version.
[[noreturn]] void run_supervisor(const std::string& program, const std::string& cluster_path,
                                 const AttachOptions& options, const FileDescriptor& lock_file) {
  constexpr int kLockDescriptor = STDERR_FILENO + 1;
  ::setsid();
  const int log = ::open(make_state_path(options.name, "log").c_str(),
                         O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600);
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(log, STDOUT_FILENO);
  ::dup2(log, STDERR_FILENO);
  ::dup2(lock_file.get(), kLockDescriptor);
  ::close_range(kLockDescriptor + 1, ~0U, 0);
  std::ignore = ::chdir("/");
  for (int status = 0;; std::this_thread::sleep_for(kRestartDelay)) {
    if (::fork() == 0) {
      ::execl(program.c_str(), program.c_str(), "volume", "attach", options.name.c_str(),
              "--cluster", cluster_path.c_str(), "--foreground",
              options.is_read_only ? "--read-only" : nullptr, nullptr);
      std::_Exit(EXIT_FAILURE);
    }
    ::wait(&status);
    if (!has_link(options.name)) std::_Exit(EXIT_SUCCESS);
  }
}

Result<void> start_supervisor(const std::string& cluster_path, const AttachOptions& options,
                              const FileDescriptor& lock_file) {
  if (!nbd::find_attached_device(options.name)) ::unlink(nbd::make_link_path(options.name).c_str());
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(ErrorCode::io_error, "fork", errno);
  if (pid == 0)
    run_supervisor(fs::read_symlink("/proc/self/exe"), cluster_path, options, lock_file);
  for (; !has_link(options.name); std::this_thread::sleep_for(kPollInterval)) {
    if (::waitpid(pid, nullptr, WNOHANG) == 0) continue;
    std::string cause;
    std::ifstream log(make_state_path(options.name, "log"));
    for (std::string line; std::getline(log, line);) cause = line;
    return make_error(ErrorCode::io_error, "cannot attach volume '{}': {}", options.name, cause);
  }
  return {};
}

Result<uint32_t> find_device_index(const std::string& name) {
  if (const std::optional<uint32_t> index = nbd::find_attached_device(name)) return *index;
  return make_error(ErrorCode::not_found, "volume '{}' is not attached to this host", name);
}

/// Returns once the supervisor has started another process, or has turned out to be gone.
Result<void> end_serving_process(const std::string& name, const FileDescriptor& lock_file) {
  EVAC_TRY(find_device_index(name));
  const pid_t old_pid = find_serving_process(lock_file);
  if (old_pid > 0) ::kill(old_pid, SIGTERM);
  for (Duration waited{}; waited < kExitTimeout; waited += kPollInterval) {
    const pid_t pid = find_serving_process(lock_file);
    if ((pid != 0 && pid != old_pid) || try_lock(lock_file)) return {};
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ErrorCode::timeout, "no new process serves volume '{}'; see {}", name,
                    make_state_path(name, "log").string());
}

Result<void> attach_volume(Invocation& invocation, const AttachOptions& options) {
  const ClientConfig config = EVAC_TRY(invocation.load_client_config());
  const FileDescriptor lock_file = EVAC_TRY(open_lock_file(options.name));
  if (options.is_foreground) return serve_device(config, options, lock_file);
  if (options.is_restart) EVAC_TRY(end_serving_process(options.name, lock_file));
  if (try_lock(lock_file)) {
    EVAC_TRY(start_supervisor(fs::absolute(EVAC_TRY(invocation.get_cluster_path())), options,
                              lock_file));
  }
  const uint32_t index = EVAC_TRY(find_device_index(options.name));
  const std::string path = nbd::make_device_path(index);
  if (options.is_read_only && !nbd::is_device_read_only(index)) {
    return make_error(ErrorCode::conflict, "volume '{}' is already attached for writing as {}",
                      options.name, path);
  }
  print_result(invocation,
               {{"device", path},
                {"link", nbd::make_link_path(options.name)},
                {"read_only", nbd::is_device_read_only(index)}},
               path);
  return {};
}

Result<void> flush_unused_device(const std::string& path) {
  const FileDescriptor device(::open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (!device.is_valid() && errno == EBUSY) {
    return make_error(ErrorCode::conflict, "{} is in use; unmount it, or add --force", path);
  }
  if (::fsync(device.get()) == 0) return {};
  return make_system_error(ErrorCode::io_error, "cannot flush " + path, errno);
}

Result<void> detach_volume(Invocation& invocation, const AttachOptions& options) {
  const FileDescriptor lock_file = EVAC_TRY(open_lock_file(options.name));
  const uint32_t index = EVAC_TRY(find_device_index(options.name));
  const std::string path = nbd::make_device_path(index);
  if (!options.is_forced) EVAC_TRY(flush_unused_device(path));
  EVAC_TRY(nbd::disconnect_device(index));
  // The process releases the volume's ownership before it exits.
  for (Duration waited{}; !try_lock(lock_file) && waited < kExitTimeout; waited += kPollInterval) {
    std::this_thread::sleep_for(kPollInterval);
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
