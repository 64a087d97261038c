#pragma once

#include "client/volume_client.h"
#include "config/client_config.h"
#include "protocol/snapshot_messages.h"

namespace evac {

/// One snapshot for each of several volumes, in their order, that shows one instant.
using SnapshotSet = std::vector<SnapshotRecord>;

/// Returns the set that secondaries of `sources` are to have. For primaries it is the newest one.
/// The contents of other volumes can be those of an earlier snapshot.
std::optional<SnapshotSet> find_current_set(std::span<const VolumeRecord> sources);
/// Returns the newest set of `sources` that is also ready on `copies`, which have the same order,
/// and is not later than their current set.
std::optional<SnapshotSet> find_common_set(std::span<const VolumeRecord> sources,
                                           std::span<const VolumeRecord> copies);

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
