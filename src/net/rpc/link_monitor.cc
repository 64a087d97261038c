#include "net/rpc/link_monitor.h"

#include "net/network.h"
#include "net/socket_owner.h"

namespace evac {
namespace {

constexpr Duration kAssessmentLifetime = 20ms;
/// How long a late answer makes the link suspect.
constexpr Duration kDelayWindow = 2s;
constexpr Duration kActivityWindow = 1s;
/// One peer alone can be late for reasons of its own.
constexpr size_t kMinimumPeerCount = 2;
/// The link is congested if one in this many active peers has answered late.
constexpr size_t kCongestionDivisor = 8;

}  // namespace

LinkMonitor::Peer& LinkMonitor::get_peer(const std::string& address) {
  const Result<HostPort> parsed = parse_address(address);
  return peers_[parsed && !is_loopback_address(address) ? parsed->host : address];
}

LinkMonitor::Condition LinkMonitor::get_condition() {
  if (get_now() >= expiry_time_) {
    condition_ = assess_peers();
    expiry_time_ = get_now() + kAssessmentLifetime;
  }
  return condition_;
}

LinkMonitor::Condition LinkMonitor::assess_peers() const {
  const TimePoint now = get_now();
  size_t delayed_count = 0;
  size_t active_count = 0;
  size_t active_delayed_count = 0;
  size_t late_count = 0;
  for (const auto& [name, peer] : peers_) {
    if (peer.late_answer_time > now - kDelayWindow) ++delayed_count;
    if (peer.active_time <= now - kActivityWindow) continue;
    ++active_count;
    if (peer.late_answer_time > now - kActivityWindow) ++active_delayed_count;
    if (peer.late_time > std::max(peer.late_answer_time, now - kActivityWindow)) ++late_count;
  }
  const bool has_delays = delayed_count >= kMinimumPeerCount;
  const bool is_mostly_late = late_count >= kMinimumPeerCount && 2 * late_count > active_count;
  return {.has_delays = has_delays,
          .is_suspect = has_delays || is_mostly_late,
          .is_congested = active_delayed_count >=
                          std::max(kMinimumPeerCount, active_count / kCongestionDivisor)};
}

}  // namespace evac
