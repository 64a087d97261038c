#pragma once

#include "protocol/discovery_messages.h"
#include "tools/cli/output.h"

namespace evac {

/// Adds `evac disk discover` and `evac disk add`.
void register_addition_commands(Command disk_group);
/// Adds `evac flash add`.
void register_flash_addition_command(Command flash_group);

Json convert_to_json(const std::vector<DiscoveredDevice>& devices);
/// Returns a table that says of each device whether it would be formatted.
std::string format_devices(const std::vector<DiscoveredDevice>& devices);

}  // namespace evac
