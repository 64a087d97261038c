/* An external I/O engine for fio 3.33 that wraps the engine named by $FIO_INNER_ENGINE and checks
 * every read by the job's `verify` method; see docs/reference/performance.md.
 *
 * fio itself checks every read only in a job that does not write. */

#include <stdlib.h>

#include "fio.h"
#include "verify.h"

static struct ioengine_ops* inner_engine;
static struct ioengine_ops outer_engine;

static int verify_read(struct thread_data* job, struct io_u** request) {
  /* The seed and number of the last write are unknown. The offset and checksums are checked. */
  const struct verify_header* header = (*request)->buf;
  (*request)->rand_seed = header->rand_seed;
  (*request)->numberio = header->numberio;
  return verify_io_u(job, request);
}

static enum fio_q_status queue_request(struct thread_data* job, struct io_u* request) {
  if (request->ddir == DDIR_READ) {
    /* A read that transfers nothing must not pass with the buffer's previous contents. */
    ((struct verify_header*)request->buf)->magic = 0;
    request->end_io = verify_read;
  }
  return inner_engine->queue(job, request);
}

/* fio looks this symbol up by name, and reports an engine that stays null. */
void get_ioengine(struct ioengine_ops** engine) {
  static struct thread_data loader;
  loader.o.ioengine = getenv("FIO_INNER_ENGINE");
  if (loader.o.ioengine == NULL) {
    log_err("verify: set FIO_INNER_ENGINE to the name or path of an engine\n");
    return;
  }
  if (inner_engine == NULL) inner_engine = load_ioengine(&loader);
  if (inner_engine == NULL) return;
  outer_engine = *inner_engine;
  outer_engine.queue = queue_request;
  *engine = &outer_engine;
}
