#pragma once

/* The C interface of libevac. Each function has the contract of its counterpart in evac/client.h;
 * see also docs/guide/library.md. Pointers must not be NULL unless stated otherwise. */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define EVAC_API __attribute__((visibility("default")))

#ifdef __cplusplus
extern "C" {
#endif

typedef enum evac_status {
  EVAC_OK = 0,
  EVAC_INVALID_ARGUMENT = 1,
  EVAC_NOT_FOUND = 2,
  EVAC_ALREADY_EXISTS = 3,
  /* The volume has or had another owner, or this one is fenced. The message says which. */
  EVAC_FENCED = 4,
  EVAC_NO_SPACE = 5,
  /* No intact copy of the data could be read, or the disks failed to store it. */
  EVAC_IO_ERROR = 6,
  /* The cluster did not serve the request in time. Its outcome is unknown. */
  EVAC_UNAVAILABLE = 7,
  EVAC_PERMISSION_DENIED = 8,
} evac_status;

typedef struct evac_client evac_client;
typedef struct evac_volume evac_volume;

/* Flag of evac_open_client: the client has no thread and is driven by evac_poll. */
#define EVAC_CLIENT_POLLED 1U

/* `message` is empty on success, and valid until the callback returns. */
typedef void (*evac_completion)(void* context, evac_status status, const char* message);
typedef void (*evac_volume_visitor)(void* context, const char* name, uint64_t size_bytes,
                                    bool is_shared);

/* Describes the last call of this thread that returned an error; valid until the next one. */
EVAC_API const char* evac_get_error_message(void);

/* An `io_timeout_ms` of 0 selects the default. */
EVAC_API evac_status evac_open_client(const char* cluster_path, uint32_t flags,
                                      uint32_t io_timeout_ms, evac_client** client);
/* Accepts NULL. Open volumes stay usable. */
EVAC_API void evac_close_client(evac_client* client);
/* `completion_count` may be NULL. */
EVAC_API evac_status evac_poll(evac_client* client, uint64_t timeout_ns, size_t* completion_count);

EVAC_API evac_status evac_create_volume(evac_client* client, const char* name, uint64_t size_bytes,
                                        bool is_shared);
EVAC_API evac_status evac_list_volumes(evac_client* client, evac_volume_visitor visit,
                                       void* context);
EVAC_API evac_status evac_grow_volume(evac_client* client, const char* name, uint64_t size_bytes);
EVAC_API evac_status evac_delete_volume(evac_client* client, const char* name);

EVAC_API evac_status evac_open_volume(evac_client* client, const char* name, evac_volume** volume);
/* Accepts NULL. Submitted requests still complete. */
EVAC_API void evac_close_volume(evac_volume* volume);
EVAC_API uint64_t evac_get_volume_size(const evac_volume* volume);
EVAC_API bool evac_is_volume_shared(const evac_volume* volume);

EVAC_API evac_status evac_read(evac_volume* volume, uint64_t offset, void* destination,
                               size_t length);
EVAC_API evac_status evac_write(evac_volume* volume, uint64_t offset, const void* source,
                                size_t length);
EVAC_API evac_status evac_write_zeroes(evac_volume* volume, uint64_t offset, uint64_t length);

EVAC_API void evac_submit_read(evac_volume* volume, uint64_t offset, void* destination,
                               size_t length, evac_completion complete, void* context);
EVAC_API void evac_submit_write(evac_volume* volume, uint64_t offset, const void* source,
                                size_t length, evac_completion complete, void* context);
EVAC_API void evac_submit_write_zeroes(evac_volume* volume, uint64_t offset, uint64_t length,
                                       evac_completion complete, void* context);

#ifdef __cplusplus
}
#endif
