#pragma once

#include <string>
#include <vector>

namespace evac {

/// Joins the first of `names`, and counts the rest.
std::string summarize_names(const std::vector<std::string>& names);

}  // namespace evac
