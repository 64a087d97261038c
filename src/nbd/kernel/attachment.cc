#include "nbd/kernel/attachment.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <atomic>
#include <csignal>
#include <future>

#include "base/log.h"
#include "client/volume_handle.h"
#include "map/ownership.h"
#include "map/volume_reference.h"
#include "nbd/kernel/device_identity.h"
#include "nbd/kernel/kernel_device.h"
#include "nbd/transmission.h"
#include "net/tcp.h"

namespace evac::nbd {
namespace {

namespace fs = std::filesystem;

/// The default would split a large request into many wake-ups.
constexpr int kSocketBufferSize = 4 * kMiB;
constexpr Duration kDeviceCallPollInterval = 5ms;
constexpr Duration kFencePollInterval = 500ms;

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

/// Runs `call`, which can wait for the device's requests, while this thread serves them. The kernel
/// accepts no new connection until it returns, so SIGTERM is deferred for that long.
Task<Result<void>> run_device_call(std::function<Result<void>()> call) {
  static std::atomic<bool> is_termination_requested = false;
  const auto previous_handler = std::signal(SIGTERM, [](int) { is_termination_requested = true; });
  const ScopeExit restore_handler([&] {
    std::ignore = std::signal(SIGTERM, previous_handler);
    if (is_termination_requested) std::ignore = std::raise(SIGTERM);
  });
  std::future<Result<void>> result = std::async(std::launch::async, std::move(call));
  while (result.wait_for(0s) != std::future_status::ready) {
    co_await sleep_for(kDeviceCallPollInterval);
  }
  co_return result.get();
}

Task<void> maintain_device(VolumeClient& client, VolumeHandle& volume, RequestTracker& requests,
                           uint32_t index, std::string backend, std::function<void()> on_ready) {
  const Result<void> shortened =
      co_await run_device_call([&] { return shorten_resend_interval(index); });
  if (!shortened) {
    log_message(LogLevel::warning, "a restart of this process will stall requests: cause={}",
                shortened.error().message);
  }
  const Result<void> enlarged = co_await run_device_call(
      [&] { return set_maximum_request_size(index, kMaximumRangeBlocks * kBlockSize); });
  if (!enlarged) {
    log_message(LogLevel::warning, "the kernel will split large requests: cause={}",
                enlarged.error().message);
  }
  on_ready();
  while (true) {
    co_await sleep_for(kSessionReportInterval);
    const uint64_t size_bytes = client.get_latest_size(volume.get_record().id);
    if (size_bytes <= read_device_size(index)) continue;
    // A kill while the resize waits for a request deadlocks the kernel, so none may be stalled.
    co_await requests.wait_for_present_requests();
    volume.raise_size(size_bytes);
    const Result<void> resized =
        co_await run_device_call([&] { return resize_device(index, backend, size_bytes); });
    if (!resized) {
      log_message(LogLevel::warning, "cannot grow the device: cause={}", resized.error().message);
    }
  }
}

Task<void> report_fence(const VolumeSession& session, std::function<void()> on_fenced) {
  while (session.can_write()) co_await sleep_for(kFencePollInterval);
  log_message(LogLevel::warning, "the device can no longer write: volume={} owner='{}'",
              session.get_record().name, session.get_record().owner);
  on_fenced();
}

Task<void> report_confirmations(VolumeSession& session, std::function<void()> on_confirmed) {
  while (true) {
    if (co_await session.confirm_record() && session.can_write()) on_confirmed();
    co_await sleep_for(kSessionReportInterval);
  }
}

/// Also removes the links that a former device with the same path has left.
Result<void> link_device(const std::string& volume_name, const fs::path& device_path) {
  const fs::path link_path = make_link_path(volume_name);
  std::error_code ignored_error;
  for (const auto& link : fs::directory_iterator(kAttachmentDirectory, ignored_error)) {
    const bool leads_to_device = fs::read_symlink(link, ignored_error) == device_path;
    if (leads_to_device != (link.path() == link_path)) fs::remove(link, ignored_error);
  }
  if (::symlink(device_path.c_str(), link_path.c_str()) == 0 || errno == EEXIST) return {};
  return make_system_error(ErrorCode::io_error, "symlink " + link_path.string(), errno);
}

/// Opens the volume of the existing device with `identity`, or sets that for a new device.
Task<Result<std::shared_ptr<Volume>>> open_device_volume(VolumeClient& client,
                                                         const AttachmentOptions& options,
                                                         std::optional<DeviceIdentity>& identity) {
  const auto lookup =
      EVAC_CO_TRY(co_await client.get_controllers().call(make_lookup_request(options.volume_name)));
  // The kernel would accept smaller writes into its cache, and drop them at the writeback.
  if (!identity && lookup.volume.is_shared && !options.is_read_only) {
    co_return make_error(ErrorCode::invalid_argument,
                         "shared volume '{}' takes only whole {}-byte blocks, which a block device "
                         "cannot ensure; attach it with --read-only, or write through a gateway",
                         options.volume_name, kBlockSize);
  }
  const bool is_new_device = !identity;
  if (is_new_device) identity = make_device_identity(lookup.cluster, lookup.volume);
  EVAC_CO_TRY(check_device_volume(format_backend(*identity), lookup));
  if (options.takes_ownership && !is_new_device && !options.is_restart) {
    EVAC_CO_TRY(check_device_owner(format_backend(*identity), lookup.volume));
  }
  // A refusal creates no device, so the map need not record the token of each attempt.
  const bool needs_token = options.takes_ownership && is_new_device;
  // The attachment's lock admits one process for each device.
  const OpenOptions open_options{
      .is_read_only = options.is_read_only,
      .volume_uuid = compute_volume_uuid(lookup.cluster.id, lookup.volume),
      .token = needs_token ? SessionToken() : identity->get_token(),
      .is_local_token = true};
  const auto volume = EVAC_CO_TRY(co_await client.open_volume(options.volume_name, open_options));
  if (needs_token) {
    identity->binding.value().token =
        dynamic_cast<VolumeHandle&>(*volume).get_session().get_token();
  }
  co_return volume;
}

Task<Result<void>> serve_device(VolumeClient& client, VolumeHandle& volume,
                                const AttachmentOptions& options, std::optional<uint32_t> index,
                                const std::string& backend) {
  auto [kernel_end, own_end] = EVAC_CO_TRY(create_socket_pair());
  DeviceWriteOrder write_order(index.has_value());
  if (index) {
    EVAC_CO_TRY(reconnect_device(*index, backend, kernel_end));
  } else {
    if (options.takes_ownership) EVAC_CO_TRY(co_await volume.acquire_writer());
    index =
        EVAC_CO_TRY(create_device({backend, volume.get_size(), volume.is_read_only()}, kernel_end));
  }
  kernel_end = FileDescriptor();
  const std::string device_path = make_device_path(*index);
  if (!options.is_restart) EVAC_CO_TRY(link_device(options.volume_name, device_path));
  log_message(LogLevel::info, "serving device: volume={} device={} pid={}", options.volume_name,
              device_path, ::getpid());

  TcpStream stream(std::move(own_end));
  RequestTracker requests;
  TaskScope maintenance;
  maintenance.spawn(write_order.wait_for_resent_writes(std::bind_front(count_device_writes, *index),
                                                       get_uncounted_write_time(*index)));
  maintenance.spawn(maintain_device(client, volume, requests, *index, backend, options.on_ready));
  if (!volume.is_read_only()) {
    maintenance.spawn(report_fence(volume.get_session(), options.on_fenced));
    maintenance.spawn(report_confirmations(volume.get_session(), options.on_confirmed));
  }
  co_return co_await serve_requests(
      stream, volume, {}, {.request_tracker = &requests, .device_write_order = &write_order});
}

}  // namespace

std::filesystem::path make_link_path(const std::string& volume_name) {
  return std::filesystem::path(kAttachmentDirectory) / volume_name;
}

bool has_link(const std::string& volume_name) {
  std::error_code ignored_error;
  return fs::is_symlink(make_link_path(volume_name), ignored_error);
}

std::optional<uint32_t> find_attached_device(const std::string& volume_name) {
  return find_device(make_backend_prefix(volume_name));
}

OpenVolumeRequest make_lookup_request(const std::string& volume_name) {
  return {.name = volume_name, .is_read_only = true};
}

Result<void> check_device_volume(const std::string& backend,
                                 const OpenVolumeRequest::Response& lookup) {
  if (EVAC_TRY(parse_backend(backend)).matches_volume(lookup.cluster, lookup.volume)) return {};
  return make_error(ErrorCode::not_found,
                    "another volume is attached under the name '{0}'; run `evac volume detach {0}`",
                    lookup.volume.name);
}

Result<void> check_device_owner(const std::string& backend, const VolumeRecord& volume) {
  if (is_unreleased_writer(volume, EVAC_TRY(parse_backend(backend)).get_token().id)) return {};
  return make_error(ErrorCode::conflict,
                    "volume '{0}' is already attached, but that device does not own it; run `evac "
                    "volume detach {0}` before `attach --own`",
                    volume.name);
}

Task<Result<void>> serve_attachment(Network& network, VolumeClientOptions client_options,
                                    AttachmentOptions options) {
  const fs::path link_path = make_link_path(options.volume_name);
  const std::optional<uint32_t> index = find_attached_device(options.volume_name);
  if (!index) ::unlink(link_path.c_str());
  if (options.is_restart && !has_link(options.volume_name)) co_return {};
  std::optional<DeviceIdentity> identity;
  if (index) identity = EVAC_CO_TRY(parse_backend(read_device_backend(*index)));
  const auto cluster = std::make_shared<ClusterBinding>();
  if (identity && identity->binding) cluster->bind_cluster(identity->binding->cluster_id);
  VolumeClient client(network, client_options, cluster);

  const auto volume = co_await open_device_volume(client, options, identity);
  if (!volume) {
    // Requests fail, as they did before the restart, instead of waiting forever.
    if (options.is_restart && volume.error().code == ErrorCode::not_found && index &&
        find_attached_device(options.volume_name) == index) {
      ::unlink(link_path.c_str());
      EVAC_CO_TRY(disconnect_device(*index));
    }
    co_return std::unexpected(volume.error());
  }
  EVAC_CO_TRY(co_await serve_device(client, dynamic_cast<VolumeHandle&>(**volume), options, index,
                                    format_backend(*identity)));
  ::unlink(link_path.c_str());
  co_return co_await client.complete_releases();
}

}  // namespace evac::nbd
