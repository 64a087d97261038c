#pragma once

#include "client/attempt_limiter.h"
#include "client/latency_reporter.h"
#include "client/replica_selector.h"
#include "client/report_progress.h"
#include "client/volume_client.h"
#include "protocol/disk_directory.h"

namespace evac {

/// What all volumes of one VolumeClient share.
struct ClientContext {
  ClientContext(Network& network, const VolumeClientOptions& options)
      : io_timeout(options.io_timeout),
        is_polled(options.is_polled),
        has_request_deadlines(options.has_request_deadlines),
        resolution_timing(options.resolution_timing),
        session_timeouts(options.session_timeouts),
        connections(network),
        controllers(connections, options.controllers),
        directory(controllers, connections),
        selector(directory),
        latency(controllers) {
    connections.get_peers().enable_pings();
  }

  Duration io_timeout;
  bool is_polled;
  bool has_request_deadlines;
  ResolutionTiming resolution_timing;
  ClientSessionTimeouts session_timeouts;
  RpcClientPool connections;
  ControllerClient controllers;
  ReportProgress reports{controllers};
  /// See ReportSessionsRequest.
  Uuid instance;
  uint64_t report_sequence_number = 0;
  /// By controller.
  SenderHosts hosts = SenderHosts(controllers.get_connections().size());
  DiskDirectory directory;
  ReplicaSelector selector;
  LatencyReporter latency;
  /// Separate, because the writes to a silent server hold their permits until it is detected, and
  /// because reads and writes load opposite directions of the link.
  AttemptLimiter read_attempts{connections.get_peers()};
  AttemptLimiter write_attempts{connections.get_peers()};
};

}  // namespace evac
