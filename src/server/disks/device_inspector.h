#pragma once

#include "base/result.h"
#include "protocol/discovery_messages.h"
#include "runtime/task.h"

namespace evac {

/// Examines the devices of the machine for the shards of a server, on other threads than theirs.
class DeviceInspector {
 public:
  explicit DeviceInspector(bool has_simulated_disks) : has_simulated_disks_(has_simulated_disks) {}

  /// The label is empty if the drive does not answer.
  Task<DriveLabel> read_label(std::string path) const;
  Task<Result<DiscoverDevicesRequest::Response>> discover_devices(
      const DiscoverDevicesRequest& request) const;

 private:
  bool has_simulated_disks_;
};

}  // namespace evac
