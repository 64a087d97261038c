#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "protocol/admin_messages.h"
#include "protocol/monitoring_messages.h"

/// The JSON documents that the command line and the HTTP interface share; see
/// docs/reference/cli.md.
namespace evac {

using Json = nlohmann::ordered_json;

/// Replaces invalid UTF-8. A negative `indentation` gives a single line.
std::string format_json(const Json& document, int indentation = -1);

std::string format_utc_time(WallTime time);
std::string_view get_state_name(DiskState state);
std::string_view get_condition_name(FlashCondition condition);
/// Returns "active", "offline" or "failed".
std::string_view get_flash_state_name(FlashCondition condition);
std::string_view get_health_name(ClusterHealth health);
std::string_view get_severity_name(CheckSeverity severity);

/// Returns what an operator must do to take the drive out; empty if the drive must stay.
std::string describe_pull_steps(const DiskSummary& disk);

Json convert_to_json(const DiskSummary& disk);
Json convert_flash_to_json(const DiskSummary& device);
Json convert_to_json(std::span<const RackShortfall> shortfalls);
Json convert_to_json(const CapacityStatus& capacity);
Json convert_to_json(const ClusterStatus& status);
Json convert_to_json(const HealthCheck& check);
Json convert_to_json(const EventRecord& event);
Json convert_to_json(const VolumeStatistics& volume);

}  // namespace evac
