#pragma once

#include "client/attempt_limiter.h"
#include "client/latency_reporter.h"
#include "client/replica_selector.h"
#include "client/volume_client.h"
#include "protocol/disk_directory.h"

namespace evac {

/// What all volumes of one VolumeClient share.
struct ClientContext {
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
  /// Separate, because the writes to a silent server hold their permits until it is detected, and
  /// because reads and writes load opposite directions of the link.
  AttemptLimiter read_attempts{connections.get_link()};
  AttemptLimiter write_attempts{connections.get_link()};
  /// When a write last waited in a way that the failure of one server does not explain.
  TimePoint delayed_write_time = TimePoint::min();
};

}  // namespace evac
