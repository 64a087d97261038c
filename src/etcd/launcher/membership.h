#pragma once

#include "etcd/client/etcd_client.h"
#include "etcd/launcher/start_decision.h"

namespace evac {

/// Changes one member's entry in the cluster through the other members. After an error the outcome
/// of a change is unknown, so callers start again with `read_members`.
class Membership {
 public:
  struct Status {
    uint64_t cluster_id = 0;
    std::vector<MemberEntry> members;
  };

  Membership(Network& network, std::vector<std::string> other_client_addresses,
             std::string own_peer_url)
      : client_(network, std::move(other_client_addresses)), peer_url_(std::move(own_peer_url)) {}

  /// Commits a log entry first. If this member is stopped, success therefore proves that both of
  /// the others hold every committed entry.
  Task<Result<Status>> read_members();
  Task<Result<void>> remove_member(uint64_t member_id);
  /// Adds this member as a voter and returns its new id. The quorum stays at two, and the id has
  /// acknowledged nothing. A learner would be unsafe; see journal/etcd-launcher.md.
  Task<Result<uint64_t>> add_member();

 private:
  Task<Result<Json>> call_member_api(std::string_view operation, std::string body);

  EtcdClient client_;
  std::string peer_url_;
};

}  // namespace evac
