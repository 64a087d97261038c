#pragma once

#include "protocol/lease_messages.h"
#include "server/replica/disk_request_runner.h"
#include "server/replica/request_target.h"

namespace evac {

/// Leases space for the writes that clients are about to send.
class LeaseService {
 public:
  explicit LeaseService(ShardState& shard) : shard_(shard) {}

  void add_methods(DiskRequestRunner& disk_requests);

 private:
  /// The name of a restricted certificate or the empty string, the disk, the extent, and the first
  /// index and the version of the write.
  using Key = std::tuple<std::string, DiskId, ExtentId, uint32_t, Version>;

  struct Lease {
    std::vector<std::unique_ptr<SpaceControl::Reservation>> reservations;
    TimePoint expiry_time;
  };

  Task<Result<LeaseSpaceRequest::Response>> lease_space(const LeaseSpaceRequest& request,
                                                        const RpcServer::Peer& peer);
  /// Returns the blocks that `certificate_name` has leased on `disk` and that no write has
  /// consumed. Erases its leases without any.
  size_t count_leased_blocks(const std::string& certificate_name, DiskId disk);
  /// Replaces the lease of `key` with one for the blocks that `request` needs at present.
  Result<void> grant_lease(const Key& key, const RequestTarget& target,
                           const LeaseSpaceRequest& request);
  Task<void> expire_leases();

  ShardState& shard_;
  std::map<Key, Lease> leases_;
  TaskScope expiry_;
};

}  // namespace evac
