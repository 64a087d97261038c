#include "etcd/launcher/start_decision.h"

#include <algorithm>
#include <tuple>

#include "etcd/launcher/etcd_member.h"

namespace evac {
namespace {

bool is_empty(const MemberReport& report) { return report.log.position == LogPosition{}; }

bool has_five_configured_members(const StartEvidence& evidence) {
  return evidence.peers.size() + 1 == kLargeEtcdMemberCount;
}

/// While a cluster grows, two configured members are empty and not yet voters. Leaving out one of
/// those would protect nothing.
bool is_some_empty_peer_a_voter(const StartEvidence& evidence) {
  if (!has_five_configured_members(evidence) || evidence.own.has_seen_five_members) return true;
  size_t empty_count = 0;
  for (const PeerState& peer : evidence.peers) {
    if (!peer.report) continue;
    if (peer.report->has_seen_five_members) return true;
    empty_count += is_empty(*peer.report) ? 1 : 0;
  }
  return empty_count > kLargeEtcdMemberCount - kSmallEtcdMemberCount;
}

/// The order is strict, so the lowest of the stopped members never starts by this rule.
bool is_ahead_of(const StartEvidence& evidence, const PeerState& peer) {
  if (!peer.report || is_empty(evidence.own)) return false;
  if (is_empty(*peer.report)) return is_some_empty_peer_a_voter(evidence);
  const LogSummary& own_log = evidence.own.log;
  const LogSummary& peer_log = peer.report->log;
  // Without the peer's vote, three of five could elect a second leader in the peer's term.
  if (has_five_configured_members(evidence) && peer_log.current_term > own_log.current_term) {
    return false;
  }
  return std::tie(own_log.position, own_log.current_term, evidence.name) >
         std::tie(peer_log.position, peer_log.current_term, peer.name);
}

StartDecision compare_positions(const StartEvidence& evidence) {
  const auto has_equal_log = [&](const PeerState& peer) {
    return peer.report && peer.report->log.position == evidence.own.log.position;
  };
  if (std::ranges::all_of(evidence.peers, has_equal_log)) {
    if (!is_empty(evidence.own)) return StartDecision::resume;
    // New members start in name order: one that starts together with another waits 1 s for it.
    const auto permits_bootstrap = [&](const PeerState& peer) {
      return peer.name > evidence.name || peer.running_view || evidence.has_leader_expired;
    };
    return std::ranges::all_of(evidence.peers, permits_bootstrap) ? StartDecision::bootstrap
                                                                  : StartDecision::wait;
  }
  const bool are_all_stopped = std::ranges::all_of(
      evidence.peers, [](const PeerState& peer) { return peer.report.has_value(); });
  if (!are_all_stopped && !evidence.has_leader_expired) return StartDecision::wait;
  return std::ranges::any_of(evidence.peers, std::bind_front(is_ahead_of, std::cref(evidence)))
             ? StartDecision::resume
             : StartDecision::wait;
}

}  // namespace

StartDecision decide_start(const StartEvidence& evidence) {
  const auto has_own_cluster_id = [&](const PeerState& peer) {
    return peer.report && peer.report->log.cluster_id == evidence.own.log.cluster_id;
  };
  const size_t agreeing_count = 1 + std::ranges::count_if(evidence.peers, has_own_cluster_id);
  StartEvidence comparable = evidence;
  for (PeerState& peer : comparable.peers) {
    if (!peer.report || is_empty(*peer.report) || is_empty(evidence.own) ||
        has_own_cluster_id(peer)) {
      continue;
    }
    // The log of another cluster counts as empty, if a quorum agrees that it is the other one.
    if (agreeing_count < get_etcd_quorum(evidence.peers.size() + 1)) return StartDecision::wait;
    peer.report.emplace();
  }
  return compare_positions(comparable);
}

std::string choose_bootstrap_token(const StartEvidence& evidence) {
  const PeerState& first = *std::ranges::min_element(evidence.peers, {}, &PeerState::name);
  EVAC_CHECK(first.report.has_value());
  return first.name < evidence.name ? first.report->bootstrap_token : evidence.own.bootstrap_token;
}

}  // namespace evac
