#include "etcd/launcher/start_decision.h"

#include <algorithm>
#include <tuple>

namespace evac {
namespace {

/// The order is total, so the lowest of the stopped members never starts by this rule.
bool is_ahead_of(const StartEvidence& evidence, const PeerState& peer) {
  return peer.stopped_position && evidence.log.position != LogPosition{} &&
         std::tie(evidence.log.position, evidence.name) >
             std::tie(*peer.stopped_position, peer.name);
}

}  // namespace

StartDecision decide_start(const StartEvidence& evidence) {
  const auto& [first, second] = evidence.peers;
  const LogPosition position = evidence.log.position;
  if (first.stopped_position == position && second.stopped_position == position) {
    if (position != LogPosition{}) return StartDecision::resume;
    // New members start in name order: one that starts together with another waits 1 s for it.
    const auto permits_bootstrap = [&](const PeerState& peer) {
      return peer.name > evidence.name || peer.running_view || evidence.has_leader_expired;
    };
    return std::ranges::all_of(evidence.peers, permits_bootstrap) ? StartDecision::bootstrap
                                                                  : StartDecision::wait;
  }
  const bool are_all_stopped = first.stopped_position && second.stopped_position;
  if (!are_all_stopped && !evidence.has_leader_expired) return StartDecision::wait;
  if (is_ahead_of(evidence, first) || is_ahead_of(evidence, second)) return StartDecision::resume;
  return StartDecision::wait;
}

}  // namespace evac
