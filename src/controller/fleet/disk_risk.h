#pragma once

#include "disk/health/risk.h"
#include "map/records.h"

namespace evac {

/// Combines the built-in score of a disk with the one that the operator's own model has pushed.
RiskAssessment assess_disk(const DiskRecord& record, const RiskContext& context);

/// Stores a pushed score, or withdraws it. Returns true if that ends the drain of the disk.
bool set_external_risk(DiskRecord& record, std::optional<double> risk);

/// Returns the disk to service, and withdraws its incident. Returns true if it was flagged.
bool cancel_drain(DiskRecord& record);

/// True if the disk's telemetry or its pushed score would flag it, but for an `undrain`.
bool is_telemetry_overruled(const DiskRecord& record);

void set_firmware(DiskRecord& record, const std::string& firmware);

}  // namespace evac
