#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/method.h"

namespace evac {

inline constexpr uint64_t kMinimumDiskSize = 64 * kMiB;

/// What identifies a drive for the person who pulls it. A field is empty if it is unknown.
struct DriveLabel {
  std::string serial;
  std::string slot;
};

struct DiscoveredDevice {
  static constexpr size_t kPositionalFieldCount = 5;

  bool is_blank() const { return refusal.empty(); }

  /// A name that survives a reboot, if the device has one.
  std::string path;
  uint64_t size_bytes = 0;
  std::string model;
  DriveLabel label;
  /// Why the device must not be formatted; empty if it may be.
  std::string refusal;
  /// The operator has named it as a flash device.
  bool is_log_device = false;
};

/// Asks a storage shard to examine the devices of its machine. It writes to none.
struct DiscoverDevicesRequest {
  static constexpr Method kMethod = Method::discover_devices;
  static constexpr size_t kPositionalFieldCount = 1;
  static constexpr Duration kTimeout = 60s;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    std::vector<DiscoveredDevice> devices;
  };

  /// Block devices or files; empty for all drives of the machine.
  std::vector<std::string> paths;
};

}  // namespace evac
