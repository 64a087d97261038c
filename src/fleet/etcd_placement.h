#pragma once

#include <optional>
#include <span>

#include "fleet/inventory.h"

/// Which machines of an inventory run etcd; see docs/operations/etcd.md.
namespace evac {

/// Returns "NAME=ADDRESS" for each machine with the role etcd.
std::vector<std::string> list_etcd_members(std::span<const Machine> machines);

/// If no machine has the role etcd, gives it to `former_members`, a result of list_etcd_members.
/// Without those, it goes to five machines in five racks, or else to three in as many as possible.
void assign_etcd_roles(std::span<Machine> machines, std::span<const std::string> former_members);

/// Says which outage of one rack the members do not survive, if the inventory allows better.
std::optional<std::string> check_etcd_racks(std::span<const Machine> machines);

}  // namespace evac
