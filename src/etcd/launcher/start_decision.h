#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "etcd/launcher/write_ahead_log.h"

namespace evac {

/// One member in a running etcd's view of the cluster.
struct MemberEntry {
  uint64_t id = 0;
  std::string peer_url;
};

/// What a launcher knows about one of the other two members.
struct PeerState {
  std::string name;
  std::string peer_url;
  /// The member's log, as its launcher last reported it to this launcher.
  std::optional<LogPosition> stopped_position;
  /// The member's view of the cluster, if its etcd answered the last probe.
  std::optional<std::vector<MemberEntry>> running_view;
  /// Reported with `stopped_position`. Zero and empty from a launcher of an earlier release.
  uint64_t cluster_id = 0;
  std::string bootstrap_token;
};

/// What a launcher knows while the other two members have no quorum.
struct StartEvidence {
  std::string name;
  LogSummary log;
  std::array<PeerState, 2> peers;
  /// A leader that was running when this launcher started has stepped down by now. It would
  /// otherwise count on the entries that this member acknowledged before a rollback.
  bool has_leader_expired = false;
  /// This member's proposal, if it is empty.
  std::string bootstrap_token;
};

enum class StartDecision : uint8_t {
  wait,
  /// All three members are empty.
  bootstrap,
  /// Start with the present data directory.
  resume,
};

/// Decides whether a member whose data may be old can vote. With at most one old or empty member,
/// every quorum of started members includes one with all committed entries; see docs/etcd.md.
StartDecision decide_start(const StartEvidence& evidence);

/// Returns the token from which all three members derive the id of a new cluster: that of the first
/// by name. It is empty if a launcher of an earlier release takes part.
std::string choose_bootstrap_token(const StartEvidence& evidence);

}  // namespace evac
