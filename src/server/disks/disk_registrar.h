#pragma once

#include <set>

#include "net/rpc/rpc_server.h"
#include "protocol/recovery_messages.h"
#include "server/disks/disk_eraser.h"
#include "server/disks/disk_opener.h"

namespace evac {

/// Opens the disks of a shard, each independently of the others, and registers them in the map.
class DiskRegistrar {
 public:
  DiskRegistrar(ShardState& shard, RpcServer& server, ServerContext& context,
                const ShardOptions& options, std::set<std::string>& added_paths);

  /// Joins the cluster, and starts to open the shard's configured and recorded disks.
  Task<Result<void>> start();
  /// Registers disks as they open, until a controller refuses the shard.
  Task<Error> run_registrations();

 private:
  struct PendingDisk {
    DiskRegistration registration;
    /// Null for a path that holds no usable disk.
    std::unique_ptr<BlockStore> store;
    std::optional<Result<DiskId>> result;
    Incarnation recorded_incarnation;
  };

  std::vector<DiskSpecification> list_own_disks() const;
  /// Tries to attach a disk until it is served or known to be absent.
  Task<void> run_attachment(DiskSpecification specification);
  /// Repeats run_attachment whenever a missing host of the write log returns to the path.
  Task<void> run_path(DiskSpecification specification);
  Task<void> log_stalled_opening(std::string path);
  Task<Result<DiskId>> attach_disk(DiskSpecification specification, bool is_added);
  /// Has the disk of `record` marked as failed once every path has been read without finding it.
  Task<void> report_disk_if_missing(DiskRecord record);
  RegisterDisksRequest make_request() const;
  Task<Result<void>> register_disks(std::vector<std::shared_ptr<PendingDisk>> disks);
  Result<DiskId> host_disk(PendingDisk& disk, DiskId id, Revision start_revision);
  Task<Result<AddDiskRequest::Response>> add_disk(const AddDiskRequest& request);
  Task<Result<EmptyResponse>> open_recorded_disk(const OpenRecordedDiskRequest& request);
  Task<Result<EmptyResponse>> probe_shard(const ProbeShardRequest& request);

  ShardState& shard_;
  ServerContext& context_;
  const ShardOptions& options_;
  /// The disks that earlier instances of this shard added; a restored map may lack them.
  std::set<std::string>& added_paths_;
  DiskOpener opener_;
  DiskEraser eraser_;
  bool is_started_ = false;
  /// The paths whose first attempt has not ended.
  std::set<std::string> starting_paths_;
  std::set<std::string> attached_paths_;
  size_t opening_count_ = 0;
  std::vector<std::shared_ptr<PendingDisk>> pending_disks_;
  Signal opening_ended_;
  Signal registration_ended_;
  TaskScope attachments_;
};

}  // namespace evac
