#pragma once

#include <mutex>
#include <optional>

#include "base/ids.h"

namespace evac {

/// The cluster with which the VolumeClients of one process stay. Thread-safe.
class ClusterBinding {
 public:
  std::optional<Uuid> get_cluster_id() const {
    const std::scoped_lock lock(mutex_);
    return cluster_id_;
  }
  /// Returns the id that the first call has passed.
  Uuid bind_cluster(Uuid cluster_id) {
    const std::scoped_lock lock(mutex_);
    if (!cluster_id_) cluster_id_ = cluster_id;
    return *cluster_id_;
  }

 private:
  mutable std::mutex mutex_;
  std::optional<Uuid> cluster_id_;
};

}  // namespace evac
