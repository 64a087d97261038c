#pragma once

#include <map>
#include <optional>
#include <string>

#include "net/rpc/late_share.h"
#include "runtime/runtime.h"
#include "runtime/signal.h"

namespace evac {

inline constexpr Duration kPingInterval = 25ms;
/// A connection with a lower delay is never taken for a fault.
inline constexpr Duration kMinimumLateDelay = 125ms;
/// Bounds PeerMonitor::get_tolerated_delay, so that a write leaves a silent server within 1 s.
inline constexpr Duration kMaximumToleratedDelay = 500ms;

/// The highest of the delays that were recorded in the last one to two periods.
class PeakDelay {
 public:
  explicit PeakDelay(Duration period) : period_(period) {}

  void record_delay(Duration delay);
  /// Returns nothing if no delay was recorded in that time.
  std::optional<Duration> get_peak() const;

 private:
  Duration period_;
  /// The peaks of the period that began at `period_start_`, and of the one before it.
  Duration peak_{};
  Duration previous_peak_{};
  TimePoint period_start_ = TimePoint::min();
};

/// Compares the delays of the machines that one pool connects to. A delay that few of them have is
/// theirs; one that most have is that of the local link or process.
class PeerMonitor {
 public:
  /// What the connections to one machine have measured.
  class Peer {
   public:
    Peer();

    /// `delay` can be the age of a ping that is never answered.
    void record_delay(Duration delay);
    /// For a ping that was answered after `delay`.
    void record_round_trip(Duration delay);
    /// Returns the highest recent delay, or nothing if no call was made recently.
    std::optional<Duration> get_peak_delay() const { return delays_.get_peak(); }
    /// Its memory is longer than that of `get_peak_delay`.
    Duration get_peak_round_trip() const { return round_trips_.get_peak().value_or(0s); }
    /// Returns the time from the first delay of kMaximumToleratedDelay or more to the latest one,
    /// if that is recent and no long interval lay between them.
    Duration get_late_duration() const;
    LateShare& get_late_share() { return late_share_; }
    const LateShare& get_late_share() const { return late_share_; }

   private:
    LateShare late_share_;
    PeakDelay delays_;
    PeakDelay round_trips_;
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
  /// connections, whose pings would otherwise add load whenever the servers become slow, and with
  /// the delay that is tolerated of every peer, which needs no finer resolution.
  Duration get_ping_interval();

  /// The reference stays valid. Each loopback port counts as a machine.
  Peer& get_peer(const std::string& address);
  /// Returns the median of the peak delays. The result can be a few milliseconds old.
  Duration get_median_delay();
  bool is_locally_delayed() { return get_median_delay() >= kMinimumLateDelay; }
  /// Returns the delay up to which `peer` is expected to answer after all: a multiple of the
  /// longest recent round trip to it, or to at least two machines. It is 0 on a quiet network,
  /// and for a chronically late peer.
  Duration get_tolerated_delay(const Peer& peer);
  /// True if `peer` has been late for most of the recent time, and few other machines have.
  bool is_chronically_late(const Peer& peer);

 private:
  void update_statistics();

  std::map<std::string, Peer> peers_;
  bool are_pings_enabled_ = false;
  int64_t active_count_ = 0;
  Duration median_delay_{};
  /// The second highest of the machines' peak round trips.
  Duration shared_round_trip_{};
  bool are_late_peers_outliers_ = false;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace evac
