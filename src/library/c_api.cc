#include <algorithm>
#include <array>

#include "evac/client.h"

struct evac_client {
  evacstore::Client handle;
};

struct evac_volume {
  evacstore::Volume handle;
};

namespace {

/// It has no destructor, which would run before the exit handlers.
thread_local std::array<char, 4096> last_error_message;

void set_error_message(std::string_view message) {
  last_error_message[message.copy(last_error_message.data(), last_error_message.size() - 1)] = 0;
}

template <typename T>
evac_status report_status(const evacstore::Result<T>& result) {
  if (result) return EVAC_OK;
  set_error_message(result.error().message);
  return result.error().status;
}

evacstore::Completion make_completion(evac_completion complete, void* context) {
  return [complete, context](const evacstore::Result<void>& result) {
    if (result) return complete(context, EVAC_OK, "");
    complete(context, result.error().status, result.error().message.c_str());
  };
}

}  // namespace

const char* evac_get_error_message() { return last_error_message.data(); }

evac_status evac_open_client(const char* cluster_path, uint32_t flags, uint32_t io_timeout_ms,
                             evac_client** client) {
  *client = nullptr;
  if ((flags & ~EVAC_CLIENT_POLLED) != 0) {
    set_error_message("flags=" + std::to_string(flags) + " has an unknown bit");
    return EVAC_INVALID_ARGUMENT;
  }
  evacstore::ClientOptions options{.is_polled = (flags & EVAC_CLIENT_POLLED) != 0};
  if (io_timeout_ms != 0) options.io_timeout = std::chrono::milliseconds(io_timeout_ms);
  const auto opened = evacstore::Client::open(cluster_path, options);
  if (opened) *client = new evac_client{*opened};
  return report_status(opened);
}

void evac_close_client(evac_client* client) { delete client; }

evac_status evac_poll(evac_client* client, uint64_t timeout_ns, size_t* completion_count) {
  const auto count =
      client->handle.poll(std::chrono::nanoseconds(std::min<uint64_t>(timeout_ns, INT64_MAX)));
  if (completion_count != nullptr) *completion_count = count.value_or(0);
  return report_status(count);
}

evac_status evac_create_volume(evac_client* client, const char* name, uint64_t size_bytes,
                               bool is_shared) {
  return report_status(client->handle.create_volume(name, size_bytes, is_shared));
}

evac_status evac_list_volumes(evac_client* client, evac_volume_visitor visit, void* context) {
  const auto volumes = client->handle.list_volumes();
  if (!volumes) return report_status(volumes);
  for (const evacstore::VolumeInfo& volume : *volumes) {
    visit(context, volume.name.c_str(), volume.size_bytes, volume.is_shared);
  }
  return EVAC_OK;
}

evac_status evac_grow_volume(evac_client* client, const char* name, uint64_t size_bytes) {
  return report_status(client->handle.grow_volume(name, size_bytes));
}

evac_status evac_delete_volume(evac_client* client, const char* name) {
  return report_status(client->handle.delete_volume(name));
}

evac_status evac_open_volume(evac_client* client, const char* name, evac_volume** volume) {
  const auto opened = client->handle.open_volume(name);
  *volume = opened ? new evac_volume{*opened} : nullptr;
  return report_status(opened);
}

void evac_close_volume(evac_volume* volume) { delete volume; }

uint64_t evac_get_volume_size(const evac_volume* volume) { return volume->handle.get_size(); }

bool evac_is_volume_shared(const evac_volume* volume) { return volume->handle.is_shared(); }

evac_status evac_read(evac_volume* volume, uint64_t offset, void* destination, size_t length) {
  return report_status(volume->handle.read(offset, {static_cast<std::byte*>(destination), length}));
}

evac_status evac_write(evac_volume* volume, uint64_t offset, const void* source, size_t length) {
  return report_status(
      volume->handle.write(offset, {static_cast<const std::byte*>(source), length}));
}

evac_status evac_write_zeroes(evac_volume* volume, uint64_t offset, uint64_t length) {
  return report_status(volume->handle.write_zeroes(offset, length));
}

void evac_submit_read(evac_volume* volume, uint64_t offset, void* destination, size_t length,
                      evac_completion complete, void* context) {
  volume->handle.submit_read(offset, {static_cast<std::byte*>(destination), length},
                             make_completion(complete, context));
}

void evac_submit_write(evac_volume* volume, uint64_t offset, const void* source, size_t length,
                       evac_completion complete, void* context) {
  volume->handle.submit_write(offset, {static_cast<const std::byte*>(source), length},
                              make_completion(complete, context));
}

void evac_submit_write_zeroes(evac_volume* volume, uint64_t offset, uint64_t length,
                              evac_completion complete, void* context) {
  volume->handle.submit_write_zeroes(offset, length, make_completion(complete, context));
}
