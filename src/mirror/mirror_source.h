#pragma once

#include "client/volume_client.h"
#include "config/client_config.h"
#include "protocol/snapshot_messages.h"
#include "runtime/semaphore.h"

namespace evac {

/// The connections to the cluster from which secondaries pull.
class MirrorSource {
 public:
  /// `path` is a local cluster directory or a client configuration file.
  static Result<std::shared_ptr<MirrorSource>> open_cluster(const std::string& path);
  MirrorSource(std::string path, const ClientConfig& config);

  VolumeClient& get_client() { return client_; }
  const std::string& get_path() const { return path_; }
  /// Bounds the concurrent polls, so that those of an unreachable source delay no other.
  Task<Semaphore::Permit> admit_poll() { return polls_.acquire(); }
  /// Lists the volumes of `target`. Unless `copies` is empty, they must be the sources of those.
  Task<Result<ListSnapshotsRequest::Response>> fetch_volumes(std::string target,
                                                             std::span<const VolumeRecord> copies);

 private:
  static constexpr size_t kConcurrentPolls = 16;

  std::string path_;
  ClusterNetwork network_;
  VolumeClient client_;
  Semaphore polls_{kConcurrentPolls};
};

/// Returns the hold with which the cluster `secondary_id` keeps its base in the `source` cluster.
std::string make_mirror_hold(const ListSnapshotsRequest::Response& source, Uuid secondary_id);

}  // namespace evac
