#pragma once

#include "etcd/client/etcd_client.h"
#include "etcd/launcher/start_decision.h"

namespace evac {

/// Changes the voters of the cluster through the other members. After an error the outcome
/// of a change is unknown, so callers start again with `read_members`.
class Membership {
 public:
  struct Status {
    uint64_t cluster_id = 0;
    std::vector<MemberEntry> members;
  };

  Membership(Network& network, std::vector<std::string> other_client_addresses)
      : client_(network, std::move(other_client_addresses)) {}

  /// Commits a log entry first. If this member is stopped, success therefore proves that a quorum
  /// of the others holds every committed entry.
  Task<Result<Status>> read_members();
  /// Replaces the member's peer URLs with unreachable ones, of which one is the same for all
  /// members. etcd refuses a duplicate URL, so at most one member is marked, until it is removed.
  /// Unlike a key or a lease, this lock works under the alarm NOSPACE, and needs no timeout.
  Task<Result<void>> mark_for_removal(MemberEntry member);
  Task<Result<void>> remove_member(uint64_t member_id);
  /// Adds a voter and returns its new id, which has acknowledged nothing. A learner would be
  /// unsafe; see journal/etcd-launcher.md.
  Task<Result<uint64_t>> add_member(std::string peer_url);

 private:
  Task<Result<Json>> call_member_api(std::string_view operation, std::string body);

  EtcdClient client_;
};

/// The peer port names the id field "id", and the gateway "ID".
MemberEntry decode_member_entry(const Json& member, std::string_view id_field);

}  // namespace evac
