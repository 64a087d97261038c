#pragma once

#include "controller/fleet/fleet.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Adds the present amount of data to `growth`. The leader calls it with each renewal.
void sample_growth(const Fleet& fleet, const MapState& state, DataGrowth& growth);

/// Estimates how much data the cluster can hold, now and after failures; see
/// docs/operations/capacity.md.
CapacityStatus compute_capacity_status(const Fleet& fleet, const MapState& state);
/// Likewise for the disks of one kind, without the growth.
CapacityStatus compute_kind_capacity(const Fleet& fleet, const MapState& state, DiskKind kind);
/// Returns the most data that planned moves can bring to the disks of `kind`, counting one copy.
uint64_t compute_planned_limit(const Fleet& fleet, DiskKind kind);

}  // namespace evac
