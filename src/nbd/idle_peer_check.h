#pragma once

#include "nbd/socket_state.h"

namespace evac::nbd {

inline constexpr Duration kKeepaliveInterval = 1s;

/// Decides without sending data that a peer had its socket open at `start_time`. A closed socket
/// also answers keepalive probes, but it has data or a FIN to send. So the peer must stay
/// reachable, and send neither, for longer than its retransmission timeout can be.
class IdlePeerCheck {
 public:
  explicit IdlePeerCheck(TimePoint start_time)
      : idle_start_time_(start_time), sample_time_(start_time) {}

  /// Returns true once the socket is known to have been open.
  bool record_sample(TimePoint now, const ReceiveState& state) {
    const Duration sample_interval = now - std::exchange(sample_time_, now);
    if (state.has_input || state.time_since_segment + sample_interval > kKeepaliveTimeout) {
      idle_start_time_ = now;
    }
    const TimePoint data_time = now - state.time_since_data;
    idle_start_time_ = std::max(idle_start_time_, data_time);
    // The timeout doubles, so it grows by at most the duration of an outage since `data_time`.
    const Duration backoff = std::min(idle_start_time_ - data_time, kMaximumRetransmissionTimeout);
    return now - state.time_since_segment >= idle_start_time_ + backoff + kMinimumIdleTime;
  }

 private:
  static constexpr Duration kKeepaliveTimeout = kKeepaliveInterval + 800ms;
  static constexpr Duration kMinimumIdleTime = 2s;
  static constexpr Duration kMaximumRetransmissionTimeout = 120s;

  TimePoint idle_start_time_;
  TimePoint sample_time_;
};

}  // namespace evac::nbd
