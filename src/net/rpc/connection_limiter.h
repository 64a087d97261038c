#pragma once

#include <functional>

#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace evac {

/// Returns the number of sockets that one of `limiter_count` ConnectionLimiters allows, so that
/// their clients together take less than half of `descriptor_limit`.
size_t compute_connection_limit(size_t descriptor_limit, size_t limiter_count);

/// Bounds the sockets of one pool by closing those that have been idle longest. All limiters of a
/// process share half of its soft RLIMIT_NOFILE.
class ConnectionLimiter {
 public:
  /// Is linked while the connection is established and has no call.
  struct IdleConnection : ListHook {
    /// Must destroy the connection's Permit.
    std::function<void()> close;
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
  /// True once a connection has had to wait or close for the limit.
  bool has_reached_limit() const { return has_reached_limit_; }

 private:
  /// Returns false if more than `maximum_count` connections remain.
  bool close_idle_connections(size_t maximum_count);
  /// Follows a limit that falls, or that was exceeded.
  Task<void> enforce_limit();

  size_t connection_count_ = 0;
  bool has_reached_limit_ = false;
  IntrusiveList<IdleConnection> idle_connections_;
  Semaphore turn_{1};
  Signal became_available_;
  TaskScope enforcement_;
};

}  // namespace evac
