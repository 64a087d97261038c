#include "map/maintenance.h"

namespace evac {

std::string_view get_scope_name(MaintenanceScope scope) {
  if (scope == MaintenanceScope::server) return "server";
  return scope == MaintenanceScope::rack ? "rack" : "host";
}

std::string describe_target(const MaintenanceTarget& target) {
  return fmt::format("{}={}", get_scope_name(target.scope), target.name);
}

std::string_view get_host(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

bool covers_disk(const MaintenanceTarget& target, const DiskRecord& disk) {
  if (target.scope == MaintenanceScope::server) return disk.server == target.name;
  if (target.scope == MaintenanceScope::rack) return disk.rack == target.name;
  return get_host(disk.address) == target.name;
}

bool is_under_maintenance(const MaintenanceRecord& maintenance, const DiskRecord& disk) {
  return std::ranges::any_of(maintenance.windows, [&](const MaintenanceWindow& window) {
    return covers_disk(window.target, disk);
  });
}

}  // namespace evac
