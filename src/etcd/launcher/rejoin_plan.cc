#include "etcd/launcher/rejoin_plan.h"

#include <algorithm>

#include "etcd/launcher/etcd_member.h"

namespace evac {
namespace {

using Action = RejoinStep::Action;

/// Longer than a launcher's step, in which it can be about to add a voter.
constexpr Duration kFifthVoterTimeout = 1s;
/// Longer than that and the start of a joining etcd.
constexpr Duration kIdleTimeout = 5s;

/// True if no other launcher is about to take a step.
bool is_idle(const RejoinEvidence& evidence) { return evidence.idle_duration >= kIdleTimeout; }

const MemberEntry* find_member(const RejoinEvidence& evidence, const std::string& peer_url) {
  const auto member = std::ranges::find(evidence.members, peer_url, &MemberEntry::peer_url);
  return member != evidence.members.end() ? &*member : nullptr;
}

bool has_four_voters(const RejoinEvidence& evidence) {
  return evidence.members.size() == kLargeEtcdMemberCount - 1;
}

/// A joining etcd exits if the first peer that it reaches lists other members than its arguments.
/// Two that join together wait for each other's version forever, so they start in URL order.
bool can_start(const RejoinEvidence& evidence) {
  if (has_four_voters(evidence) && evidence.idle_duration < kFifthVoterTimeout) return false;
  return std::ranges::all_of(evidence.peers, [&](const PeerState& peer) {
    const MemberEntry* member = find_member(evidence, peer.peer_url);
    if (member == nullptr) return true;
    if (peer.running_view) {
      return std::ranges::is_permutation(*peer.running_view, evidence.members, {}, &MemberEntry::id,
                                         &MemberEntry::id);
    }
    if (member->has_started) return true;
    return peer.is_waiting ? peer.peer_url > evidence.own_peer_url : is_idle(evidence);
  });
}

/// True if a change could make the etcd of another member exit, or its launcher start over.
bool is_peer_joining(const RejoinEvidence& evidence) {
  return !is_idle(evidence) && std::ranges::any_of(evidence.peers, [&](const PeerState& peer) {
    const MemberEntry* member = find_member(evidence, peer.peer_url);
    return member != nullptr && !member->has_started;
  });
}

/// While a cluster grows, three launchers can find themselves absent from two voters. If more than
/// one added itself, the two would no longer be a quorum.
bool can_become_third_voter(const RejoinEvidence& evidence) {
  if (evidence.peers.size() + 1 == kSmallEtcdMemberCount) return true;
  return is_idle(evidence) && std::ranges::none_of(evidence.peers, [&](const PeerState& peer) {
           return peer.is_waiting && peer.peer_url < evidence.own_peer_url;
         });
}

/// Adds the fifth voter in place of its launcher, once that has had the time to do so.
RejoinStep plan_missing_peer(const RejoinEvidence& evidence) {
  for (const PeerState& peer : evidence.peers) {
    if (is_idle(evidence) && find_member(evidence, peer.peer_url) == nullptr) {
      return {Action::add, {.peer_url = peer.peer_url}};
    }
  }
  return {};
}

}  // namespace

RejoinStep plan_rejoin_step(const RejoinEvidence& evidence) {
  const MemberEntry* own = find_member(evidence, evidence.own_peer_url);
  if (own == nullptr) {
    const bool must_wait =
        is_peer_joining(evidence) ||
        (evidence.members.size() < kSmallEtcdMemberCount && !can_become_third_voter(evidence));
    if (must_wait && !evidence.was_member) return {};
    return {Action::add, {.peer_url = evidence.own_peer_url}};
  }
  const auto marked = std::ranges::find_if(evidence.members, &MemberEntry::is_marked_for_removal);
  if (marked != evidence.members.end()) {
    return has_four_voters(evidence) ? plan_missing_peer(evidence)
                                     : RejoinStep{Action::remove, *marked};
  }
  if (own->id == evidence.added_id) return {can_start(evidence) ? Action::start : Action::wait};
  if (has_four_voters(evidence)) return plan_missing_peer(evidence);
  if (is_peer_joining(evidence)) return {};
  return {Action::mark_for_removal, *own};
}

std::optional<std::vector<MemberEntry>> find_fourth_voter_view(RejoinEvidence evidence) {
  const auto peer = std::ranges::find_if(
      evidence.peers, [](const PeerState& state) { return state.running_view.has_value(); });
  if (peer == evidence.peers.end() || evidence.added_id == 0) return std::nullopt;
  evidence.members = *peer->running_view;
  evidence.idle_duration = kFifthVoterTimeout;
  if (!has_four_voters(evidence) || plan_rejoin_step(evidence).action != Action::start)
    return std::nullopt;
  return evidence.members;
}

bool can_reach_quorum(const RejoinEvidence& evidence) {
  const size_t running_count = std::ranges::count_if(evidence.peers, [&](const PeerState& peer) {
    return peer.running_view && find_member(evidence, peer.peer_url) != nullptr;
  });
  const bool is_member = find_member(evidence, evidence.own_peer_url) != nullptr;
  return running_count >= get_etcd_quorum(evidence.members.size() + (is_member ? 0 : 1));
}

}  // namespace evac
