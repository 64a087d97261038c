#pragma once

#include <vector>

#include "map/records.h"

/// Planned outages; see docs/operations/maintenance.md.
namespace evac {

/// The numeric values are part of the map and wire formats.
enum class MaintenanceScope : uint8_t { server = 0, rack = 1, host = 2 };

struct MaintenanceTarget {
  bool operator==(const MaintenanceTarget&) const = default;

  MaintenanceScope scope = MaintenanceScope::server;
  /// Of the server or rack, or the host part of an address.
  std::string name;
};

struct MaintenanceWindow {
  static constexpr size_t kPositionalFieldCount = 3;

  MaintenanceTarget target;
  /// An estimate for operators.
  WallTime end_time;
  /// The name in the certificate of the operator; empty without TLS.
  std::string operator_name;
  /// Leaders count it down, so no wall clock ends a window. Absent in a window of release 0.2.
  std::optional<Duration> time_left;
  UnknownFields unknown_fields;
};

/// One key holds all windows, so that two operators who start one each conflict.
struct MaintenanceRecord {
  static constexpr size_t kPositionalFieldCount = 1;

  /// The leader deletes those that have ended.
  std::vector<MaintenanceWindow> windows;
  UnknownFields unknown_fields;
};

/// Returns "server=NAME", "rack=NAME" or "host=NAME".
std::string describe_target(const MaintenanceTarget& target);
std::string_view get_scope_name(MaintenanceScope scope);

/// Returns the host of "host:port" or "[ipv6]:port".
std::string_view get_host(std::string_view address);

bool covers_disk(const MaintenanceTarget& target, const DiskRecord& disk);
bool is_under_maintenance(const MaintenanceRecord& maintenance, const DiskRecord& disk);

}  // namespace evac
