#include "net/rpc/peer_monitor.h"

#include "base/outlier.h"
#include "net/network.h"
#include "net/socket_owner.h"

namespace evac {
namespace {

constexpr Duration kMedianLifetime = 20ms;
/// A delay is remembered for one to two periods.
constexpr Duration kMemoryPeriod = 2s;
/// A pool sends about this many pings in kPingInterval at most; see journal/scale-out.md.
constexpr int64_t kPingsPerInterval = 20;
constexpr Duration kMaximumPingInterval = 250ms;

}  // namespace

void PeerMonitor::Peer::record_delay(Duration delay) {
  const TimePoint now = get_now();
  if (now - kMemoryPeriod >= period_start_) {
    previous_peak_delay_ = get_peak_delay().value_or(Duration(0));
    peak_delay_ = {};
    period_start_ = now;
  }
  peak_delay_ = std::max(peak_delay_, delay);
  if (delay < kMinimumLateDelay) return;
  if (now - kMemoryPeriod >= last_late_time_) first_late_time_ = now - delay;
  last_late_time_ = now;
}

std::optional<Duration> PeerMonitor::Peer::get_peak_delay() const {
  const TimePoint now = get_now();
  if (now - 2 * kMemoryPeriod >= period_start_) return std::nullopt;
  return now - kMemoryPeriod >= period_start_ ? peak_delay_
                                              : std::max(peak_delay_, previous_peak_delay_);
}

Duration PeerMonitor::Peer::get_late_duration() const {
  return get_now() - kMemoryPeriod >= last_late_time_ ? Duration(0)
                                                      : last_late_time_ - first_late_time_;
}

PeerMonitor::Peer& PeerMonitor::get_peer(const std::string& address) {
  const Result<HostPort> parsed = parse_address(address);
  return peers_[parsed && !is_loopback_address(address) ? parsed->host : address];
}

Duration PeerMonitor::get_ping_interval() const {
  return std::clamp(active_count_ * kPingInterval / kPingsPerInterval, kPingInterval,
                    kMaximumPingInterval);
}

Duration PeerMonitor::get_median_delay() {
  if (get_now() < expiry_time_) return median_delay_;
  std::vector<Duration> delays;
  for (const auto& [name, peer] : peers_) {
    if (const std::optional<Duration> delay = peer.get_peak_delay()) delays.push_back(*delay);
  }
  expiry_time_ = get_now() + kMedianLifetime;
  return median_delay_ = find_median_delay(delays);
}

}  // namespace evac
