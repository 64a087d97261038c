#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"

/// The list of a cluster's machines; see docs/operations/installation.md.
namespace evac {

inline constexpr size_t kMaximumInventorySize = 4U << 20U;

struct Machine {
  bool has_role(std::string_view role) const { return roles.contains(role); }

  std::string name;
  /// An IP address or a DNS name.
  std::string host;
  /// Not empty if the machine has the role storage.
  std::string rack;
  std::set<std::string, std::less<>> roles;
};

/// Parses CSV, and checks that its machines form a cluster. They are sorted by name.
Result<std::vector<Machine>> parse_inventory(std::string_view text);

/// Returns the name of the process with `role` on the machine, which is also that of its
/// certificate.
std::string get_process_name(const Machine& machine, std::string_view role);

}  // namespace evac
