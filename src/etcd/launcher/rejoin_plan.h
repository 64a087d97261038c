#pragma once

#include <span>

#include "base/time.h"
#include "etcd/launcher/start_decision.h"

namespace evac {

/// What a launcher knows after the other members have committed an entry.
struct RejoinEvidence {
  std::string own_peer_url;
  /// The voters after that entry. The machine that this member replaces has `own_peer_url` here.
  std::vector<MemberEntry> members;
  std::span<const PeerState> peers;
  /// The id that this launcher has added for itself, or 0.
  uint64_t added_id = 0;
  /// The time since `members` last changed.
  Duration idle_duration{};
  /// An earlier list of this launcher had an entry for its member.
  bool was_member = false;
};

struct RejoinStep {
  enum class Action : uint8_t { wait, mark_for_removal, remove, add, start };

  Action action = Action::wait;
  /// The id to mark or remove, or the peer URL to add.
  MemberEntry member;
};

/// Returns the next step toward a new id for this member. Any number of launchers can take their
/// steps in any order, and a cluster of five never has fewer than four voters: only the one marked
/// member is removed, and not from a cluster of four. Every commit thus stays on three disks.
RejoinStep plan_rejoin_step(const RejoinEvidence& evidence);

/// True if a quorum of the cluster with this member answers on the peer ports. An empty member
/// could not start otherwise, and a fourth voter would stop the cluster.
bool can_reach_quorum(const RejoinEvidence& evidence);

/// For a launcher that can commit nothing. Returns the members that all running peers list, if it
/// has added the fourth of them. It can then start, and restores the quorum that its addition has
/// taken from two of three members. Only a growth has a fourth new voter, and no launcher starts
/// because it is ahead of that one; see `decide_start`.
std::optional<std::vector<MemberEntry>> find_fourth_voter_view(RejoinEvidence evidence);

}  // namespace evac
