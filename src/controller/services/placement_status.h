#pragma once

#include "controller/fleet/fleet.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Returns a text such as "2 TiB of ssd in rack-7".
std::string describe_rack_shortfall(const RackShortfall& shortfall);

/// Lists the batches that have a disk or a copy, by model and firmware.
std::vector<BatchStatus> summarize_batches(const Fleet& fleet, const MapState& state);

/// Adds the health checks about space, failure domains and drains.
void check_placement(const Fleet& fleet, const MapState& state, const ClusterStatus& status,
                     std::vector<HealthCheck>& checks);

}  // namespace evac
