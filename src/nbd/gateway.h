#pragma once

#include <string>

#include "client/volume_client.h"
#include "config/state_directory.h"
#include "nbd/reset_sender.h"
#include "protocol/cluster_network.h"

namespace evac {

struct GatewayOptions {
  /// "host:port" on which NBD clients connect.
  std::string listen_address;
  /// Requests wait out an outage, because a file system shuts down at its first I/O error.
  VolumeClientOptions client{.io_timeout = 365 * 24h};
  /// Number of threads that serve volumes; 0 selects one per available core, at most 16.
  size_t thread_count = 0;
  /// A connection that has not selected an export within this time is closed.
  Duration negotiation_timeout = 60s;
};

/// Exports every volume of the cluster over NBD; see docs/guide/nbd.md. `security` applies to both
/// NBD and the connections to the cluster. Creates its own event loops, blocks the calling
/// thread and returns only if the gateway cannot start. The process may exit at any time.
Error run_gateway(const TransportSecurity& security, const GatewayOptions& options,
                  StateDirectory& state_directory, nbd::ResetSender reset_sender);

}  // namespace evac
