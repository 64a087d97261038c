#pragma once

#include "map/records.h"

namespace evac::nbd {

/// What a device was attached to. The kernel keeps it as the device's backend string, so it lasts
/// exactly as long as the device and its cache.
struct DeviceIdentity {
  /// Absent in a device that was attached before format 3.
  struct Binding {
    Uuid cluster_id;
    Uuid volume_uuid;
    SessionToken token;
  };

  bool matches_volume(const ClusterRecord& cluster, const VolumeRecord& volume) const;
  /// Returns the token for a process that serves the device.
  SessionToken get_token() const;

  std::string volume_name;
  Uuid creation_id;
  std::optional<Binding> binding;
};

DeviceIdentity make_device_identity(const ClusterRecord& cluster, const VolumeRecord& volume);
std::string make_backend_prefix(const std::string& volume_name);
std::string format_backend(const DeviceIdentity& identity);
Result<DeviceIdentity> parse_backend(const std::string& backend);

}  // namespace evac::nbd
