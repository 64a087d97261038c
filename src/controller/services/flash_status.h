#pragma once

#include "controller/fleet/fleet.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Adds the checks of the flash devices. Their severity is `info`, because a server without its
/// flash device is slower but as safe.
void check_flash_devices(const Fleet& fleet, std::vector<HealthCheck>& checks);

FlashCondition get_flash_condition(const Fleet& fleet, const FleetDisk& device);

/// Fails if `device` is offline or still takes writes. See LogDependents for those that it holds.
Result<void> check_flash_removal(const Fleet& fleet, const FleetDisk& device);

}  // namespace evac
