#include "base/fork_guard.h"

#include <pthread.h>

namespace evac {
namespace {

/// Preferring the writer keeps overlapping scopes from starving a fork.
pthread_rwlock_t lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
thread_local unsigned scope_depth = 0;

}  // namespace

ForkGuard::ForkGuard() {
  if (scope_depth++ == 0) ::pthread_rwlock_rdlock(&lock);
}

ForkGuard::~ForkGuard() {
  if (--scope_depth == 0) ::pthread_rwlock_unlock(&lock);
}

void ForkGuard::block_other_threads() {
  if (scope_depth++ == 0) ::pthread_rwlock_wrlock(&lock);
}

void ForkGuard::unblock_in_parent() {
  if (--scope_depth == 0) ::pthread_rwlock_unlock(&lock);
}

void ForkGuard::unblock_in_child() {
  // The lock records the thread id of its writer, which differs in the child.
  if (--scope_depth == 0) lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
}

}  // namespace evac
