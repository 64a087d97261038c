#pragma once

#include "base/time.h"

namespace evac {

/// Decides when an event loop polls instead of sleeping. Wake-ups are half of the latency of one
/// request, but limit only a **serial client**, which sends each request when the last one has
/// completed. Such a client polls, and asks the servers that it uses most to do the same. Every
/// other load leaves all threads sleeping, as does EVAC_BUSY_POLL=0. See journal/device-path.md.
class BusyPollPolicy {
 public:
  /// How long one reason to poll lasts.
  static constexpr Duration kPollDuration = 50ms;

  /// Records a completed request of this thread's client.
  void record_request(TimePoint end_time, Duration latency);
  bool has_serial_client(TimePoint now) const { return now < serial_end_time_; }
  /// Records that a serial client has asked this thread to poll.
  void record_poll_hint(TimePoint now) { hint_end_time_ = now + kPollDuration; }

  bool should_poll(TimePoint now) const;
  /// Suspends polling if the thread had to share its core. Call it only while polling, with the
  /// CPU time that the thread has used since it started.
  void record_cpu_time(TimePoint now, Duration cpu_time);

 private:
  TimePoint last_request_end_time_;
  uint32_t serial_request_count_ = 0;
  TimePoint serial_end_time_;
  TimePoint hint_end_time_;
  TimePoint backoff_end_time_;

  TimePoint sample_time_;
  Duration sample_cpu_time_{};
  /// The end of the polling that was due at the last call of record_cpu_time.
  TimePoint sampled_poll_end_time_;
};

}  // namespace evac
