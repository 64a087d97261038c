#include "net/rpc/peer_monitor.h"

#include "base/outlier.h"
#include "net/network.h"
#include "net/socket_owner.h"

namespace evac {
namespace {

constexpr Duration kMedianLifetime = 20ms;
/// A delay is remembered for one to two periods.
constexpr Duration kMemoryPeriod = 2s;
/// Longer, because a false alarm costs more than a write that waits for kMaximumToleratedDelay.
constexpr Duration kRoundTripMemoryPeriod = 30s;
/// A ping meets only a part of a stall, and the next stall can be longer.
constexpr int kToleranceFactor = 3;
/// A pool sends about this many pings in kPingInterval at most; see journal/scale-out.md.
constexpr int64_t kPingsPerInterval = 20;
/// The interval is this fraction of the tolerated delay; see journal/small-packets.md.
constexpr int kPingsPerTolerance = 5;
constexpr Duration kMaximumPingInterval = 250ms;
/// If more than one machine, and more than one in this many, is often late, the cause can be local
/// or common, and the others could not take their extents.
constexpr size_t kPeersPerLatePeer = 8;

}  // namespace

void PeakDelay::record_delay(Duration delay) {
  if (const TimePoint now = get_now(); now - period_ >= period_start_) {
    previous_peak_ = get_peak().value_or(Duration(0));
    peak_ = {};
    period_start_ = now;
  }
  peak_ = std::max(peak_, delay);
}

std::optional<Duration> PeakDelay::get_peak() const {
  const TimePoint now = get_now();
  if (now - 2 * period_ >= period_start_) return std::nullopt;
  return now - period_ >= period_start_ ? peak_ : std::max(peak_, previous_peak_);
}

PeerMonitor::Peer::Peer() : delays_(kMemoryPeriod), round_trips_(kRoundTripMemoryPeriod) {}

void PeerMonitor::Peer::record_delay(Duration delay) {
  delays_.record_delay(delay);
  if (delay < kMaximumToleratedDelay) return;
  const TimePoint now = get_now();
  if (now - kMemoryPeriod >= last_late_time_) first_late_time_ = now - delay;
  last_late_time_ = now;
}

void PeerMonitor::Peer::record_round_trip(Duration delay) {
  round_trips_.record_delay(delay);
  if (delay >= kMinimumLateDelay) late_share_.start_test();
}

Duration PeerMonitor::Peer::get_late_duration() const {
  return get_now() - kMemoryPeriod >= last_late_time_ ? Duration(0)
                                                      : last_late_time_ - first_late_time_;
}

PeerMonitor::Peer& PeerMonitor::get_peer(const std::string& address) {
  const Result<HostPort> parsed = parse_address(address);
  return peers_[parsed && !is_loopback_address(address) ? parsed->host : address];
}

Duration PeerMonitor::get_ping_interval() {
  update_statistics();
  const Duration jitter_interval =
      std::min(kToleranceFactor * shared_round_trip_, kMaximumToleratedDelay) / kPingsPerTolerance;
  return std::clamp(std::max(active_count_ * kPingInterval / kPingsPerInterval, jitter_interval),
                    kPingInterval, kMaximumPingInterval);
}

Duration PeerMonitor::get_median_delay() {
  update_statistics();
  return median_delay_;
}

Duration PeerMonitor::get_tolerated_delay(const Peer& peer) {
  update_statistics();
  if (is_chronically_late(peer)) return {};
  return std::min(kToleranceFactor * std::max(peer.get_peak_round_trip(), shared_round_trip_),
                  kMaximumToleratedDelay);
}

bool PeerMonitor::is_chronically_late(const Peer& peer) {
  update_statistics();
  return are_late_peers_outliers_ && peer.get_late_share().is_confirmed();
}

void PeerMonitor::update_statistics() {
  if (get_now() < expiry_time_) return;
  expiry_time_ = get_now() + kMedianLifetime;
  std::vector<Duration> delays;
  Duration highest_round_trip{};
  shared_round_trip_ = {};
  size_t late_count = 0;
  for (const auto& [name, peer] : peers_) {
    if (const std::optional<Duration> delay = peer.get_peak_delay()) delays.push_back(*delay);
    late_count += peer.get_late_share().is_probable() ? 1 : 0;
    const Duration round_trip = peer.get_peak_round_trip();
    shared_round_trip_ = std::max(shared_round_trip_, std::min(round_trip, highest_round_trip));
    highest_round_trip = std::max(highest_round_trip, round_trip);
  }
  are_late_peers_outliers_ = delays.size() > 2 * late_count &&
                             (late_count == 1 || delays.size() >= kPeersPerLatePeer * late_count);
  median_delay_ = find_median_delay(delays);
}

}  // namespace evac
