#pragma once

#include "net/rpc/peer_monitor.h"
#include "runtime/semaphore.h"

namespace evac {

/// Limits the attempts that a client has in flight. Further requests wait here instead of in the
/// network, where they would delay keepalives and the traffic of other clients.
///
/// The limit grows while attempts are fast, returns to kBaseLimit while they are slow, and falls
/// below that only while the link is congested. See journal/client-overload.md.
class AttemptLimiter {
 public:
  static constexpr size_t kMinimumLimit = 8;
  static constexpr size_t kBaseLimit = 64;
  /// A higher limit gained no throughput.
  static constexpr size_t kMaximumLimit = 256;

  explicit AttemptLimiter(PeerMonitor& peers) : peers_(peers) {}

  Task<Semaphore::Permit> acquire_permit() { return permits_.acquire(); }
  /// Call it for a successful attempt, before its permit is released.
  void record_latency(Duration latency);
  size_t get_limit() const { return static_cast<size_t>(limit_); }

 private:
  PeerMonitor& peers_;
  Semaphore permits_{kBaseLimit};
  double limit_ = kBaseLimit;
  TimePoint decrease_time_ = TimePoint::min();
};

}  // namespace evac
