#pragma once

#include <set>
#include <string>
#include <vector>

namespace evac {

using NameSet = std::set<std::string>;

/// Returns names that include an element of each of `sets`, none of which may be empty. The result
/// is minimal if `sets` have at most 16 distinct names, and otherwise chosen greedily.
NameSet find_hitting_set(const std::set<NameSet>& sets);

}  // namespace evac
