#pragma once

#include <map>
#include <string>

#include "runtime/runtime.h"
#include "runtime/signal.h"

namespace evac {

inline constexpr Duration kPingInterval = 25ms;
/// A connection with a lower delay is never taken for a fault.
inline constexpr Duration kMinimumLateDelay = 125ms;

/// Compares the delays of the machines that one pool connects to. A delay that few of them have is
/// theirs; one that most have is that of the local link or process.
class PeerMonitor {
 public:
  /// What the connections to one machine have measured.
  class Peer {
   public:
    void record_delay(Duration delay);
    /// Returns the highest recent delay, or nothing if no call was made recently.
    std::optional<Duration> get_peak_delay() const;
    /// Returns the time from the first late round trip to the latest one, if that is recent and no
    /// long interval lay between them.
    Duration get_late_duration() const;

   private:
    /// The peaks of the period that began at `period_start_`, and of the one before it.
    Duration peak_delay_{};
    Duration previous_peak_delay_{};
    TimePoint period_start_ = TimePoint::min();
    TimePoint first_late_time_ = TimePoint::min();
    TimePoint last_late_time_ = TimePoint::min();
  };

  /// Makes connections send pings while they have calls, which resolves delays to tens of
  /// milliseconds. Otherwise only silence between keepalives counts as a delay.
  void enable_pings() { are_pings_enabled_ = true; }
  bool are_pings_enabled() const { return are_pings_enabled_; }
  /// Counts a connection that has calls for the lifetime of the result.
  auto count_active_connection() {
    ++active_count_;
    return ScopeExit([this] { --active_count_; });
  }
  /// Returns the time for which a connection has calls before each ping. It grows with the active
  /// connections, whose pings would otherwise add load whenever the servers become slow.
  Duration get_ping_interval() const;

  /// The reference stays valid. Each loopback port counts as a machine.
  Peer& get_peer(const std::string& address);
  /// Returns the median of the peak delays. The result can be a few milliseconds old.
  Duration get_median_delay();
  bool is_locally_delayed() { return get_median_delay() >= kMinimumLateDelay; }

 private:
  std::map<std::string, Peer> peers_;
  bool are_pings_enabled_ = false;
  int64_t active_count_ = 0;
  Duration median_delay_{};
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace evac
