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

StartDecision compare_positions(const StartEvidence& evidence) {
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

}  // namespace

StartDecision decide_start(const StartEvidence& evidence) {
  StartEvidence comparable = evidence;
  const uint64_t own_id = evidence.log.cluster_id;
  for (PeerState& peer : comparable.peers) {
    if (evidence.log.position == LogPosition{} || peer.stopped_position == LogPosition{} ||
        peer.cluster_id == 0 || peer.cluster_id == own_id) {
      continue;
    }
    // The log of another cluster counts as empty, if two members agree that it is the other one.
    if (std::ranges::count(evidence.peers, own_id, &PeerState::cluster_id) == 0) {
      return StartDecision::wait;
    }
    peer.stopped_position = LogPosition{};
  }
  return compare_positions(comparable);
}

std::string choose_bootstrap_token(const StartEvidence& evidence) {
  if (std::ranges::any_of(evidence.peers, &std::string::empty, &PeerState::bootstrap_token))
    return "";
  const PeerState& first = *std::ranges::min_element(evidence.peers, {}, &PeerState::name);
  return first.name < evidence.name ? first.bootstrap_token : evidence.bootstrap_token;
}

}  // namespace evac
