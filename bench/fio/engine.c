/* An external I/O engine for fio 3.33 on libevac; see docs/guide/library.md.
 *
 * Each job has one polled client, so fio's own thread sends and receives. The file name of a job is
 * the name of its volume. */

#include <stdlib.h>
#include <string.h>

#include "evac/evac.h"
#include "fio.h"
#include "optgroup.h"

#define NANOSECONDS_PER_SECOND 1000000000ULL

struct evac_engine_options {
  /* fio stores its job pointer in the first field. */
  void* job;
  char* cluster_path;
};

struct evac_engine {
  evac_client* client;
  /* The first `reported_count` requests were returned by the last call of get_events. */
  struct io_u** completed;
  unsigned completed_count;
  unsigned reported_count;
};

static int to_errno(evac_status status) {
  switch (status) {
    case EVAC_OK:
      return 0;
    case EVAC_INVALID_ARGUMENT:
      return EINVAL;
    case EVAC_NOT_FOUND:
      return ENOENT;
    case EVAC_NO_SPACE:
      return ENOSPC;
    case EVAC_FENCED:
    case EVAC_PERMISSION_DENIED:
      return EPERM;
    default:
      return EIO;
  }
}

/* Returns 0 on success; otherwise prints the message and fails the job. */
static int check_status(struct thread_data* job, evac_status status) {
  if (status == EVAC_OK) return 0;
  log_err("evac: %s\n", evac_get_error_message());
  td_verror(job, to_errno(status), "evac");
  return 1;
}

static int open_client(struct thread_data* job, evac_client** client) {
  const struct evac_engine_options* options = job->eo;
  const char* path = options->cluster_path ? options->cluster_path : getenv("EVAC_CLUSTER");
  if (path != NULL) return check_status(job, evac_open_client(path, EVAC_CLIENT_POLLED, 0, client));
  log_err("evac: no cluster selected: pass --cluster=PATH or set EVAC_CLUSTER\n");
  td_verror(job, EINVAL, "evac");
  return 1;
}

/* Can run before fio forks the job, so it uses a client of its own. */
static int read_volume_sizes(struct thread_data* job) {
  evac_client* client = NULL;
  int result = open_client(job, &client);
  for (unsigned index = 0; result == 0 && index < job->files_index; ++index) {
    struct fio_file* file = job->files[index];
    evac_volume* volume = NULL;
    result = check_status(job, evac_open_volume(client, file->file_name, &volume));
    if (result == 0) file->real_file_size = evac_get_volume_size(volume);
    evac_close_volume(volume);
  }
  evac_close_client(client);
  return result;
}

static int start_engine(struct thread_data* job) {
  struct evac_engine* engine = calloc(1, sizeof *engine);
  job->io_ops_data = engine;
  if (engine == NULL) return 1;
  engine->completed = (struct io_u**)calloc(job->o.iodepth, sizeof(struct io_u*));
  return engine->completed == NULL ? 1 : open_client(job, &engine->client);
}

/* fio opens and closes a file for each pass; the volume stays open until the job ends. */
static int open_volume(struct thread_data* job, struct fio_file* file) {
  if (file->engine_data != NULL) return 0;
  const struct evac_engine* engine = job->io_ops_data;
  evac_volume* volume = NULL;
  const int result = check_status(job, evac_open_volume(engine->client, file->file_name, &volume));
  file->engine_data = volume;
  return result;
}

static void stop_engine(struct thread_data* job) {
  struct evac_engine* engine = job->io_ops_data;
  if (engine == NULL) return;
  for (unsigned index = 0; job->files != NULL && index < job->files_index; ++index) {
    evac_close_volume(job->files[index]->engine_data);
    job->files[index]->engine_data = NULL;
  }
  evac_close_client(engine->client);
  free((void*)engine->completed);
  free(engine);
  job->io_ops_data = NULL;
}

static void complete_request(void* context, evac_status status, const char* message) {
  struct io_u* request = context;
  struct evac_engine* engine = request->engine_data;
  if (status != EVAC_OK) log_err("evac: %s\n", message);
  request->error = to_errno(status);
  engine->completed[engine->completed_count++] = request;
}

static enum fio_q_status queue_request(struct thread_data* job, struct io_u* request) {
  fio_ro_check(job, request);
  evac_volume* volume = request->file->engine_data;
  request->engine_data = job->io_ops_data;
  switch (request->ddir) {
    case DDIR_READ:
      evac_submit_read(volume, request->offset, request->xfer_buf, request->xfer_buflen,
                       complete_request, request);
      return FIO_Q_QUEUED;
    case DDIR_WRITE:
      evac_submit_write(volume, request->offset, request->xfer_buf, request->xfer_buflen,
                        complete_request, request);
      return FIO_Q_QUEUED;
    case DDIR_TRIM:
      evac_submit_write_zeroes(volume, request->offset, request->xfer_buflen, complete_request,
                               request);
      return FIO_Q_QUEUED;
    default:
      /* Every completed write is durable. */
      request->error = ddir_sync(request->ddir) ? 0 : EINVAL;
      return FIO_Q_COMPLETED;
  }
}

static int get_events(struct thread_data* job, unsigned minimum_count, unsigned maximum_count,
                      const struct timespec* timeout) {
  struct evac_engine* engine = job->io_ops_data;
  engine->completed_count -= engine->reported_count;
  memmove((void*)engine->completed, (void*)(engine->completed + engine->reported_count),
          engine->completed_count * sizeof(struct io_u*));
  if (minimum_count == 0) evac_poll(engine->client, 0, NULL);
  const uint64_t timeout_ns =
      timeout ? timeout->tv_sec * NANOSECONDS_PER_SECOND + timeout->tv_nsec : UINT64_MAX;
  for (size_t count = 1; count > 0 && engine->completed_count < minimum_count;) {
    evac_poll(engine->client, timeout_ns, &count);
  }
  engine->reported_count =
      engine->completed_count < maximum_count ? engine->completed_count : maximum_count;
  return (int)engine->reported_count;
}

static struct io_u* get_event(struct thread_data* job, int index) {
  const struct evac_engine* engine = job->io_ops_data;
  return engine->completed[index];
}

static struct fio_option engine_options[] = {
    {.name = "cluster",
     .lname = "evacstore cluster",
     .type = FIO_OPT_STR_STORE,
     .off1 = offsetof(struct evac_engine_options, cluster_path),
     .help = "Local cluster directory or client configuration file (default: $EVAC_CLUSTER)",
     .category = FIO_OPT_C_ENGINE,
     .group = FIO_OPT_G_INVALID},
    {.name = NULL},
};

/* fio looks this symbol up by name. */
struct ioengine_ops ioengine = {
    .name = "evac",
    .version = FIO_IOOPS_VERSION,
    .flags = FIO_DISKLESSIO | FIO_NOEXTEND | FIO_NODISKUTIL | FIO_NO_OFFLOAD,
    .setup = read_volume_sizes,
    .init = start_engine,
    .open_file = open_volume,
    .queue = queue_request,
    .getevents = get_events,
    .event = get_event,
    .cleanup = stop_engine,
    .options = engine_options,
    .option_struct_size = sizeof(struct evac_engine_options),
};
