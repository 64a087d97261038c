#pragma once

#include "base/semaphore.h"
#include "client/latency_reporter.h"
#include "client/replica_selector.h"
#include "client/volume_client.h"
#include "protocol/disk_directory.h"

namespace evac {

/// What all volumes of one VolumeClient share.
struct ClientContext {
  /// 16 MiB of blocks; see journal/large-cluster.md.
  static constexpr size_t kMaximumAttempts = 256;

  ClientContext(Network& network, const VolumeClientOptions& options)
      : io_timeout(options.io_timeout),
        connections(network),
        controllers(connections, options.controllers),
        directory(controllers, connections),
        selector(directory),
        latency(controllers) {}

  Duration io_timeout;
  RpcClientPool connections;
  ControllerClient controllers;
  DiskDirectory directory;
  ReplicaSelector selector;
  LatencyReporter latency;
  /// One unit for each attempt in flight. Further requests wait here instead of in the network,
  /// where their delay would be taken for the silence of healthy servers.
  /// Reads have their own, because the writes to a silent server hold theirs until it is detected.
  Semaphore read_attempts{kMaximumAttempts};
  Semaphore write_attempts{kMaximumAttempts};
};

}  // namespace evac
