#pragma once

#include <string>

#include "map/map_store.h"
#include "map/records.h"
#include "map/volume_id.h"
#include "net/network.h"

namespace evac {

class CertificateRegistry;
struct ConnectionThreadOptions;
class StateDirectory;

/// When a writer or an owner counts as unreachable. No safety property depends on these.
struct OwnershipTimeouts {
  /// An owner that has had no writable connection for this long can be displaced.
  Duration owner_timeout = 60s;
  /// Exceeds kSessionReportInterval, so that a connected client answers every challenge.
  Duration challenge_timeout = 3s;
};

struct ControllerOptions {
  std::string name;
  std::string listen_address;
  /// Used only by the controller that creates the cluster.
  uint32_t extent_blocks = kGiB / kBlockSize;
  Settings initial_settings;
  /// The name in the controller's certificate; empty without TLS.
  std::string certificate_name;
  /// Without it, the controller passes the cluster keys on but does not store them.
  StateDirectory* state_directory = nullptr;
  /// Null without TLS.
  std::shared_ptr<CertificateRegistry> certificates;
  /// The serial number of the controller's certificate; empty without TLS.
  std::string certificate_serial;
  VolumeIdSource volume_id_source = draw_volume_id;
  OwnershipTimeouts ownership_timeouts;
  /// A starting shard receives the extents of one disk at a time, or of several up to this number.
  /// It sends no heartbeat while it applies them.
  size_t snapshot_page_size = 8192;
  /// A response ends with the volume record that reaches this size.
  size_t record_page_bytes = kMiB;
  /// The controller has credentials toward etcd, but no key to encrypt the map.
  bool lacks_map_key = false;
};

/// Runs a controller. Listens at once and waits for the map store. Returns only on a fatal error.
/// Without `threads`, as in a simulation, it listens on `network` and uses only the calling thread.
/// With them, several threads share `network`.
Task<Error> run_controller(Network& network, MapStore& store, ControllerOptions options,
                           const ConnectionThreadOptions* threads = nullptr);

}  // namespace evac
