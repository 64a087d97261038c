#pragma once

#include "client/volume_client.h"
#include "config/client_config.h"
#include "protocol/snapshot_messages.h"

namespace evac {

/// The connections to the cluster from which secondaries pull.
class MirrorSource {
 public:
  /// `path` is a local cluster directory or a client configuration file.
  static Result<std::shared_ptr<MirrorSource>> open_cluster(const std::string& path);
  MirrorSource(std::string path, const ClientConfig& config);

  VolumeClient& get_client() { return client_; }
  /// Lists the volumes of `target`. Unless `copies` is empty, they must be the sources of those.
  Task<Result<ListSnapshotsRequest::Response>> fetch_volumes(std::string target,
                                                             std::span<const VolumeRecord> copies);

 private:
  std::string path_;
  ClusterNetwork network_;
  VolumeClient client_;
};

/// Returns the hold with which the cluster `secondary_id` keeps its base in the `source` cluster.
std::string make_mirror_hold(const ListSnapshotsRequest::Response& source, Uuid secondary_id);

}  // namespace evac
