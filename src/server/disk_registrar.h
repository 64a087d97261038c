#pragma once

#include <set>

#include "net/rpc/rpc_server.h"
#include "server/shard_state.h"
#include "server/storage_shard.h"

namespace evac {

/// Opens the disks of a shard and registers them in the map.
class DiskRegistrar {
 public:
  DiskRegistrar(ShardState& shard, RpcServer& server, const StoreOpener& open_store,
                const ShardOptions& options, std::set<std::string>& added_paths);

  /// Joins the cluster with the shard's configured and recorded disks.
  Task<Result<void>> register_shard();

 private:
  struct OpenedDisk {
    DiskRegistration registration;
    Result<std::unique_ptr<BlockStore>> store;
  };

  template <typename Request>
  Task<Result<typename Request::Response>> call_until_answered(Request request);
  std::vector<DiskSpecification> list_own_disks(const std::vector<DiskRecord>& recorded) const;
  Task<OpenedDisk> open_disk(DiskSpecification specification);
  Task<Result<std::vector<DiskId>>> register_disks(std::vector<OpenedDisk> disks);
  Task<Result<bool>> is_offline_path(std::string path);
  Task<Result<AddDiskRequest::Response>> add_disk(const AddDiskRequest& request);
  Task<Result<EmptyResponse>> probe_shard(const ProbeShardRequest& request);

  ShardState& shard_;
  const StoreOpener& open_store_;
  const ShardOptions& options_;
  /// The disks that earlier instances of this shard added; a restored map may lack them.
  std::set<std::string>& added_paths_;
  bool is_registered_ = false;
};

}  // namespace evac
