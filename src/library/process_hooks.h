#pragma once

#include <cstdint>

/// Follows the forks and the exit of the process that has loaded the library.
namespace evacstore {

/// Changes in a forked child. Unlike getpid, it needs no system call.
uint64_t get_fork_count();

/// The end of the calling thread would otherwise do this, under a lock and outside a ForkGuard.
void release_openssl_thread_state();

/// True once the process has run OPENSSL_cleanup, after which the library's threads stop at their
/// next use of OpenSSL. `exit` runs it if OpenSSL was in use before the library was loaded.
bool is_openssl_stopped();

}  // namespace evacstore
