#include "nbd/kernel/attachment.h"

#include <fcntl.h>
#include <sys/socket.h>

#include "base/log.h"
#include "client/volume_handle.h"
#include "nbd/kernel/kernel_device.h"
#include "nbd/transmission.h"
#include "net/tcp.h"

namespace evac::nbd {
namespace {

/// The default would split a large request into many wake-ups.
constexpr int kSocketBufferSize = 4 * kMiB;

std::string make_backend_prefix(const std::string& volume_name) {
  return fmt::format("evacstore {} ", volume_name);
}

/// Returns the kernel's end and the non-blocking one of this process.
Result<std::pair<FileDescriptor, FileDescriptor>> create_socket_pair() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error(ErrorCode::io_error, "socketpair", errno);
  }
  for (const int end : ends) {
    ::setsockopt(end, SOL_SOCKET, SO_SNDBUFFORCE, &kSocketBufferSize, sizeof kSocketBufferSize);
  }
  ::fcntl(ends[1], F_SETFL, O_NONBLOCK);
  return std::pair(FileDescriptor(ends[0]), FileDescriptor(ends[1]));
}

Task<void> follow_growth(VolumeClient& client, VolumeHandle& volume, uint32_t device_index,
                         DeviceConfiguration configuration) {
  while (true) {
    co_await sleep_for(kSessionReportInterval);
    const uint64_t size_bytes = client.get_latest_size(volume.get_record().id);
    if (size_bytes <= configuration.size_bytes) continue;
    volume.raise_size(size_bytes);
    const uint64_t previous_size = std::exchange(configuration.size_bytes, size_bytes);
    if (const Result<void> resized = reconfigure_device(device_index, configuration); !resized) {
      log_message(LogLevel::warning, "cannot grow the device: cause={}", resized.error().message);
      configuration.size_bytes = previous_size;
    }
  }
}

}  // namespace

std::filesystem::path make_link_path(const std::string& volume_name) {
  return std::filesystem::path(kAttachmentDirectory) / volume_name;
}

std::optional<uint32_t> find_attached_device(const std::string& volume_name) {
  return find_device(make_backend_prefix(volume_name));
}

Task<Result<void>> serve_attachment(VolumeClient& client, const std::string& volume_name,
                                    bool is_read_only) {
  const std::shared_ptr<Volume> opened =
      EVAC_CO_TRY(co_await client.open_volume(volume_name, {.is_read_only = is_read_only}));
  auto& volume = dynamic_cast<VolumeHandle&>(*opened);
  // With the creation id, the device never continues on another volume of the same name.
  const DeviceConfiguration configuration{
      fmt::format("{}{}", make_backend_prefix(volume_name), volume.get_record().creation_id),
      volume.get_size(), volume.is_read_only()};
  auto [kernel_end, own_end] = EVAC_CO_TRY(create_socket_pair());
  std::optional<uint32_t> device_index = find_attached_device(volume_name);
  if (device_index) {
    EVAC_CO_TRY(reconfigure_device(*device_index, configuration, kernel_end));
  } else {
    device_index = EVAC_CO_TRY(create_device(configuration, kernel_end));
  }
  kernel_end = FileDescriptor();
  if (const Result<void> shortened = shorten_resend_interval(*device_index); !shortened) {
    log_message(LogLevel::warning, "a restart of this process will stall requests: cause={}",
                shortened.error().message);
  }
  const std::string device_path = make_device_path(*device_index);
  if (::symlink(device_path.c_str(), make_link_path(volume_name).c_str()) != 0 && errno != EEXIST) {
    co_return make_system_error(ErrorCode::io_error,
                                "symlink " + make_link_path(volume_name).string(), errno);
  }
  log_message(LogLevel::info, "serving device: volume={} device={} pid={}", volume_name,
              device_path, ::getpid());

  TcpStream stream(std::move(own_end));
  TaskScope follower;
  follower.spawn(follow_growth(client, volume, *device_index, configuration));
  co_return co_await serve_requests(stream, volume, {});
}

}  // namespace evac::nbd
