#pragma once

#include <functional>

#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace evac {

/// Returns the number of sockets that one of `limiter_count` ConnectionLimiters allows, so that
/// their clients together take at most two thirds of `descriptor_limit`.
size_t compute_connection_limit(size_t descriptor_limit, size_t limiter_count);

/// Bounds the sockets of one pool by closing those that have been idle longest. All limiters of a
/// process share two thirds of its soft RLIMIT_NOFILE: at 1,024, that holds a connection to each
/// of 600 servers, and a handshake for one request in six cuts throughput tenfold. See
/// journal/connection-limit.md.
class ConnectionLimiter {
 public:
  /// Is linked while the connection is established and has no call.
  struct IdleConnection : ListHook {
    /// Must destroy the connection's Permit.
    std::function<void()> close;
    /// True if another connection carries the calls that this one did.
    std::function<bool()> is_redundant;
  };
  struct Releaser {
    void operator()(ConnectionLimiter* limiter) const {
      --limiter->connection_count_;
      limiter->became_available_.notify_all();
    }
  };
  using Permit = std::unique_ptr<ConnectionLimiter, Releaser>;

  ConnectionLimiter();
  ConnectionLimiter(const ConnectionLimiter&) = delete;
  ~ConnectionLimiter();

  /// Exceeds the limit by one if no connection becomes idle within 100 ms, because a busy or hung
  /// server must not block the requests to others.
  Task<Permit> acquire_permit();
  void mark_idle(IdleConnection& connection);
  /// True once half of the limit has been in use.
  bool should_share_connections() const { return should_share_connections_; }

 private:
  static void close_connection(IdleConnection& connection);
  /// Returns false if more than `maximum_count` connections remain.
  bool close_idle_connections(size_t maximum_count);
  /// Closes redundant connections, and follows a limit that falls or was exceeded.
  Task<void> enforce_limit();

  size_t connection_count_ = 0;
  bool should_share_connections_ = false;
  IntrusiveList<IdleConnection> idle_connections_;
  Semaphore turn_{1};
  Signal became_available_;
  TaskScope enforcement_;
};

}  // namespace evac
