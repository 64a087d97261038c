#include "fleet/etcd_placement.h"

#include <algorithm>
#include <map>

#include "etcd/launcher/etcd_member.h"
#include "protocol/access.h"

namespace evac {
namespace {

std::string format_etcd_member(const Machine& machine) { return machine.name + "=" + machine.host; }

size_t count_inventory_racks(std::span<const Machine> machines) {
  std::set<std::string> racks;
  for (const Machine& machine : machines) racks.insert(machine.rack);
  racks.erase("");
  return racks.size();
}

}  // namespace

std::vector<std::string> list_etcd_members(std::span<const Machine> machines) {
  std::vector<std::string> members;
  for (const Machine& machine : machines) {
    if (machine.has_role(kEtcdRole)) members.push_back(format_etcd_member(machine));
  }
  return members;
}

void assign_etcd_roles(std::span<Machine> machines, std::span<const std::string> former_members) {
  if (!list_etcd_members(machines).empty()) return;
  for (Machine& machine : machines) {
    if (std::ranges::count(former_members, format_etcd_member(machine)) > 0) {
      machine.roles.emplace(kEtcdRole);
    }
  }
  if (!former_members.empty()) return;
  const size_t member_count = count_inventory_racks(machines) >= kLargeEtcdMemberCount
                                  ? kLargeEtcdMemberCount
                                  : kSmallEtcdMemberCount;
  std::map<std::string, size_t> member_counts_by_rack;
  // A machine without a rack can be in any. Machines without storage have idle disks.
  const auto get_rank = [&](const Machine& machine) {
    return std::tuple(machine.has_role(kEtcdRole), machine.rack.empty(),
                      member_counts_by_rack[machine.rack], machine.has_role(kStorageRole),
                      !machine.has_role(kControllerRole));
  };
  for (size_t index = 0; index < member_count; ++index) {
    Machine& machine = *std::ranges::min_element(machines, {}, get_rank);
    machine.roles.emplace(kEtcdRole);
    ++member_counts_by_rack[machine.rack];
  }
}

std::optional<std::string> check_etcd_racks(std::span<const Machine> machines) {
  const size_t member_count = list_etcd_members(machines).size();
  std::set<std::string> racks;
  for (const Machine& machine : machines) {
    if (!machine.has_role(kEtcdRole) || machine.rack.empty() || racks.insert(machine.rack).second) {
      continue;
    }
    return fmt::format("the rack '{}' has two etcd members, so its outage {}", machine.rack,
                       member_count == kSmallEtcdMemberCount
                           ? "stops the map"
                           : "can stop the map after a power loss");
  }
  const size_t rack_count = count_inventory_racks(machines);
  if (member_count != kSmallEtcdMemberCount || rack_count < kLargeEtcdMemberCount) return {};
  return fmt::format(
      "with three etcd members, the map waits for an operator if one does not return from a power "
      "loss; give the role etcd to five machines in five of the {} racks",
      rack_count);
}

}  // namespace evac
