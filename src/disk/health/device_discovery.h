#pragma once

#include "base/result.h"
#include "protocol/discovery_messages.h"

/// Finds the devices that may be formatted; see docs/operations/disks.md. Opens devices only for
/// reading, and blocks the thread.
namespace evac {

/// Examines `paths`, or all local drives if it is empty. Every doubt is a refusal.
Result<std::vector<DiscoveredDevice>> discover_devices(const std::vector<std::string>& paths);

/// Interprets the output of `lsblk --json`, without opening a device. `is_named` tells that the
/// user has chosen the devices, which admits removable, remote and virtual ones.
Result<std::vector<DiscoveredDevice>> parse_block_devices(std::string_view output, bool is_named);

}  // namespace evac
