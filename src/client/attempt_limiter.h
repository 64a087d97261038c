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

  /// Serves the oldest operation first, so that a retry does not wait for a backlog once more.
  Task<Semaphore::Permit> acquire_permit(TimePoint operation_start) {
    const bool is_free = waiters_.empty() && permits_.get_used_count() < get_limit();
    return is_free ? permits_.acquire() : wait_for_permit(operation_start);
  }
  /// Call it for a successful attempt, before its permit is released.
  void record_latency(Duration latency);
  /// Returns the recent peak of the mean latency, counted only while many attempts are in flight.
  Duration get_saturated_latency() const { return saturation_.get_peak_delay().value_or(0s); }
  size_t get_limit() const { return static_cast<size_t>(limit_); }

 private:
  Task<Semaphore::Permit> wait_for_permit(TimePoint operation_start);

  PeerMonitor& peers_;
  /// An operation joins the queue of `permits_` once it is the first here.
  std::multimap<TimePoint, Signal> waiters_;
  Semaphore permits_{kBaseLimit};
  Duration saturated_latency_{};
  /// A connection that stalls takes all permits, which makes the last other attempts fast.
  PeerMonitor::Peer saturation_;
  double limit_ = kBaseLimit;
  TimePoint decrease_time_ = TimePoint::min();
};

}  // namespace evac
