#include "library/process_hooks.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>

#include "base/buffer.h"
#include "base/fork_guard.h"
#include "base/thread.h"
#include "net/stream_sockets.h"
#include "runtime/worker_pool.h"

namespace evacstore {
namespace {

using evac::ForkGuard;

uint64_t fork_count = 0;
std::atomic<bool> has_cleanup_started = false;

[[gnu::constructor]] void install_hooks() {
  // A child that is forked during the initialization of a static variable would wait for it.
  evac::Buffer::allocate(1);
  evac::get_zero_block();
  evac::initialize_worker_pool();
  // Static destructors of the application may still close volumes.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit([] {
    has_cleanup_started = true;
    ForkGuard::block_other_threads();
  });
  ::pthread_atfork(ForkGuard::block_other_threads, ForkGuard::unblock_in_parent, [] {
    ForkGuard::unblock_in_child();
    evac::close_inherited_stream_sockets();
    evac::Thread::record_fork();
    ++fork_count;
  });
}

}  // namespace

uint64_t get_fork_count() { return fork_count; }

void release_openssl_thread_state() {
  const ForkGuard guard;
  OPENSSL_thread_stop();
}

bool is_openssl_stopped() { return has_cleanup_started; }

}  // namespace evacstore
