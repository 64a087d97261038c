#pragma once

#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/time.h"

/// The devices of Linux's NBD driver, controlled through its netlink interface.
namespace evac::nbd {

struct DeviceConfiguration {
  /// The kernel refuses to reconfigure a device that was created with another backend.
  std::string backend;
  uint64_t size_bytes = 0;
  bool is_read_only = false;
};

std::string make_device_path(uint32_t index);
bool is_device_read_only(uint32_t index);
uint64_t read_device_size(uint32_t index);
std::string read_device_backend(uint32_t index);
/// Returns the number of writes and trims that the driver has sent on any connection, and that have
/// no reply.
size_t count_device_writes(uint32_t index);
/// Returns a time within which the kernel sends each write that `count_device_writes` omits, unless
/// the device's queue is full.
Duration get_uncounted_write_time(uint32_t index);
/// Returns the index of a connected device whose backend starts with `prefix`.
std::optional<uint32_t> find_device(const std::string& prefix);

/// Creates a device that sends its requests to `socket`, and returns its index. Its requests never
/// time out, and wait while it has no connection.
Result<uint32_t> create_device(const DeviceConfiguration& configuration,
                               const FileDescriptor& socket);
/// Replaces the lost connection.
Result<void> reconnect_device(uint32_t index, const std::string& backend,
                              const FileDescriptor& socket);
Result<void> disconnect_device(uint32_t index);
/// While this is enabled, the last close of the device disconnects it.
Result<void> set_disconnect_on_close(uint32_t index, const std::string& backend, bool is_enabled);

// The kernel can make the following functions wait for the device's outstanding requests, so the
// thread that serves those must not call them.

Result<void> resize_device(uint32_t index, const std::string& backend, uint64_t size_bytes);
/// Lowers from 30 s the time until the kernel sends a request of a lost connection to the next one.
Result<void> shorten_resend_interval(uint32_t index);
/// Lets the kernel send requests of up to `size_bytes`. The driver's default is 128 KiB.
Result<void> set_maximum_request_size(uint32_t index, size_t size_bytes);

}  // namespace evac::nbd
