#pragma once

#include <optional>
#include <string>
#include <vector>

#include "etcd/launcher/write_ahead_log.h"

namespace evac {

/// One member in a running etcd's view of the cluster.
struct MemberEntry {
  uint64_t id = 0;
  std::string peer_url;
  /// The member's etcd has published its name.
  bool has_started = false;
  /// See Membership::mark_for_removal.
  bool is_marked_for_removal = false;

  bool operator==(const MemberEntry&) const = default;
};

/// What the launcher of a stopped member tells the other launchers.
struct MemberReport {
  LogSummary log;
  /// The member's proposal, if it is empty.
  std::string bootstrap_token;
  /// The member has bootstrapped or joined a cluster of five.
  bool has_seen_five_members = false;
};

/// What a launcher knows about another member.
struct PeerState {
  std::string name;
  std::string peer_url;
  /// The last report of the member's launcher.
  std::optional<MemberReport> report;
  /// The member's launcher answered the last probe.
  bool is_waiting = false;
  /// The member's view of the cluster, if its etcd answered the last probe.
  std::optional<std::vector<MemberEntry>> running_view;
};

/// What a launcher knows while the other members have no quorum.
struct StartEvidence {
  std::string name;
  MemberReport own;
  /// All other configured members.
  std::vector<PeerState> peers;
  /// A leader that was running when this launcher started has stepped down by now. It would
  /// otherwise count on the entries that this member acknowledged before a rollback.
  bool has_leader_expired = false;
};

enum class StartDecision : uint8_t {
  wait,
  /// All members are empty.
  bootstrap,
  /// Start with the present data directory.
  resume,
};

/// Decides whether a member whose data may be old can vote. With at most one old or empty member,
/// every quorum of started members includes one with all committed entries; see
/// docs/operations/etcd.md.
StartDecision decide_start(const StartEvidence& evidence);

/// Returns the token from which all members derive the id of a new cluster: that of the first by
/// name. Precondition: `decide_start` has returned `bootstrap`.
std::string choose_bootstrap_token(const StartEvidence& evidence);

}  // namespace evac
