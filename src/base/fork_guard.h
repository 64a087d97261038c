#pragma once

namespace evac {

/// Marks a scope that can hold a process-wide lock, such as one of OpenSSL's, which a forked child
/// would inherit locked. Starting a thread needs one too: glibc frees the thread-local storage of a
/// reused stack, and the child would free it again. Scopes may nest, and must neither suspend nor
/// allocate a Buffer.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ~ForkGuard();

  /// Waits until no other thread is in a scope, and blocks those that enter one.
  static void block_other_threads();
  /// Each ends block_other_threads.
  static void unblock_in_parent();
  static void unblock_in_child();
};

}  // namespace evac
