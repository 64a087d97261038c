#include "nbd/kernel/kernel_device.h"

#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <sstream>

#include "base/ids.h"

namespace evac::nbd {
namespace {

constexpr uint64_t kSectorSize = 512;
constexpr Duration kReconnectTimeout = 365 * 24h;
/// The kernel resends a request of a lost connection only when the request's timer expires. Each
/// expiry on a live connection costs a line in its log.
constexpr Duration kResendInterval = 2s;
/// The kernel rounds a request's timer up to a whole second.
constexpr Duration kResendTimerSlack = 2s;
/// A request is not in flight between the expiry of its timer and its next transmission.
constexpr Duration kRequeueTime = 300ms;

int store_index(nl_msg* reply, void* index) {
  if (nlattr* attribute = nlmsg_find_attr(nlmsg_hdr(reply), GENL_HDRLEN, NBD_ATTR_INDEX)) {
    *static_cast<uint32_t*>(index) = nla_get_u32(attribute);
  }
  return NL_OK;
}

/// Returns the device index of the reply, if there is one.
Result<uint32_t> send_command(uint8_t command, const std::function<void(nl_msg*)>& add_attributes) {
  const std::unique_ptr<nl_sock, decltype(&nl_socket_free)> socket(nl_socket_alloc(),
                                                                   nl_socket_free);
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message(nlmsg_alloc(), nlmsg_free);
  EVAC_CHECK(socket && message);
  const int family =
      genl_connect(socket.get()) == 0 ? genl_ctrl_resolve(socket.get(), NBD_GENL_FAMILY_NAME) : -1;
  if (family < 0) {
    return make_error(ErrorCode::not_found, "the kernel has no NBD driver; run `modprobe nbd`");
  }
  genlmsg_put(message.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family, 0, 0, command, 0);
  add_attributes(message.get());
  uint32_t index = 0;
  nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, store_index, &index);
  int status = nl_send_auto(socket.get(), message.get());
  if (status >= 0) status = nl_wait_for_ack(socket.get());
  if (status >= 0) return index;
  return make_error(ErrorCode::io_error, "the NBD driver refused command={}: {}; see `dmesg`",
                    command, nl_geterror(status));
}

Result<void> reconfigure_device(uint32_t index, const std::string& backend,
                                const std::function<void(nl_msg*)>& add_attributes) {
  EVAC_TRY(send_command(NBD_CMD_RECONFIGURE, [&](nl_msg* message) {
    nla_put_u32(message, NBD_ATTR_INDEX, index);
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str());
    add_attributes(message);
  }));
  return {};
}

/// Returns an empty string if the device lacks the attribute.
std::string read_attribute(uint32_t index, std::string_view name) {
  std::string value;
  std::getline(std::ifstream(fmt::format("/sys/block/nbd{}/{}", index, name)), value);
  return value;
}

/// Writes only a changed value, because a write can wait for the device's requests.
Result<void> write_attribute(uint32_t index, std::string_view name, uint64_t value) {
  if (read_attribute(index, name) == std::to_string(value)) return {};
  const std::string path = fmt::format("/sys/block/nbd{}/{}", index, name);
  if (std::ofstream(path) << value << std::flush) return {};
  return make_system_error(ErrorCode::io_error, "write " + path, errno);
}

void add_socket(nl_msg* message, const FileDescriptor& socket) {
  nlattr* sockets = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, socket.get());
  nla_nest_end(message, item);
  nla_nest_end(message, sockets);
}

}  // namespace

std::string make_device_path(uint32_t index) { return fmt::format("/dev/nbd{}", index); }

bool is_device_read_only(uint32_t index) { return read_attribute(index, "ro") == "1"; }

uint64_t read_device_size(uint32_t index) {
  return std::strtoull(read_attribute(index, "size").c_str(), nullptr, 10) * kSectorSize;
}

std::string read_device_backend(uint32_t index) { return read_attribute(index, "backend"); }

size_t count_device_writes(uint32_t index) {
  size_t read_count = 0;
  size_t write_count = 0;
  std::istringstream(read_attribute(index, "inflight")) >> read_count >> write_count;
  return write_count;
}

Duration get_uncounted_write_time(uint32_t index) {
  // Without statistics, the kernel counts no request.
  return read_attribute(index, "queue/iostats") == "0" ? kResendInterval + kResendTimerSlack
                                                       : kRequeueTime;
}

std::optional<uint32_t> find_device(const std::string& prefix) {
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block", ignored_error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with("nbd")) continue;
    const uint32_t index = std::stoul(name.substr(3));
    if (read_device_backend(index).starts_with(prefix)) return index;
  }
  return std::nullopt;
}

Result<uint32_t> create_device(const DeviceConfiguration& configuration,
                               const FileDescriptor& socket) {
  return send_command(NBD_CMD_CONNECT, [&](nl_msg* message) {
    add_socket(message, socket);
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, configuration.backend.c_str());
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, configuration.size_bytes);
    nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, kSectorSize);
    nla_put_u64(message, NBD_ATTR_TIMEOUT, 0);
    nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kReconnectTimeout / 1s);
    // Every acknowledged write is durable, so the device needs no flushes.
    nla_put_u64(message, NBD_ATTR_SERVER_FLAGS,
                NBD_FLAG_HAS_FLAGS |
                    (configuration.is_read_only ? NBD_FLAG_READ_ONLY : NBD_FLAG_SEND_TRIM));
  });
}

Result<void> reconnect_device(uint32_t index, const std::string& backend,
                              const FileDescriptor& socket) {
  return reconfigure_device(index, backend, [&](nl_msg* message) { add_socket(message, socket); });
}

Result<void> set_disconnect_on_close(uint32_t index, const std::string& backend, bool is_enabled) {
  return reconfigure_device(index, backend, [&](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_CLIENT_FLAGS, is_enabled ? NBD_CFLAG_DISCONNECT_ON_CLOSE : 0);
  });
}

Result<void> resize_device(uint32_t index, const std::string& backend, uint64_t size_bytes) {
  return reconfigure_device(index, backend, [&](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size_bytes);
  });
}

Result<void> shorten_resend_interval(uint32_t index) {
  // NBD_ATTR_TIMEOUT would also close a live connection at each expiry.
  return write_attribute(index, "queue/io_timeout", kResendInterval / 1ms);
}

Result<void> set_maximum_request_size(uint32_t index, size_t size_bytes) {
  return write_attribute(index, "queue/max_sectors_kb", size_bytes / kKiB);
}

Result<void> disconnect_device(uint32_t index) {
  EVAC_TRY(send_command(NBD_CMD_DISCONNECT,
                        [&](nl_msg* message) { nla_put_u32(message, NBD_ATTR_INDEX, index); }));
  return {};
}

}  // namespace evac::nbd
